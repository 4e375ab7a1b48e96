# Writers that emptied a removed file had no home

**Found by** the exhaustive test of one file, and an independent attempt to break the homes.

**How it showed.** A file's directory was removed, and its writer then emptied and wrote it. The restore brought the old bytes. Rivals that parted after a removal both stayed unfinished.

**Cause.** An output was taken for proof of an earlier save. And a rival that parted in the trash left its record in the home.

**Fix.** A save that empties the file needs no record. One that parts comes to rest in the home, and equal inline bytes part nobody.

**Cost.** A parting makes two items.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`.
