# A mount grew by 3 KiB for each file that it created

**How it showed.** After 60,000, 120,000 and 180,000 creates a mount took 239, 414 and 585 MiB.

**Cause.** Only a lookup put a node in the queue of those that may be pruned, and a create counted its own without that. The test made its files from another client.

**Fix.** A created node joins the queue, and so does one that comes with a take-over. The same run then took 191, 182 and 185 MiB, with 33,000 nodes.

**Test.** `mount.TestTheKernelIsMadeToForgetOnlyWhatIsNotInUse`.
