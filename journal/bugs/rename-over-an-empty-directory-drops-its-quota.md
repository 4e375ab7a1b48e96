# A rename over an empty directory dropped its quota

**Found by** an independent test of the command line.

**How it showed.** A job published its staging directory over one that an admin had given a quota, which was then gone.

**Cause.** Only a copy looked at the quota of what it replaced.

**Fix.** The moved directory must fit that, and gets the tighter of the two. A move without a journey is of an older format, and replays as it did.

**Test.** `quota` in `cli.TestScripts`, and the models.

**Cost.** Such a rename can give `EDQUOT`.
