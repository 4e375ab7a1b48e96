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
| `status` says so though somebody has deleted both copies of the newest commit | Real processes, once. | It does: only `fsck` reads those. In that run the servers still started 70 s later, probably because a later checkpoint had passed that commit. |

Not tried: a full local disk beyond the register's own tests, a change of keys around a restore, frames near 64 MiB between servers, and a collector's table that spills to disk.
