# One token took all the room for writes that wait

**How it showed.** In a test with a short queue, one batch of a token's replacements of one file took the waiting lane to several times its limit. They leave at one a commit,
and meanwhile every other token's write that had to wait was shed as overloaded. With the default queue it takes writes of some MiB.

**Cause.** A write was given its place in the lane at once, but counted there only when its batch ended. The lane's limit also ignored the size of the write that asked.

**Fix.** A write joins the lane when it gets its place. A token that has more than a modest share there may not pass the limit.

**Test.** `TestOneTokenCannotTakeAllTheRoomForWritesThatWait` in `engine/commit`.

**Cost.** None.
