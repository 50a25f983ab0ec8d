# Odd pictures got a white thumbnail, or a 500

**Found by** an independent tester, a model: `access/odd_pictures_get_bad_thumbnails`.

**How it showed.** A 16-bit grey PNG came out white. Odd EXIF, or a picture of 20,000 by 1, got a 500.

**Cause.** Pillow clips 16-bit shades, its `exif_transpose` writes the whole EXIF out again, and its `thumbnail` can round a side to nothing.

**Fix.** Shades are scaled, only the orientation is read, EXIF that cannot be read is ignored, and each side has at least one pixel.
Twins: WebP with garbage for EXIF was refused, and a camera's JPEG that holds several pictures came back as a PNG.

**Cost.** None. Thumbnails that are already cached stay until they expire.

**Test.** `tests/accounts/test_odd_pictures.py`, seen to fail without the fix.
