# Python's download to `/dev/stdout` gave nothing

**Found by** an independent test of the clients.

**How it showed.** The call succeeded, and the output was empty.

**Cause.** The child process opened the name, and its output is `/dev/null`.

**Fix.** The bridge refuses a local name that stands for a descriptor.

**Test.** `test_a_refusal_changes_nothing`, in `python/tests`.

**Cost.** None.
