# Splitting the mount's one type

## The problem

`mount.fileSystem` had 320 methods in 47 files, and 27 fields that each of them could reach. gcsfuse's type of that name has 71 methods, and JuiceFS's `VFS` 56.
Small files hid the size. Lookups are to be redesigned, and nothing told which of the 320 that work would meet.

## What the call graph showed

A small program over `go/types` listed the fields and methods that each method uses. The methods fall into layers, with few calls against the grain.
The table counts the distinct members of a part that another uses.

| part | methods | of names | of open files | of locks | of calls |
|---|---|---|---|---|---|
| `common`: a request's context and errno, the kernel, the table | 21 | 0 | 0 | 0 | 0 |
| `fileNames` | 78 | | **5** | 0 | 0 |
| `openFiles` | 95 | 3 | | **5** | 0 |
| `fileLocks` | 23 | 2 | 15 | | 0 |
| `fileCalls` | 84 | 16 | 32 | 2 | |
| `handover` | 13 | 2 | 7 | 1 | 2 |
| `fileSystem` | 12 | 10 | 12 | 2 | 4 |

The bold figures point backwards, and are the interfaces `writers` and `lockers`. A third, `host`, has the three things that a take-over asks of the whole mount.
At first names asked nine things of open files. Five were steps of two acts, now `join` and `nameLost`, and one needed only the table.

## Options

| option | result |
|---|---|
| Two types, names and open files, and locks beside them | Open files had 178 methods, which is the old problem again. The calls on a descriptor use the states of a file, and never the reverse, so they became a part. |
| `fileSystem` embeds the parts | It changes the fewest lines. But the type would still show 320 methods, and a reader could not tell which part a call goes to. |
| The handlers stay on `fileSystem` | Those such as `Rename` and `ReadDirPlus` would reach into the fields of names, and the redesign would meet both types. |
| A forwarding method for each handler | It takes about 130 lines that say nothing. |
| **`fileSystem` embeds three interfaces that list the handlers** | Chosen. It takes a line for each, and is the one table of who answers what. A handler that is not listed would give `ENOSYS`, so a test looks for that. |
| Packages, and not types | Not tried. The parts share `node`, `handle` and `openFile`, nearly all of whose fields would have to be exported. |

A program made the change, from a table of methods and parts. Methods kept their files, their order and their receiver's name, since bugs were being mended in the same files.
So the split could be made again after each merge. It adds about 220 lines, of declarations and comments.

## What is not split

- **The table.** All parts share it, and its one mutex. The compiler keeps names from calling into open files, but not from reading the table. Names still read whether an id is being written
  (`lookupInMemory`, `standsFor`, `rejoin`), and a node's unsaved attributes (`shown`), `forgetUndone` walks the open files' nodes, and `Rename` sets `openFile.renamed`.
  If the new lookups get a mutex of their own, these must go through `writers`.
- **`SETATTR` and `GETATTR`** concern a directory's attributes or a file's bytes, by the node. The first is in `fileCalls`, and the second in `fileSystem`.
- **`openFiles` and `fileCalls` are still large.** Kept saves (kept.go, 8 methods) could leave the first, and the kernel's pages (bypass.go, cached.go and mapped.go) the second.

## Looking for code to delete

We expected much code that served only old binaries, and found about 30 lines: a take-over from a snapshot that lacks a field, and a task's way to ask a mount that lacks `system.coppice.ref`.

- sdk/conn/oldpins.go only sounds like it. It pins old *versions*, and every read of one needs it.
- sdk/write/oldrecords.go reads old spools, which must open whole.
- `Stat.old_mount`, `errOldServer` and `Save.IsOutdated` stay. They let no old binary run: they refuse it, and say why. Without them it would go on, with fields that the other side passes over.
- `deadcode` found nothing in the mount, the SDK, tasks, `mirror`, the S3 endpoint or `sweep`. A search by `go/types` for members that only tests use, or that nothing reads, found one method.
- A search for runs of six like lines found lists of imports, and two short pairs.

The mount's `slowMutex` was `conn.LongMutex` written again. One is left, over `x/sync/semaphore`. To take and release a free one costs 50 to 66 ns, against 53 to 69 with a channel (three runs each, on a busy machine).
The wrapper stays because its zero value works, and it takes a free mutex even when the context has ended.
