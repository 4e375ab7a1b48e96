# A descriptor came to read and write another user's private file

**How it showed.** Under `--allow-other`, a new file, or an appender whose file was moved over, went on in the file that another user had put at its name from another mount. Its save also gave that file its own owner and mode.

**Cause.** The save went by the name, and nothing checked the rights to what was there.

**Fix.** A new file is saved exclusively. If its name is taken, the mount checks that all who have it open could have opened that file, and guards the save with the file that it checked, whose owner and mode stay. If they could not, the output goes to the trash as that of a removed file.

**Test.** `TestAnOpenFileReachesOnlyASuccessorThatItsOpenerMayOpen` and `TestANewFileWhoseSaveTimedOutDoesNotTakeOverItsSuccessor`.

**Cost.** A refused commit and a read more, when the name is taken.
