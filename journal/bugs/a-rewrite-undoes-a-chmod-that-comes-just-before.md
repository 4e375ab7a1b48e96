# A rewrite undoes a `chmod` that comes just before it

**How it showed.** In review. A mount rewrote a file with `O_TRUNC`, and another client changed its mode between the mount's last look and its commit. The file had the old mode afterwards.
If the file was empty, it took a second `chmod`, before the second attempt.

**Cause.** A rewrite makes a new entry, with the attributes that the mount last saw. Only its first attempt insisted that nothing had changed, and only if the file was empty.

**Fix.** The first eight attempts at any rewrite insist on that, and each refusal brings the latest attributes.

**Cost.** A rewrite of a file that others keep changing takes up to eight refused commits more, and as many reads.

**Open.** The ninth attempt does not insist, so it undoes a `chmod` that comes just before it. A guard cannot tell a change of attributes from an append, so to insist for ever would let busy appenders fail the `open`.
A sure fix needs a replacement that keeps the old entry's attributes, which the protocol lacks.

**Tests.** `TestARewriteKeepsAModeThatIsSetJustBeforeEachOfItsFirstAttempts` and `TestARewriteIsNotStarvedByChangesElsewhere`. `TestARewriteKeepsAModeThatIsSetJustBeforeEveryAttempt` is marked.
