# A kept save undoes a later `chmod`

This is open.

**Found by** an independent test of the fixes to saves.

**How it shows.** A program writes a file and sets its mode to 664, and its `close` times out. While its mount is away, somebody makes the file private. The kept save then sets 664.

**Cause.** A kept save is judged by the file's bytes alone, or not at all if it only appends. It carries its program's attributes along.

**Weighed, and not built.** To refuse any kept save whose file has other attributes than its base. The record does not have those, and the base may have left the history. Appends that wait for a person are worse than a late `chmod`.

**Test.** The scenario of this name, which is expected to fail.
