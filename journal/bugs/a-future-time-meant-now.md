# A time in the future meant the present

**How it showed.** With local time written as UTC, `restore --from` "restored" the spoilt directory, and `rm -r --seen` had no guard.

**Cause.** Any time after the last commit selected the newest version.

**Fix.** A server refuses a time more than 5 s after its agreed clock.

**Test.** `cli/testdata/consent.txt`.
