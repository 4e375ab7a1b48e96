# A `stat` undid the last byte of a mapping

**Found by** an independent test of mounts under faults.

**How it showed.** Another mount sized a file that was open here. A program mapped it and wrote its end. After a `stat`, the last byte was the old one again, and no call failed.

**Cause.** The only notification that raises the kernel's size is a store into its cache, so the mount stored the file's last byte. That came late, and landed on a dirty page.

**Fix.** `Device.Extend` announces that byte at an address which cannot be read. Linux sets the size first and then fails the copy, so no page is ever changed. Two other ways were dropped on paper: dropping the page first leaves a race, and the kernel's size cannot be tracked, since it discards some answers.

**Test.** `TestAStatLeavesTheLastByteOfAMappingAlone`; `TestAFileIsExtendedWithoutAChangeOfItsPages` holds the kernel to that order.

**Cost.** It rests on the order of two steps in `fuse_notify_store`. It saves a read of the last byte.
