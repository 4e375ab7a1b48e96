# A write beside a mapping

**The problem.** On one mount, one process stored through a shared mapping while another used `pwrite` on other bytes of the same pages. In the first round of two runs, 5 and 1 of 128 bytes were lost, and no call failed. xfstests' `holetest -w` found it.

Writers bypass the kernel's pages. Linux writes a dirty page back before such a write, and the mount has the page dropped after it. A store between the two dirties a page that lacks the write, and dropping that page writes all of it back.

| option | verdict |
|---|---|
| Keep a copy of each page that is served, and apply only the bytes that a write-back changes. | Argued, not built. It would also let two mounts share a page. But the mount is not told when a page is mapped or evicted, so it needs a copy of all that is read through a descriptor that may write: all of a database that LMDB maps. A bound would either cap the page cache or bring the loss back. And an array of small integers over zeros differs in one byte of four, so 64 KiB of it would fill a save's 16,000 spans. |
| Keep a hash of each page. | It shows that a page has changed, which the write-back says already, and not where. |
| Write through the kernel's pages. | Linux then cuts an append at each page, and keeps it at its own idea of the offset. |
| Hold faults up while a write is under way. | A page that the kernel has already is dirtied without a request. |
| **Remember the writes under way, and leave their bytes out of a write-back.** | Chosen. The memory is one record for each such write. |

A record lasts from the write until its pages have been dropped. A page that the kernel reads meanwhile has the write, so it leaves the record: a program that sees the new bytes and then stores over them keeps its store.
Any other store to those very bytes is concurrent with the write, and may count as the earlier.

Kernels that write back from a copy of the page can drop the page while that copy is queued. So the write also sends a marker through the kernel's queue, and waits for the node's write-backs. That is by reading Linux's `fs/fuse/file.c`; the tests ran on 7.3.
Only a write to a file that has pages, and a descriptor that may both read and write, pays for the marker.

**Left.** Two mounts still cannot share a page through a mapping, as on NFS.

**Test.** `mount.TestAWriteAndAStoreToOnePageAreBothKept` plays the race step by step, and fails if nothing is left out.
