# The clean-up of a second task was refused

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A program listed its tasks and removed the first. A worker saved by a rename in the second, whose removal then got `EBUSY`.

**Cause.** The two removals were taken for one delete, and every rename for an arrival.

**Fix.** An entry records how far moves have brought it. Between closed listings, only a move from outside the subdirectory counts. Telling the programs apart had failed twice.

**Test.** "a save in a second task" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, and `arrival_from_outside` in `namespace.TestScripts`.

**Cost.** Up to 8 bytes for an entry that was moved, in format 7. A loop that deletes takes what is saved by a rename ahead of it, as it takes what is created there.
