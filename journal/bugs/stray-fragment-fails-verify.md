# Does a fragment with a leading zero fail `cairn verify` for good? No

**Seen by** a tester, a model, once and with no control.

`tests/storage/test_a_stray_fragment.py` renames a fragment on one of three running nodes. It is rebuilt, and `cairn verify` then passes with the stray file still there. No code was changed.
Such a name [counts as no fragment](a-misnamed-fragment-destroyed-its-blob.md), and a file that Cairn did not write is never deleted.
