# A path through a link to a mount was taken for one of the tree

**Found by** an independent test of the clients.

**How it showed.** With `~/lab` a link to the mount, `coppice sync results ~/lab/liver/run42` exited 0. It had made `/home/ana/lab/liver/run42` in the tree, where everybody could read it.

**Cause.** Only the text of a path was compared with the table of mounts.

**Fix.** Local links are followed up to the first mount, unless the tree has an entry at the link's own path. The link itself is refused, since `rm` would take its target.

**Test.** `routestest.TestCommandsTakePathsInAMount`.

**Cost.** On a machine with a mount, each absolute argument is looked for locally. A local file system that hangs at that path delays the command by 5 s.
