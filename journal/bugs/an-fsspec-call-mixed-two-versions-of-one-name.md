# One fsspec call mixed two versions of one name

**Found by** an independent test of the clients.

**How it showed.** A name was given to a newer version during `fs.cat` of a pattern, or `fs.get` into a directory that exists. The result had files of both.

**Cause.** A call fixed only the live tree's version, and looked a name up again for each file.

**Fix.** A call looks each name or time up once, and holds that version. A path that the name does not keep is still asked for by name, and so refused.

**Test.** `test_a_call_reads_one_version` and `test_a_name_shows_only_what_it_keeps`.
