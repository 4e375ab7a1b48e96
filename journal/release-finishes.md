# Every close saves, and only the release finishes

[last-close.md](last-close.md) rejected this rule, because `close` returns before the release arrives, and chose a search of `/proc`. That search let a part pass for the whole whenever it missed a holder,
left whole files unfinished for callers that it could not see, and made each close of a program with a Unix socket pay for every descriptor on the machine.

`close` cannot be made to wait: with the release held for 300 ms, it returned in 0.4 ms. In a prototype the release came 0.14 to 0.22 ms after the flush, and the finish committed
42 to 48 ms later on the `hostile` store. The design is about hiding those 45 ms.

| option | verdict |
|---|---|
| Guess the last close from process ids | It is the same kind of guess as before. |
| Flag a save as "closed", let copies and names wait up to 250 ms for such files, and clear the flag if no release comes in 20 ms | It rests on timing, and a busy tree is never clean. |
| Ask the mount, which first reads all that the kernel has sent | Chosen. With our own reader of the device it said "still open" wrongly in 0 of 81,500 closes; with go-fuse's, in 2,829 of 20,000. |
| Have the mount's next write wait for the finish | It is exact, but `tar` would wait for three commits a file. |
| Have that write name the finishes that it must follow | Chosen. They share a commit. |
| Note the release in the spool, with no sync | Chosen. A mount that was killed at once after `close` had the note 63 times in 100, and 80 in 80 if killed a millisecond later. |
| A supervisor that takes over the device, with `FUSE_NOTIFY_RESEND` | It got 99 in 100, but dies with its container. Not built. |

## What a close cannot know

A close of a removed file gives `ESTALE`, and makes an item in the trash, without knowing whether it is the last. So a job whose children each write and exit sees the error from each, where the old mount
gave it once. The alternative is never to give it.

A shared log would never be whole if each `>>` named its writer, since another would come before the last had finished. So a close that has only appended to a file that was not empty adds no name.
Allowing that only for a file that is whole was considered. But the log's creator is named, so the next appender would be, and so on for as long as the log is busy.

## An unmount drops the last release

The close that ends a detached mount also ends the kernel's connection, and the release that it has just queued is thrown away. After `SIGTERM` that is the usual end of a job's output.
Finishing all files when the device ends would be wrong, since `umount -f` ends it in the same way while programs are still writing. The two differ in that only an unmount takes the file system down,
which inotify reports as `IN_UNMOUNT`. The mount watches its own root for that. Without the event, its open files stay unfinished.

## Which failed saves the mount sends again

Only those that had no answer, and the program is then told `ETIMEDOUT` even if nothing was sent. A refusal says that the save never happens, so it is left for `coppice resave`. So is a save that failed while any
program on the mount held a lock: the next mount would send it under no fence, after the lock has gone to another.

## What the notes and the ordering cost

At first each note was a file of its own in the spool, which was guessed at 60 µs. With 256 threads making small files it took 880 µs of CPU, a quarter of the whole process, and the mount's
next writes waited for it. Notes are now slots of one file. That change alone took `BenchmarkSmallFiles` (256 threads, depth 12, `hostile`, with the servers, on four cores of a busy machine)
from 778 files a second to 1,108, and its CPU from 70 s to 32 s. Each figure is of one run.

## A save that was applied and not answered was never finished

A mount's own resave is refused if the file has changed, so that it never overwrites newer work. After a repeat, the finish that follows was sent on the same terms, and took the save's own bytes
for another's. The file stayed unfinished until somebody ran `coppice resave`. It showed as a rare failure of a test that had been repeated 20 times. The finish has no edits, and is now unconditional.
