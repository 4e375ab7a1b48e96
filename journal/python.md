# A Python client that repeats none of the SDK

## The problem

A trial as a new user found that Python reached Coppice only through S3. That covered data well (33 of 36 steps with pandas, pyarrow, polars, dask and zarr),
but had no move of a directory, guarded delete, named version or trash. A zarr array of 400 chunks took 28 to 32 s on a mount and 3.1 to 4.0 s through S3.
The Go SDK is about 11,000 lines of retries, failover, leases, hedged transfers and hash checks, and a second copy would drift.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| gRPC stubs, and the client written again | Repeats the hard part. gRPC's Python runtime is also unsafe across `fork`. |
| The SDK as a shared library | Go's runtime loses its threads in a `fork`, which `multiprocessing` and data loaders do. It also needs cgo for each platform. |
| The command line, once a call | A process and a connection for each `stat`, and no open files or transactions. |
| A child that serves HTTP on loopback | Any local user could reach the token, unless a second secret guarded it. |
| A child with one pipe, and numbered requests | Needs a reader thread in Python, flow control for each stream, and a message to cancel. |
| **A child, and a socket pair for each call under way** | |

With a socket for each call, the kernel does the flow control, a thread simply blocks, and closing the socket cancels the call. So Ctrl-C, a dropped generator
and `kill -9` all take one path. A fork handler closes the inherited sockets, and the next call starts a new child. The cost is a descriptor for each open file.

On 3 shared cores and the `hostile` store, 256 MiB were written in 0.95 to 1.72 s against Go's 1.18 to 1.54, and read in 0.50 to 0.57 s against 0.57 to 0.67 (Go's include starting a process).
The worst pair was 76% of Go's rate, so shared memory was not tried. 10,000 small files took 0.55 to 0.82 s.

## Decisions about safety

- **Only a deliberate close saves.** Python's files save when they are collected, so a script that crashes half way would publish half a table as whole.
- **"Outcome unknown" is no `OSError`,** since `except OSError: retry` is a common habit.
- **A version stays in the fsspec path** (`paper@/runs/42`). The usual way makes it an option of the instance and strips it from the URL. An existing instance would then read the live file for a versioned URL, without a word.
- **fsspec's base class says "does not exist" for any exception,** and skips directories that it cannot list. In an outage that is a wrong answer, so `exists`, `isdir`, `isfile` and `find` are our own.

## What failed

The wheel was first built with hatchling. An install from a git URL then failed on a machine with no package index, as compute nodes often are, because pip fetches the build tool first.
The backend is now 90 lines on the standard library, and fsspec is optional.
