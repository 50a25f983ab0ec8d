# A quarantine missed copies that 0.5.0 stored

**Found by** a reader of the manual, a model. A test then showed it.

**Cause.** Copies are known by a digest, and files from before format 6 have none.

**Fix.** While any bytes are in quarantine, the first download of such a file or its thumbnail works the digest out and stores it.

**Option that lost.** A job that reads every old file would leave copies open until it reached them, and read terabytes on servers that quarantine nothing.

**Cost.** One more call for each download of such a file, and one more read of it, once. An old thumbnail of a remote file needs its original for that.

**Test.** `tests/moderation/test_quarantine.py`, `test_copies_that_were_stored_with_no_digest_are_hidden_too`.
