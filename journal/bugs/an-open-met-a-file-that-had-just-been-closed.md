# An open by path gave ESTALE for a file that had just been removed and closed

**Mended in part.**

**How it showed.** Several programs on one mount kept opening a name with `O_CREAT|O_APPEND`, while another client removed it about 60 times a second.
With `--cache`, about one open in a thousand failed with `ESTALE`. Without it, far fewer did.

**Cause.** Between the lookup and the open, the file was removed, and its last writer on that mount closed it. Its bytes were then in the trash, so the node had none to offer, and the open was refused.
Linux repeats an open only once. With `--cache`, the first attempt is often spent on the check that the name still leads to the file. Without it, the same race has to be lost twice.

This refusal was also left out of the count of attempts. After it, the second attempt was checked as a first one, and could be refused again. If it was the second, the thread's next open could be spared its check.
And if the file had been unlinked on the same mount, the answer was `ENOENT`, which Linux passes on even to an open with `O_CREAT`.

**Fix.** It counts as any other refusal does, and on a first attempt it is always `ESTALE` (`recheck` in `mount/recheck.go`).

**What is open.** A second attempt that meets such a file still fails, with `ESTALE`, or with `ENOENT` if it was unlinked on the same mount. Nothing is lost, and the open can be repeated.
To let it in, the node would have to keep its writer for as long as any lookup may yet become an open, or take its bytes back from the trash. Neither was tried: both change how a removed file's bytes are saved, for an error that does no harm to them.

**Tests.** Those of `mount/given_up_test.go`. `TestAnOpenOfANameThatIsRemovedTwiceUnderItsWritersSucceeds` is expected to fail.

**Cost.** Nothing that we know of.
