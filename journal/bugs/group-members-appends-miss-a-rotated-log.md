# A group member's appends missed a log that had been rotated

**Found by** an independent test of owners and groups.

**How it showed.** A user appended to another's log through one of her supplementary groups. The owner ran `chmod o-r`, and emptied the log on another mount. Her later appends went to the trash.

**Cause.** A mount knows only an opener's primary group. So any bit that the mode lost shut her out of the new content, unless others might write it too.

**Fix.** With the same owner and group, she follows if every class that could have let her in still does (`api/opened.go`).

**Cost.** None.

**Test.** `api.TestAnOpenerFollowsIfEveryClassThatCouldLetItInStillDoes`.
