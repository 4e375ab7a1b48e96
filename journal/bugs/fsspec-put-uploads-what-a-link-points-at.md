# `put` published the private target of a link

**Found by** an independent test of the clients.

**How it showed.** A run had a link to a file of mode 0644 in a directory of mode 0700. `fs.put` stored those bytes as a file that all could read.

**Cause.** The copy had its source's mode, but not the directory that guarded it.

**Fix.** It is private if the target lies beneath a directory that others cannot enter, and the link does not (`bridge/links.go`).
To store the link itself would be simpler. But fsspec follows links, and a job that puts its linked outputs and then deletes its scratch directory would lose them.

**Test.** `test_what_a_link_takes_out_of_a_private_directory_is_private`.

**Cost.** A group that could enter that directory cannot read the copy.
