# `rm` of a path in a mount took another entry

**How it showed.** In a mount, `coppice rm -r runs/$id/out` with `id` unset removed `runs/out`, though the same absolute path is refused. `rm -r link/../x` removed `./x`, and not the `x` that the kernel finds.
In a tmpfs on a directory of the mount, `rm -r x` removed the tree's `x` that the tmpfs hides. All went to the trash.

**Cause.** A relative path was cleaned as text, and only Coppice's lines in the table of mounts were read.

**Fix.** A relative path must be clean already, but for dots at its start. The deepest mount of any kind decides where a path is.

**Test.** `routestest.TestCommandsTakePathsInAMount` has the first two.
