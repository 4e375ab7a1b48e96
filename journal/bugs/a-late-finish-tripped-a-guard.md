# A late finish tripped a guard

**Found by** the [exhaustive test](../every-short-story.md), one step deeper.

**How it showed.** A file was replaced between its last close and its release. A guarded delete that had looked meanwhile was refused.

**Cause.** The finish took its writer's record off the new file. That is whole, so the look had not had the mount asked.

**Fix.** The record stays on a whole file. A `close` that comes after the replacement takes it off itself.

**Cost.** A resting record of 41 bytes, until the file needs the room.

**Test.** "a late finish before a guard" in `mount.TestStoriesThatHaveBrokenAPromise`.
