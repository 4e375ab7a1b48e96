# A file that was being written was lost from sight when its move left the history

**How it showed.** With `--history 2s`, a job's output was moved from elsewhere and lay idle for 5 s. Its close gave `ESTALE`, its last bytes went to
the spool, and the moved file stayed unfinished.

**Cause.** A mount learned where a file had gone only from the history. It looks for its open files every 5 s, which is enough only if the history is longer
than that and than any wait for the servers.

**Fix.** The servers move a mark with its file, so the mount asks where its mark is when the history cannot tell. `AwaitLock` answers that, in the new field
`LockState.marked`, for a path that the token may write. A mark stays on a file that the same client puts in the old one's place, so the mount also requires the size and
modification time that it last saw.

**Test.** `mount.TestAFileBeingWrittenFollowsAMoveThatHasLeftTheHistory`, `mount.TestAMarkDoesNotLeadAnOpenFileToAnotherThatHasReplacedIt`,
`access_test.TestAMarkTellsOnlyOfPathsThatItsTokenMayWrite`.

**Cost.** One field in the protocol, and two reads for a file that would have been lost. A file still gives `ESTALE`, with its bytes kept, if its move has left the history
and it has no live mark, or others have changed it since.

**Rejected.** A pin keeps a version, but not the changes after it. Looking more often, or a watch, still loses to a pause that is longer than the history.
