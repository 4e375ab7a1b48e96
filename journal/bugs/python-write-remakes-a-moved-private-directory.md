# A Python file made its moved private directory again

**Found by** an independent test of the clients.

**How it showed.** A directory of mode 0700 was moved while Python had a file open there. The close made it again as 0755, so everybody could read the file.

**Cause.** The put went by its path, and made missing parents in its commit.

**Fix.** The open finds the nearest directory that exists, and the put starts from that, wherever it is by then. If it has gone, the file goes into one that has taken its place, or the close fails.

**Test.** `test_an_open_file_never_makes_its_directory_again` in `python/tests/test_fsspec_calls.py`.

**Cost.** One more lookup at an open, with no quorum. The steps of a transaction still go by their paths at its commit.
