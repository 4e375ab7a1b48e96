# An edit that was synced back made a 0644 file private

**Found by** an independent test of the fixes to `sync`, which had brought it in.

**How it showed.** A member fetched her lab's 0644 file under the umask 027, or into a 0750 directory, edited it and synced it back. It became 0600, and the lab was locked out.

**Cause.** Her copy was open only to her primary group. That stood for the file's group only if the file's mode set its group apart, which 0644 does not.

**Fix.** Her own group also stands for a group of hers whose file all may read.

**Test.** The scenario `an-edit-that-is-synced-back-keeps-its-owners`.

**Cost.** Bytes that only her primary group could read become readable to that group, if she syncs them over such a file. With 0600 they stay private.

That [was a leak](sync-shows-the-lab-an-edit-that-was-shut-to-it.md), so the record of the fetch now decides instead.
