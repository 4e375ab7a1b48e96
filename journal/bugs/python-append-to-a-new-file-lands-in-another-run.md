# A new log was appended to the next run's

**Found by** an independent test of the clients.

**How it showed.** A job opened a new file with `a`. Its directory was moved, and another took the path. `close` appended to the file there.

**Cause.** A file that does not exist yet was saved by its path.

**Fix.** The bridge takes the directory's id at the open, and saves the file wherever that is at the close (`saveNew`).

**Test.** `test_a_new_log_follows_its_directory`.

**Cost.** Two more lookups for each such file.
