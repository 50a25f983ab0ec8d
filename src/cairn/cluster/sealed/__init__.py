"""Sealed tables: small log-structured merge trees whose lower levels are blobs in the vault."""

from cairn.cluster.sealed.blocks import COLUMNS, Codec, ColumnCodec
from cairn.cluster.sealed.table import SealedTable
from cairn.cluster.sealed.upkeep import Usage, settle, usage

__all__ = ["COLUMNS", "Codec", "ColumnCodec", "SealedTable", "Usage", "settle", "usage"]
