"""The catalogue of media. The bytes themselves are blobs in the vault."""
