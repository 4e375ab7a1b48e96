# `get` wrote a file through its former link

**Found by** an independent attempt to break the guard of links.

**How it showed.** A link was fetched, and then became a file in the tree. The next `get` overwrote the link's local target, outside its destination.

**Cause.** The guard looked only at the directories above a place.

**Fix.** A file replaces a link beneath the destination. A link that the caller names itself is still followed, as by `cp`.

**Test.** `test_get_follows_no_link_in_its_destination` in `python/tests/test_fsspec_calls.py`.

**Cost.** That holds for a link that the user has made there, too.
