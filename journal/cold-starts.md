# Cold starts

**The problem.** A fresh mount's first `import numpy, pandas` took 21 s on the hostile store, against 0.5 s from a local disk. Its 680 GETs went one after another.
The smaller environment that is measured here (conda-forge's Python 3.14, 367 MB) took 13 s and 390 GETs. Most are jumps in mapped libraries, or the only read of a module of 64 to 200 KB.
A program learns of its next file only from the last, so no stream ever forms.

## The rule

A *miss* is a read that waits for a GET of its own. Each earns 4 MiB for its file, and for every directory above that. What has earned its own size is fetched whole, side by side, into the disk cache (`internal/sdk/read/prefetch.go`).
4 MiB is about what a gigabit link carries while one GET is awaited. So on such a link a wrong guess at most doubles the time that has been lost already.

- **Deciding costs no request.** A directory's entry has the totals of all beneath it, and the mount has those entries from its lookups. A miss also earns only 256 entries of listing, so a run of 100,000 files is left alone.
- **One rule serves three cases:** the rest of a library, the files beside it, and the directories below. Nothing is guessed from a name, a mode or a file's first bytes.
- **It only fills the disk cache,** by the mount's own requests. A later read still asks a server, and checks the hashes. So it can cost time but no answer, and the mounts of one user share its work.
- **A read waits for a prefetch that is under way,** and does not fetch the same bytes again.
- **A GET that takes 2 s ends all prefetching for a minute.** That is for thin links and overloaded stores. It is tested in simulated time only.
- **Files that changed in the last 10 s neither earn nor are fetched.** The store may hide them, and a directory of fresh results is mostly for other readers.

## Figures

A fresh mount with an empty cache, on the hostile store. The store, three servers, the mount and the program share 4 cores of a busy machine. 5a89e718 and the new code ran in turn, three times. The rule was tuned on the first row alone.

| | before, s | after, s | GETs | MB | reads of a server |
|---|---|---|---|---|---|
| `import numpy, pandas` | 14.0; 13.1; 13.4 | **6.6; 6.3; 6.2** | 394 → 428 | 91 → 246 | 1,630 → 1,930 |
| R, with three packages and a linear model | 5.6; 5.3; 5.5 | 3.6; 3.3; 3.1 | 188 → 194 | 54 → 157 | 420 → 520 |
| `cp -r` of numpy | 6.7; 6.2; 5.9 | 3.5; 3.0; 2.9 | 132 → 114 | 31 → 30 | 1,510 → 1,590 |
| `cat` of 40 files of 0.4 to 10 MB | 6.3; 5.7; 5.8 | 1.9; 1.7; 2.0 | 356 → 107 | 198 → 202 | 285 → 343 |
| `cat` of 500 MB | 0.94; 1.03; 1.12 | 0.98; 0.91; 1.01 | 90 → 94 | 547 → 556 | 82 → 81 |
| `tar -c` of this project's source | 3.6; 3.5; 3.7 | 3.5; 3.4; 4.7 | 11 → 11 | 1.3 → 1.3 | 3,570 → 3,570 |
| `grep -r` of the same | 2.8; 3.0; 4.2 | 3.0; 2.9; 4.2 | 10 → 11 | 1.3 → 1.3 | 3,560 → 3,600 |
| `head -c 100` of each of R's libraries, once | 4.7 | 4.8 | 174 → 182 | 41 → 45 | 266 → 275 |

**The price is bytes:** a first start fetches nearly three times as many, and the mount's peak memory rose by 40 to 80 MB. A crowd that its links bound will gain less, or lose. No crowd was measured.

`bench lab --via mount`, with 4 mounts at 1,500 a second, made no GET before or after, so it has no miss to count. Its server reads an operation were 1.92, 1.96 and 1.96 before, and 1.96, 1.96 and 1.98 after.

**The floor.** With all its bytes in the disk cache, a fresh mount's import took 3.3 s there. That is 1,700 round trips to a server, and the mount's own 1.8 s of CPU.
In one traced run, 77 misses cost 2.6 s, and waits for prefetches 0.5 s.

## Options

The import, two runs each:

| a miss earns | least misses; files | s | GETs | MB |
|---|---|---|---|---|
| 2 MiB | 2; 3 | 8.3; 8.2 | 460 | 190 |
| **4 MiB** | **2; 3** | 7.1; 6.7 | 435 | 245 |
| 8 MiB | 2; 3 | 6.1; 5.9 | 620 | 260 |
| 16 MiB | 2; 3 | 6.1; 5.8 | 620 | 265 |
| 4 MiB | 1; 2 | 7.0; 6.9 | 480 | 245 |
| 8 MiB | 1; 2 | 5.8; 5.8 | 450 | 245 |

The last is a second faster, but it would fetch 8 MiB for everybody who reads a file's head, and doubles the worst waste.

**Not built:**

- **Prefetching small files.** We expected `tar` and `grep` of a source tree to gain, and they do not. A file of up to 64 KiB comes from a server, in one round trip, and needs no GET by the mount.
  Fetching those ahead would multiply the reads of the servers, which limit the main job.
- **One ranged GET for neighbours.** Each chunk is an object of its own. Only servers read packs.
- **More hedging.** A GET already gets a twin at 1.25 times the usual time, and the slowest miss of the traced run took 107 ms.
- **A list of what others have read, kept by the servers.** A stand-in for it took the 21 s to 1.7. It is the way below the floor above, since it can bring entries and small bodies too, but it changes the protocol.
- **A read-through cache in the servers.** With 40 mounts a prototype cut each one's GETs from 710 to 36, but took 27 s for 24: all still wait for the same GETs in turn.

`coppice run` has no disk cache, and so does not prefetch. Nor are imported objects prefetched, since their ranges have no hashes.
