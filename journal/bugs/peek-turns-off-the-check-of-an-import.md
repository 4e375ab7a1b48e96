# The kernel's pages turned off the check of an imported file

**Found by** an independent test of the clients, in two forms.

**How it showed.** After `head` of a rotted import, every `cat` exited 0 with the wrong bytes.
After one answer that was damaged on the way, every `cat` failed, or gave the damaged bytes, though the store was sound again.

**Cause.** Such a file is checked by its MD5, which needs every byte in order. The kernel kept the pages of the earlier read, so the mount saw a reader that skips.

**Fix.** If a file's last reader leaves a sum unfinished or wrong, the next open has the kernel drop its pages.

**Rejected.** Keeping the unfinished sum for the next reader would mend the first form only.

**Cost.** An import that has an MD5, and is read only in part, is not kept in the page cache between opens.

**Test.** `TestTheKernelsPagesDoNotHideDamageToAnImportedFile`.
