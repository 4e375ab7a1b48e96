# A hangup killed the mount

**How it showed.** A mount that was started with `&` died with its terminal, and kept nothing of the files that were open.

**Cause.** Nothing handled `SIGHUP`.

**Fix.** The mount ignores it, and `SIGPIPE` from a log that nobody reads any more.

**Test.** `.ci/scenarios/a-mount-outlasts-its-terminal`.

**Cost.** Closing the terminal no longer ends a mount.

**Rejected.** Unmounting, as for `SIGTERM`, would have jobs that outlive the terminal write to the local disk.
