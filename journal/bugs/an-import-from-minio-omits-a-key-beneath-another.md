# An import from MinIO omits a key that lies beneath another

**Found by** an independent test of real stores.

**How it showed.** A bucket had the objects `run` and `run/x`. The import exited 0, and neither took `run/x` nor named it.

**Cause.** MinIO stores that key and serves it, but does not list it.

**Not mended.** On MinIO's release of 2025-01-20, with one drive, we stored `run`, `run/x` and `run/d/y` in both orders, and tried each with `ListObjects`, `ListObjectsV2` and `ListObjectVersions`:

| listing | what it shows of those |
|---|---|
| No prefix, that of the parent, or `run`; with or without the delimiter `/` | only `run`, and no common prefix `run/` |
| One that starts after `run` or `run/` | nothing |
| The prefix `run/` | nothing |
| The prefix `run/d/` | `run/d/y` |

So even a listing for each object would not help: only a request that already has the hidden name finds anything. An import can neither take such a key, nor tell that there is one.
To be safe it would have to refuse every bucket on MinIO.

**It is no longer silent.** An import from a store that calls itself MinIO or SeaweedFS warns of the keys which that does not list. A proxy that replaces the `Server` header defeats this.

**Tests.** `cli.TestAnImportSaysWhatItsStoreDoesNotList`. The scenario `minio-import-omits-a-key` demands the key or its name, and is expected to fail.
