# An invite whose client hung up was left half done

`review/abandoned_invite_half_done`, found by an independent tester of these fixes, a model. It came with [another fix](abandoned-write-undoes-newer.md), and was never released.

**How it showed.** With the shard restarting too, the peer showed an invite that we never stored.

**Cause.** A request was given up unless one of its commands had run, and this one had changed only the other server.

**Fix.** Any `PUT` to another server also sees its request through, which covers joins, knocks and leaves.

**Test.** The last in `tests/cluster/test_given_up_calls.py`.
