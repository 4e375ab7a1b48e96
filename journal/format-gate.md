# A gate for stored formats

**The problem.** The root said "format 3" while commits had come to be 4 and 5. 9ef8606 started on a tree that 0fba283 had written, said that all was well, committed and collected.
Its `fsck` called three versions corrupt, and advised `discard`. And no test held stored data: with the tokens' table renamed, every old token broke and all tests passed.

| option | why not |
|---|---|
| Each commit has the lowest format that can hold it, as before | An old binary finds out only when it reads such a commit, after it has begun to write. |
| A new server raises the format when it starts | One trial start ends the way back. |
| A new server writes the old format until it is told otherwise, as Pebble does | It allows an upgrade with no pause. But every feature would need a second behaviour, and the new mount cannot work without ids that outlast moves. |
| **A new server only reads, until `coppice upgrade`** | Chosen. Writes pause for the restart. |

**Details that mattered.**

- Not committing is not enough. A server also stored a marker to test its rights, probed signatures, kept the reserve, and now repairs copies. The block store's own PUT and DELETE refuse too, so that later work cannot forget.
- A server asks a quorum before it refuses a write. Otherwise a write just after `upgrade` could fail on a server that had not heard.
- The refusal has no version, so a client whose earlier attempt was in doubt still reports "unknown".
- 0fba283's mount does not say what it is. But it alone asks for allowances in its lookups, so that field has a new number, and the old one is refused. The mount starts, answers `EIO`, and logs the advice.
- No hash covers a pack's header, so a strange header is still damage. A commit's format byte is under its hash, and so can be "too new".

**What the tests found.** I expected all three old servers to exit on an upgraded tree. Two did, and left the third without a quorum from which to learn the root. It changes nothing, but waits for ever.
A new binary therefore stays for two seconds before it exits. And `fsck` waited 30 s for a checkpoint that an old tree never gets.

**The stored trees** hold the old binary's own answers to its commands, and the new one must give the same, with any fields added. Their trash is kept for a century and their tokens never expire,
or the test would begin to fail with the calendar. Renaming the tokens' table now fails all three.

**What went:** the choice of a format for each commit, and the rules for upgrading between commits. Changes without totals, trees that state no retention, and recovery's care for
old trash all stay, since they read what was stored.

**Format 2** was tried with 877bb1e, its last commit: `get -r /` with that binary, and `put -r` into a new tree. Bytes, modes, times of files, symlinks and empty directories arrived.
