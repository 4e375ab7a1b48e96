# A symlink with a last slash was taken for the link itself

**Found by** an independent test of the clients.

**How it showed.** `coppice cp /mnt/runs/latest/ /runs/backup` exited 0, and had copied only the link. `find` and `du` found nothing there.

**Cause.** The command line dropped a last slash without asking what it followed.

**Fix.** It refuses such a path, as it does `latest/x`.

**Test.** `routestest.TestCommandsTakePathsInAMount`.

**Cost.** One more request for each argument that ends in a slash.
