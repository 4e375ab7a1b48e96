# A transfer to or from the store was cut off after 2 minutes, however it progressed

**How it showed.** A test's PUT of 68 MB failed on a starved machine. By arithmetic it could happen in earnest, and at every attempt.
A backup or a restore has 128 MiB under way at once, so it needed 9 Mbit/s. The largest commit, of 36 MiB, takes 150 s at the 2 Mbit/s that are said to work.

**Cause.** The limit that ends a request whose peer has vanished counted from the request's start.

**Fix.** It counts from when the body of a PUT or a GET last moved.

**Test.** `objstore.TestATransferLastsForAsLongAsItsBytesMove`. No backup has been run over such a link.

**Cost.** A connection that only trickles is no longer replaced after 2 minutes. Servers hedge, so they do not wait for it, but a backup does.
A backup still gives each object 10 minutes, repeats included, so it needs about 2 Mbit/s, as the servers do.
