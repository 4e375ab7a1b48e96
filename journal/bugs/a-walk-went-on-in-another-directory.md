# A walk recorded an old directory's child under a newer directory

**How it showed.** It was found by reading. A directory was replaced while a system call was walking through it, and another thread looked the new one
up first. The call then got the new directory, and in it the old one's file, which could later be taken for the new one's.

**Cause.** A lookup prefers a node that is newer than its sighting, but the walk went on with the steps that it had read beneath the older one.

**Fix.** The walk ends there, and the next lookup asks a server.

**Test.** `mount.TestAWalkDoesNotGoOnInADirectoryThatHasTakenTheName`.

**Cost.** Nothing.
