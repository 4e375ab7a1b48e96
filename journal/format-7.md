# Format 7

The fixes to saves, outages and backups stored new items while the root still said 6. A binary of format 6 would have opened such a tree and misread them, so the number had to go up.

Format 6 was the first with an upgrade, and the code had taken "older than this binary's" to mean "before 6" in three places. Two showed only when the stored tree of format 6 was opened:

- Commits of an older format are replayed without change times and owners. That would have dropped them from format 6's.
- The root of an older format could not have the field of `--ack replicated`, so such a tree was "corrupt".
- A read that meets an open file has its mount asked, through the committer, and none runs before the upgrade. Listings timed out. Nothing can change then, so nobody is asked.

`.ci/upgrade` now takes clusters of formats 5 and 6 across under load, the latter under `--ack replicated` and after a crash.
Mounts of format 6 are still served, since a program that followed that release's manual must keep working.
