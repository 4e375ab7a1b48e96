# A link told the path of its source

**Found by** an independent test of 2802e2b1, of tasks and private files.

**How it showed.** `ln patients/NAME/f public` on a mount. `coppice stat public` showed that path in `posix.link`, to a token that could not read `patients`.

**Cause.** A link may be written once its source is gone, and a server finds an entry only from a path that it once had. So the mount stored the path, and read it back.

**Fix.** The path stays in the stored entry, and no answer has it: both ways to describe an entry put `1` in its place. That covers old links, versions and the trash, and needs no new format.
The mount asks the server whether the source is gone (`Stat.link_sources`). Anybody can forge the attribute, so the server checks the caller's rights as for any other reference.

**Cost.** An open of a link for writing makes one read that no lease serves. An older mount takes every link's source to exist, and refuses to write it.

**Tests.** `mount.TestALinkDoesNotTellThePathOfItsSource`, and the other tests of links there.
