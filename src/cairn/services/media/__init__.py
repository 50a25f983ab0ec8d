"""Uploaded files, their thumbnails, and copies of those on other servers."""
