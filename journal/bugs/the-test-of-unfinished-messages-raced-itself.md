# The test of unfinished messages raced itself

**How it showed.** `TestUnfinishedMessagesAreBoundedAndFreedByRevocation` failed once in 20 runs, after 86 s: "the status does not name the token".

**Cause.** The test went on once 5.5 of its first 6 MiB were charged, and expected the next connection to be the one that finds no room. If the last
bytes of the earlier one came late, that one was closed, rightly. The next then had room, and stayed open until the keepalive ended it after 80 s, by
when the status had forgotten the limit. Staging that order gave the 80 s.

**Fix.** The test waits for the answer to a ping, which shows that the server has read all. It asserts what it did before.

**Test.** That test.

**Cost.** Nothing.
