# Leads about the servers

Independent tests of the operator's tools, of real stores and of the collector left these leads. This is what each gave.

| lead | how it was tried | result |
|---|---|---|
| A lone member's old disk, or a wrong `member vouch` | The first by a test. The second takes the same path. | Both lost writes in silence, and are [mended](bugs/two-old-disks-lose-writes.md). |
| A frozen server at `recover` | By reading, and with a store whose clock leaps. | [Mended](bugs/a-frozen-server-published-after-recover.md). |
| A commit's only copy | By reading. | Not mended. The store must lose an acknowledged object, and every server must stop, within the 2 s before the second copy. Waiting for both is [what the design gave up](three-puts.md). |
| `relocate` | Real processes. | It was [refused under `replicated`](bugs/relocate-is-refused-for-good-under-replicated.md). |
| Two `recover`s at once, on different members | Real processes, once, on the calm store. | One was refused, and only the other's cluster took writes. Within the store's delay both may pass, as the guarantees say. |
| A full bucket during a restore or `recover` | By reading. | Each waited for 10 minutes in silence. They now fail at once, [as a backup does](bugs/full-backup-place-stops-collection.md). |
| A file of credentials that is renewed | Real processes. | [Mended](bugs/rotated-credentials-file-is-not-read-again.md). |
| A passing 4xx during a probe | Real processes, on SeaweedFS. | [Mended](bugs/one-passing-400-turns-the-upload-check-off.md). |
| A proxy's limit on bodies | Real processes, on MinIO. | [`init` finds it now](bugs/proxys-limit-on-bodies-goes-unseen.md). |
| An import's choice of versions | Real processes, on MinIO. | [Mended](bugs/import-uses-versions-that-it-may-not-read.md). |
| Empty pages in the middle of a listing | By reading. | Sound: a listing goes on until no page follows. |
| Under `replicated`, a sweep that rests on an unstored release of a pin | By reading. | Sound: every delete first waits until all that its server has seen is stored. |
| `status` says "All is well" while a committer cannot take over | `TestStatusTellsOfACommitterThatCannotTakeOver` | It did, unless the store was to blame. It now gives the reason. |
| `status` says so just after `gc` has failed to delete | By reading. | Writes and starts still work then. It tells once routine collections fail too. |
| `status` says so though somebody has deleted both copies of the newest commit | Real processes. | [Mended](bugs/status-misses-the-loss-of-the-newest-commit.md). |
| Undone writes under the SDK's uploads, S3's and `coppice run` | The outside check's `gaps`. | Sound: each job fails, or its file is whole. SQLite was not run, but its locks and `fsync`s are those of any open file. |
| A time in the stretch that a restore has undone | Real processes. | [Mended](bugs/a-time-after-the-backup-reads-the-backup.md). |
| A change of keys around a restore | Real processes. | [Mended](bugs/token-cannot-be-revoked-after-a-restore-with-other-keys.md). |
| A full local disk | The outside check has `full-disks` and `full-spool`. | Nothing further was tried. |
| A new client, or `backup --follow`, against servers of format 5 | Real processes. | Without TLS each exited 7 with "no hello". With TLS, `find` gave wrong answers, which is [mended](bugs/a-server-of-format-5-passes-over-a-clients-conditions.md). |
| A collector's table that spills to disk, or is stored halfway | The tests of `maintenance/gc` lower that bound to a few nodes. Their coverage shows that they spill. | Sound. |
| `chown -R` and `trash restore` with 1,500 paths of 60 KB | Real processes. | The first is [mended](bugs/chown-fails-on-many-long-paths.md). The second took under a second, for one item that held them all. |
| `.go-fuse-epoll-hack` at a mount's root | Real processes. | The FUSE library answers for that name. `stat` and `write` fail, and nothing reaches the tree. |
| ETags that only look like an MD5 | By reading. | One is compared only where S3 defines it so. A store that departs from that would have sound imports refused, and never wrong bytes returned. |
| Frames near 64 MiB between servers | By reading. | A commit's bound leaves room for one more write within a frame. |
| One token that holds the committer | Real processes on four busy cores. Four callers sent writes that are refused as too costly, one after another. | Another token's `mkdir` went from 37 ms to 370 ms, and took 0.9 s at most. None of 40 failed. Thousands of holders of one lock were not tried. |
| One token that fills the bucket | Real processes. | The others now get [a cushion](cushion.md). |
| TLS around a restore, and a lost list on the hostile store | Real processes, both in one run. | Sound. |
| A restore beside a prune that it cannot hold off | Real processes. | [Mended](bugs/a-reader-that-may-not-write-takes-a-prune-for-damage.md). |
| A lost manifest | By a test. | [Mended](bugs/a-lost-manifest-voids-a-backup.md). |
| A member whose `fsync` hangs | Real processes. | `status` missed it in a quiet cluster, which is [mended](bugs/status-wait-passes-an-idle-hung-disk.md). |
| An outage longer than the reply cache's 10 minutes | By reading. | A repeat is told "unknown", and is not applied. |
| A connection that dies in silence under a listing or a watch | By reading. | It costs the 25 s of the keepalive, and then the call resumes. |
| A store that unzips imported objects | By reading. | A read fails if the store changes the ETag, states the length, or ignores a range after the first. One that does none of that could have the start of the unzipped bytes taken for the file, unless the ETag is an MD5. |
| `fsck --repair-from` exits 10 just before skipped writes come back | By reading. | They come back within about 10 s, and it waits for `--visibility-timeout` before its last check. So that should take a shortened timeout. |
| An import from MinIO omits `run/x` beside an object `run` | Real processes, on MinIO. | Not mended: [no listing shows that key](bugs/an-import-from-minio-omits-a-key-beneath-another.md). |

Not tried: a mount that is exported by NFS or Samba, the faults that users of rclone, kopia, Nextflow or Snakemake have reported of stores, and the collector's other finds on the hostile store.
