# A move through S3 gave a file to the group that it was kept from

**Found by** following a lead of an independent test, that a copy between two labs' setgid directories changes the group.

**How it showed.** In a lab's directory of mode 2770, one file had mode 0640 and the group of the clinicians. After a rename through S3 it had the lab's group.

**Cause.** A move through S3 is a copy, and a copy takes the group of a setgid directory.

**Fix.** As for the directories that a copy implies, a group that somebody chose stays: one that differs from that of the source's setgid directory, and may read while others may not.

**Not changed.** A file that has its lab's group gets that of the lab to which it is copied. That is how one lab gives data to another, as with `cp`, and the manual has always said so.

**Test.** `s3api.TestACopyKeepsAGroupThatDecidesWhoMayRead`.
