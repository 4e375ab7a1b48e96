# An asynchronous reader never saw appends

**Found by** an independent test of 2802e2b1, from public reports on other file systems.

**How it showed.** A program that followed a job's log by libaio or `sendfile` got "end of file" for ever.

**Cause.** Linux ends such a read at its own size of the file and sends nothing, and the mount looked for appends only on a request.

**Mend.** A timer looks for the readers of a file that was unfinished, or has changed under them. It does so each second at first, and each minute once the last change is old.

**Left.** `sendfile` alone still misses appends to a file that was whole when it was opened. To look for every open input of every mount would cost too much.

**Test.** `mount.TestAReaderThatSendsNoRequestSeesAppends`.
