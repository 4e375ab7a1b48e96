# The shorter rerun of a file that begins with a zero was unfinished

**Found by** an independent attempt to break the mends.

**How it showed.** A job had a small MP4, or text in UTF-16BE, open on one mount. A second run on another wrote a shorter one in its place. Its `close` gave `EIO`, and the file was unfinished. At 2802e2b1 it was whole.

**Cause.** [The mend for small parts](a-first-ranks-small-part-passed-for-whole.md) took any displaced file whose first byte is zero for a rank's part, and expected all its size of the survivor.

**Fix.** The first rank's part lies within the leading zeros of any other's. So the survivor need only reach past those, which in an MP4 are three. The mark is the same, with a smaller size.

**Cost.** Small parts that overlap are not recognised, as at 2802e2b1. A rerun that is no longer than the displaced file's leading zeros is still unfinished.

**Test.** "a shorter rerun of a file that begins with a zero" in `mount.TestTheLastToEmptyAFileOwnsIt`.
