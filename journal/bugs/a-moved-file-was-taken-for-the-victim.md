# A file that had been moved away was taken for the one that a rename replaced

**How it showed.** Another mount moved `out` to `kept` just before this one unlinked `out` or renamed a file over it. Later writes to the open file succeeded and went nowhere.

**Cause.** The mount ended the node that it knew by that name, whatever the commit had removed.

**Fix.** `displace` guards the commit with the place of a victim that is in use. If the guard fails, the victim is located, and is no victim if it has moved.

**Test.** `TestAFileThatWasMovedAwayIsNotTakenForTheVictim`.

**Cost.** One more guard in such a commit, and a retry in the race.
