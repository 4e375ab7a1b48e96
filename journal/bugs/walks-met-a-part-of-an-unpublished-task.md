# Walks met a part of a task that was not published

**Found by** an independent test of the clients.

**How it showed.** A large task's machine died while it published. `fs.glob` and `coppice find` returned some of its files as whole results.

**Cause.** Only mounts, `get -r` and `sync` left out a task's stage.

**Fix.** `View.Walk` leaves it out, and with that `find` and `ls -R`. So do all listings through S3 and Python. One who asks for a path in a stage still gets it, and a plain `ls` shows the directory.

**Test.** `find.txt`, `TestAListingLeavesOutWhatATaskHasYetToPublish` and `test_no_listing_comes_upon_a_part_of_a_task_or_an_upload`.
