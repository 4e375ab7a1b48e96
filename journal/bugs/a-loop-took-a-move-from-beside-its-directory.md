# A loop over `runs/*/temp` took a file that came from beside one

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** A file was moved from `runs/42/results` to `runs/42/temp` while the loop was in `runs/41/temp`. Every `rm` exited 0.

**Cause.** A sweep guarded entry only into the listed directory and the one below. All of `runs/42` counted as about to go.
The same mistake let a delete take what had been moved up from a subdirectory that it was going to leave.

**Fix.** A sweep refuses whatever has come from another directory.

**Test.** "a move from beside a loop's directory" and "a move up from a subdirectory" in `sweep.TestStories`.
