# An independent check

The project's fault tests were written beside the code that they test, and could share its blind spots. So a reviewer who wrote none of the
code listed the promises from the project's requirements and its documents, and wrote a second load, recorder, model and checker before reading the first.
It shares only the SDK, the fake store and the code that starts processes, and is not in the repository. Where the documents do not say
which of two refusals comes first, its model follows `internal/namespace`.

**It found no violation of the five promises.** It found one way for a token to stop everybody's writes: see Findings.

## The promises, and how each was judged

| promise | what the record must show |
|---|---|
| What is acknowledged is saved | Each such write takes effect in the version that its answer named. A new server reads the end result, and `fsck --data` passes. |
| A refusal did not happen; a write applies once at most | Each change that `watch` reports (the *feed*) is one acknowledged or unknown write of that client, used once. |
| Operations are linearizable | Each version replays on the model. Each refusal is right at some point of its version. Versions never run against real time. |
| Transactions, guards and quotas are exact; no cycle forms | The model gives the same outcome. |
| A guarded delete swallows nothing | What it removed is the very node of the model that was there in the version seen. This does not use stamps. |
| A reader sees one version | Each stat, read, listing and diff agrees with the model at its version: bytes, totals and stamps. |
| A client reads its own writes | No lagging read is older than an answer that the client has had. |
| Names and pins hold, and history lasts its term | Versions held for many times the history are read, restored from, and read again by a new server. |
| No quorum, no answer; never a fork | Nothing linearizable is sent and answered while there is no quorum. Three watchers, which start on different servers, agree. |
| The mount and S3 keep the same promises | Across two mounts, an endpoint and the SDK: no stale or torn file, one winner of `O_EXCL` and `If-None-Match`, no lost `If-Match` update, no file lost to `rename` against `rmdir`, and no torn listing of a directory whose files are all being renamed. |

## Method

700 clients, each with a token of its own, work on ten small trees, a directory of up to 2,500 entries, one whose quota is nearly full, and a
part that seldom changes. Most send their writes on a common beat, so that batches are large enough to be applied in parallel. The feed
suggests the order within a version, and the model judges each step. Some clients give up after 400 ms, some stay with one server whatever
is done to it, and some lose one answer in 30.

Three servers suffer one fault at a time: a kill, a pause (one longer than the history), a cut (both ways, one way, or from the store), a wipe,
an old disk, an old disk beside a laggard while the committer is dead, a quorum killed or cut apart, or damaged reads.

| commit | store; history | SDK operations | changed the tree | batches of 96 or more; largest | mount; S3 | faults | collections, at least | violations |
|---|---|---|---|---|---|---|---|---|
| 317aeac | `hostile`; 10 s | 460,447 | 100,078 | 624; 661 | 9,005; 7,143 | 21 | 4 | 0 |
| 721e6bf, with `--rival` | 404s cut to 1 s, for more collections; 5 s | 578,048 | 122,766 | 578; 694 | 15,876; 12,781 | 14 | 24 | 0 |
| 4d48cf2 | `hostile`; 10 s | 747,151 | 159,712 | 713; 695 | 14,753; 10,526 | 15 | 9 | 0 |

Each run had 150 s of load. The first had no lost answers, and no listings through the mount or S3. Not tried: five members, changes of
membership, clocks that jump, multipart uploads, import and `recover`.

## The checker can fail

Each of the ten planted bugs was caught, in a short run with a fault chosen for it.

| planted | caught as |
|---|---|
| `answer-before-swing`, `skip-recheck` | lost writes |
| `refuse-early` | refusals that no state explains |
| `skip-cycle-check`, `drop-delete-guard` | a change that the model refuses |
| `apply-retry-twice` | a change that the record cannot explain. Kills alone missed it, which is why answers are now lost on purpose. |
| `vote-from-old-disk` | a fork |
| `read-when-deposed` | stale reads |
| `missing-is-empty` | wrong reads |
| `ignore-pins` | damage, but by `fsck` alone, and with 404s cut to 0.5 s. Since then the new server reads pinned versions too. |

## Access

Nothing leaked, and nothing changed outside the token's path. Tried under TLS: bare sessions with nine false credentials, a second
credential, broken frames, no TLS, and a token revoked while open; 30,000 random requests on one; and 3,960 random calls over every gRPC
method, with no token and with a small one. Some 30 requests tried to leave a token's path through S3. The console came later: see the end.

## Findings

1. **A token with no quota on its entries can stop everybody's writes.** It clones a directory into itself 60 times, and tops that up until `/`
   holds 2^62 entries, the bound on every total. Any other create is then "over quota". Nothing is lost. Copies now stop short of that bound (`namespace.TestCopiesLeaveRoomForOtherFiles`), so only other copies are refused.
2. `member remove` can leave one member, and then no old or empty disk can be made good. [guarantees.md](../docs/design/guarantees.md) did not say so.

## Tests that their own authors changed

| change | verdict |
|---|---|
| `storetest`: 501 is a refusal | Sound. It is a final answer, and any success still fails the test. |
| `storetest`: deletes are repeated | Sound, since a failed PUT may land late. It now awaits every key, but would pass a delete that works only when repeated. |
| `TestNobodyMovesWhenAllServersAreBusy` (8dbdbf8) | Stricter. |
| `leaksNothing` waits an hour (d09c643) | Sound, since the graft's ticket lasts that long. Blunter: every caller waits, so it would not notice garbage that only an expiry frees. |
| `TestCompactedPackIsNotVisibleYet` stopped at `BeforeSweep` (30e4951) | **Weaker**, as it read later, which gave the pack time to show. 5c490ed put that right. |
| `history` tries likely orders first (9eb01c6, 39b5fad) | Sound. Hints only leave orders out, and the full search follows. A search that runs out still fails. |
| `race`: a stat first (ad0f70c); a listing after an unknown outcome (681817d); shorter rounds (f6da9bc) | Sound. No rule was loosened, though fewer writes stay of unknown outcome. |
| no process starts while a mount race has a file open | Sound. It only delays a restart. |
| `sim`: ten seconds a step (beec5c3) | Stricter: 13.5 s at most, where it was 60. |
| `sim`: one member removed at most (ef8b1e7) | Sound, but narrower than it need be: five members could lose two. See the second of the [findings](#findings). |
| `sim`: each leaked object must go; 250 schedules for 300 (320ed34) | Sound. Seeds 251 to 300 pass. |
| the test network maps context errors | Sound. gRPC's server does the same. |
| `torture attach` gives `fsck` 30 s (8fc7176) | Sound. 5 s was less than the store may hide a key, and `torture` itself keeps 5 s. |

## A second look: that wait, and the console

By another reviewer who wrote none of the code, at a0f945d.

**The wait (8fc7176) is as strict as it should be.** `hostile` hides a key for up to 10 s, so 5 s could fail a sound
tree. A pack that is lost is still missing after 30 s, and an `fsck` that runs out of time fails the run too. What now passes is a key that
is hidden for 5 to 30 s, which no promise forbids. This is from reading the code; no pack was removed under `attach`.

**The console leaked nothing, and changed nothing outside the token's path,** in about 1,000 requests to `coppice dev`. They came from a script, not a browser, and without TLS.

| tried | result |
|---|---|
| every page and form with no cookie or a false one; ten false tokens; a planted cookie | All refused. |
| a cookie after signing out; a session after its token is revoked; 40 sign-ins with one token | The first two are refused. The third pushes out only that token's own sessions. |
| 49 forged POSTs: no proof, another session's, another origin or port; other methods | All refused. |
| five hostile names as files, trash and parameters; a file of script; paths that might redirect | Escaped, or sent as an attachment. No redirect leaves the site. |
| a token for `/p/liver`, on 17 paths outside it (`..`, a symlink, `/p/liver2`), in old versions and the trash | No marked name or byte came back, and `diff` shows no change. |
| secrets in answers and logs; names in `/metrics` | None. |

Two limits were not written down, and now are, in [access.md](../docs/operate/access.md). A local proxy that rewrites `Host` opens `/debug/`, whose
command line holds the store's secret if that was given as an argument. And the cookie, which every port of the host gets, is enough to fetch a form's proof.
Harmless: `/static/..%2ftemplates%2fframe.html` serves a template's source, and a token with a line end in it gets 500 for 403.
All four have since been closed ([access.md](access.md), [console.md](console.md)).

The same harness was run again after the last fix, at e9dce62: 779,016 operations, 16 faults, no violation.

## A second check, with a new harness

After the work on speed and size, another reviewer listed the promises afresh and wrote a new harness, which a third reviewed and extended. Its clients use the SDK,
two mounts and S3. Part of its load goes to a directory of 430,000 names, to paced sessions and to the disk cache. Servers are killed, paused, cut off both ways and one way,
and brought back with old and empty disks, with and without TLS. It caught each planted bug that was tried on it.

In 17 runs on the way to the final code, with 20 million operations and 266 faults, **no data was lost and no read was wrong.** It did find an exit code that
told a lie, and a failover that failed under TLS; both are in [bugs.md](bugs.md). Two runs ended early because `fsck` does not wait out an election.
In one more, a paused server died without a word in its log. The shell that had started the run had ended, and doing that again killed a paused server again.
Not tried: five members, changes of membership, clocks that jump, power loss and `recover`.

| a test that its author changed | verdict of another reviewer |
|---|---|
| porcupine is shown the replay's order first (780d598); a third guess for writes of unknown outcome (5a118b0) | Sound. Both only narrow a search that the model still has to accept. |
| slower ticks in `servertest` (79c4940) | **Weaker**: it slowed the tests of failover too. With the real ticks back, they found a bug (98fb598). |
| `TestBadInput` asked twice (e371e20) | **Weaker**, and undone. |
| `bench` looked for the committer for a minute (a527bbe) | **Weaker**, since the kill could come after the load. Undone (f0644f3). |
| the race detector runs packages with bubbles on one thread (3b21424) | Acceptable. With locks taken out, it found the races in all five packages tried. |

After the last fix (c95e087) the harness was run once more, with partitions and TLS: 1,068,715 operations, 15 faults, no violation. Four runs just before that fix had none either.

## A third check: extents, locks and open files

A reviewer who wrote none of the code wrote a third harness. It runs `coppice dev` on the `hostile` store with 15 s of history and 60 s of trash,
five mounts, an S3 endpoint and over 100 SDK clients, some of whose connections are cut every second or two.

| promise | what the record must show |
|---|---|
| What is acknowledged is saved, once | A file written by one route reads back at once by another, and again after every server has been killed. |
| Moves and deletes lose nothing | Of crossing moves, or of a move and a delete, the tree shows the one that was acknowledged. |
| Whole versions | A directory whose files are all renamed in each transaction lists as one generation, by every route. |
| Names hold shared chunks | Files that are patched, cut, cloned and removed read back from each name, long after the history. |
| Locks exclude and fence | Each holder counts a file's lines and adds the next number, and the sequence is unbroken. sqlite keeps each row that it reported. |
| Appends; two halves | Each acknowledged record is there whole and once. Both halves stay. |
| Reads are never short or stale | Files are replaced under several readers of one mount, and under readers that keep them open past the history. |
| A job's output is not swallowed | Six kinds of redirection meet deletes, replacements and moves. All the output is in the tree or the trash, and no part passes for the whole. |

Committers were killed, paused, and cut off from their peers and from the store. Members came back on empty and old disks, and restarted cleanly with one member dead.
Mounts were killed, and paused past their leases. Without the jobs, 220 s at 1e63864 with 21 faults showed no violation. Nor did anything but the jobs in later runs.

**The jobs found three things,** on the marks of open files as they were before they reached the main branch. The first two were [mended afterwards](open-files.md#a-save-and-a-replacement-in-one-commit), and the third was narrowed (553a3b7).

1. **A save can silently give wrong bytes.** A `Writer` takes the path and version of its last save for its base. If another file is moved over that path
   later in the same commit, the base is that other file. A save that then replaces the file copies the wrong base: the other file, zeros, and the new tail.
   One job in about 600 met it, behind a stalled committer. At 0b081cc, with the SDK alone, 113 of 200 such races shared a version; all 113 were wrong, and no others.
2. **A file over 64 KiB stays unfinished after a good close,** if another was forced over it while it was open: 60 times of 60.
3. **An empty output passes for whole until it is marked,** if a child closes its copy in the first 0.7 s. That window is documented, so the harness now counts it apart.
   It also accepts the documented `ESTALE` from the close of a removed file, but still requires the whole output in the trash.

The harness caught `apply-retry-twice` (only once connections were cut), a client that ignores its fence, and a collector that ignores names.
A run with `vote-from-old-disk` ran out of time with no verdict. Not tried: five members, TLS, clocks that jump, `recover`, `mmap`, locks through the SDK, and a mount that is cut off but not paused.

## A fourth check, which is in the repository

[`internal/lab/promises`](../internal/lab/promises/README.md) holds real processes to [the list of promises](../docs/design/promises.md). Somebody who wrote none of the code wrote it.
c6eaebd is that *original*, with only what the move needed. Another *extended* it after the fixes that followed 9ef8606 (cb75db2), and a third judged the changes.
CI does not run it.

### Changes to its checks

| change | why | verdict |
|---|---|---|
| `isPart` excuses the exact bytes of the rival's file | The check was wrong. For a job that writes backwards, it took any other bytes of the output's size for a part. Once the rival's untouched file had that size, 2,364 bytes, and the output was whole. | Every true part is still caught, since none begins with the rival's name. But **slightly weaker**: an output of that size that wrongly had the rival's bytes would now pass. Put right by the next row. |
| `isStray` (562749b) | Unless the rival replaces the output, no other file may have the rival's bytes. | Stricter than the original, since it holds at every size. It fired 12 times when a rival that replaces was passed off as one that removes. |
| `jobs` no longer excuses a closed output that a plain `rm` or `--replace` took | These now send it to the trash. | Stricter. |
| A plain `rm` must be refused while the file is marked | It now heeds marks. | Stricter. |
| A job's reader asks for the mark before each read | A read now waits for the finish, and would tell of the mark late. | Stricter: more rivals come after a mark that was seen. |
| Of that reader's 40 reads, 22 are of a version and 10 of the newest by the SDK, where 32 were | A read of a version does not wait, so it sees what the wait would hide. | Sound. One rule judges both, and `cat` and S3 keep their shares. |
| A part that lies in the trash as a whole file is a violation | A restore would pass it for the whole. | Stricter. The trash was left out before. |
| Every door checks the trash, and commands and the SDK write to all | Their deletes and replacements now go there too. | Stricter. No door is left to mounts and S3 alone, but these race as before. |
| The second half of `backup` is a function | `backups` uses it too. | The same. |

Five loads are new, and two scenarios. The new loads draw from the same generator, so a seed does not give the choices that it gave in the original.

### Runs

Most shared their machine with other work, at a load average of up to 130.

| commit | harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|---|
| c5048e7 | original | 4101 | the 13 standard ones | 777,367 | 91 | **Failed**: P38 once in `stalls`, which was [a bug](bugs/a-busy-machine-left-a-closed-file-unfinished.md); P37 once in `collector`, which was the mistake in `isPart`. |
| c3f7126 | original | 4102 | the 8 mistakes | no load | | passed, with no hole |
| 1ded42a | original | 4102 | the 8 further ones | 1,039,172 | 61 | passed, with no hole |
| c5048e7 | extended | 4103 | `calm`, with the new loads alone | 17,161 | 0 | passed |
| c3f7126 | extended | 4103 | `clients` `stalls` `mixed` `backups` `mount-kills` | 512,780 | 49 | passed |
| not recorded; it had tracing added, to time the search of `/proc` | original | 4104 | `calm`, with `jobs` alone | 7,787 | 0 | passed |
| 9ef8606, as a control | extended | 4103 | `calm`, with `displace` `publish` `synced` `oddS3` | 8,251 | 0 | **Failed**, as it should: P23 92 times, P43 1,259, P47 12, P60 336. |
| f47d7a3 | extended | 4105 | `clients` `outage` `hidden` `five` `members` `tls` `servers` `collector` `recover` | 812,438 | 70 | passed |
| f47d7a3, with `RACE=1` | extended | 4106 | `mixed` `mount-kills` | 131,331 | 27 | passed |
| 2fe3f19 | original | 4107 | the 13 standard ones | 886,048 | 91 | passed |
| cb75db2 | its own, with `isStray` | 4201 | `calm`, with `jobs`, `doors` and the new loads | 35,877 | 0 | passed |
| 562749b, with `PLANTED=skip-cycle-check` | its own | 4201 | `calm`, with `races` | 5,050 | 0 | **Failed**, as it should: P12 78 times. |
| 562749b | its own | 4203 | `mount-kills`, with `jobs`, `doors` and the new loads | 33,724 | 15 | passed |

The fix of that bug was tried with 300 young processes, of which the last held the file, and bounds down to a microsecond. The search never took the close for the last.
A look at one process with 19,000 Unix sockets took 0.5 s. So several times as many would still leave a close in doubt, as [the manual](../docs/design/saves.md#which-close-is-the-last) says.

### Later runs

These are of the system as it was at 28ac616; the commits after it add only checks and tests. Somebody who wrote none of the code ran them, and added the load `nomads` and the scenario `split-appends`. No check was changed.

| commit | harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|---|
| 28ac616 | original | 7101 | the 13 standard ones | 957,898 | 91 | passed |
| 97de1d2 | extended | 7102 | `backups` `mount-kills` `rot` `short` `damage` `references` `mount-rights` | 359,470 | 41 | passed |
| 78eaac8 | original | 7103 | the 8 further ones and the 8 mistakes | 1,277,953 | 61 | passed, with no hole |
| 97de1d2 | extended | 7104 | `split-appends`; `calm`, with `nomads` | 21,274 | 8 | **Failed**: P45 4 times in `split-appends`, which is [a bug](bugs/a-save-came-between-the-parts-of-an-append.md). |
| 78eaac8 | extended | 7105 | the 13 standard ones | 1,239,606 | 91 | passed |
| 78eaac8, as a control | extended; `nomads` takes shared locks, and enters by name before each turn | 7106 | `calm`, with `nomads` | 6,385 | 0 | **Failed**, as it should: P32 91 times, P49 56. |

### The promises that had no check

Somebody who wrote none of the code added nine scenarios for those. *Before* is 8075fff, and *after* is that with [the one fix](bugs/a-full-spool-lost-a-failed-save.md) that they led to, which the same person wrote.
The scenarios were put right between the runs, as the last column says.

| system | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|
| before | 7501 | `full-disks` `full-spool` `expiry` | 46,601 | 20 | **Failed**: P42 once in `full-spool`, which was that bug. Two more files were lost there, which the check then excused, and now does not. P42 once in `expiry` was the check's mistake: all bytes had been saved, and the close said that it could not finish the file. |
| before | 7502 | `repair` `discard` | | 1 | No verdict: both asked for `status` before the servers listened. |
| after | 7503 | `full-spool` `repair` `discard` | not recorded | | The first two passed. `discard` was stopped: it kept a marked file in the directory, so the command was rightly refused. It now checks that refusal. |
| after | 7504 | `habits` `formats` `new-keys` `discard` | 128,977 | 27 | Three passed. `discard` **failed**, by the check's mistake: a file that is open but not marked counts as removed with its directory, and its close says so. Its whole output must now be in the trash. |
| after | 7505 | `full-spool` `discard` `greed` | 80,238 | 13 | Two passed. `greed` gave the servers a flag that they refused. |
| after | 7506 | `repair` `expiry` `greed` `discard` | 63,468 | 12 | Three passed. `discard`, whose tail now changes the damaged block, **failed**: the command then takes 3 s, and is refused if the directory changes meanwhile, as its help says. The writer now stops after 6 s. |
| after | 7507 | `full-spool` `discard` `habits` | 88,426 | 22 | passed |

In the three runs of `full-spool` after the fix, 14 files were kept late, and `resave` made each whole. Beside the greedy token the others' slowest call took 0.8 s.
Only `full-spool` has been seen to fail for a true bug. Still not checked: a signal in a wait for a lock, that `status` shows a failed save, that a backup leaves damage out,
a commit of an unknown format, greed at `coppice-s3` or with the default limits, a full disk that is not a tmpfs, and a cut of a machine's power.

### After those fixes

Somebody who wrote none of the code ran these, on 492d0f0. No check was changed. The further scenarios and the race detector were not run, since the second run failed.

| harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|
| original | 7701 | the 13 standard ones | 909,031 | 91 | passed |
| extended | 7702 | the 13 standard ones | 1,188,930 | 91 | **Failed**: P38 twice and P40 3 times in `five`, which is [a bug](bugs/two-cut-off-servers-pass-a-client-back-and-forth.md). P1 once in `collector`, which is [another](bugs/a-very-short-history-fails-a-close.md): a read failed as expired. |
| a scenario that was not kept | 7705 | those two faults of `five`, and 100 idle clients | 100 | 2 | 14 could not write for 10 s; none, once a client tried last the server that it had left. A first pair of runs had no verdict: the clients wrote in turn, and time ran out. |
| a scenario that was not kept | 7706 | a chunk of the largest size is backed up, restored and read | | 0 | passed; one byte more is refused |

### After the last fixes

Somebody else who wrote none of the code ran these, once each, on 496beec. No check was changed. The race detector and the other further scenarios were not run.

| harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|
| extended | 7702 | `five` `mount-kills` `backups` `split-appends` `full-spool` `discard` `repair` `expiry`, two at a time | 475,181 | 59 | passed. `five` met the same ten faults as when it failed. |
| original | 7801 | the 13 standard ones | 855,444 | 91 | passed |

Staged servers tried the fix for two cut-off servers in 15 arrangements, 20 times each, with up to six bad servers of seven. Without it some client was held in all but one; with it, in three.
Those three are [a bug that it leaves](bugs/three-cut-off-servers-keep-a-client-from-a-spared-one.md).

### Every scenario, and four more

All are of the system as it was at 2814bee. An author of the code made the first run. Somebody who wrote none of it made the others, once each and four scenarios at a time, at a load average of up to about 80,
and added `signals`, `failed-saves`, `damaged-backup` and `imports`. No existing check was changed.

| harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|
| original, with `RACE=1` | 7901 | the 13 standard ones | not kept | not kept | passed |
| original | 8101 | the 13 standard ones | 875,082 | 91 | passed |
| extended | 8103 | the four new ones | 34,062 | 24 | **Failed**: P34 4 times in `signals`, which is [a bug](bugs/a-signal-does-not-end-a-wait-begun-in-an-outage.md). |
| extended | 8102 | the 33 others that are not standard | 1,586,392 | 160 | **Failed**, with no hole: P47 once each in `zombies` and `one-link`, which is [a bug](bugs/a-replaced-file-stays-unfinished-in-the-trash.md). P42 twice for one file in `full-spool`, which is [another](bugs/resave-takes-the-mounts-empty-file-for-anothers.md). |
| extended | 8102 | the 13 standard ones, and `damaged-backup`, which now waits only 10 s for a file that is known to be lost | 896,841 | 94 | **Failed**: P47 once each in `calm` and `stalls`, in the same way. |

As controls, the new scenarios ran twice with seed 8104, against a copy with four deliberate bugs each time. Each run was stopped once they had shown.

| deliberate bug | caught as |
|---|---|
| A signal takes 8 s to end a wait; an ended wait stays in the queue | P34, by one check each |
| A mount reports a failed save only once; nobody reports that it has been saved | P42; P74 |
| A backup does not count damage; it copies a flawed pack under its own key | P68; P68 twice, for the copy and for the next backup's restore |
| An import that is cut off exits 7; one that goes on skips some keys | P4; P1 |

Not seen to fail: the new scenarios' checks for two holders, for what `status` shows another token, for wrong bytes in a restore, and for an import's totals and earlier writes.
Still not checked: a fatal signal in a wait for a lock, the bytes of files that were imported under faults, a commit of an unknown format, greed at `coppice-s3` or with the default limits,
a full disk that is not a tmpfs, and a cut of a machine's power.

### After spares

Somebody who wrote none of the code ran all 50 scenarios on 1952e8b, once each, six at a time and for a while twelve, at a load average of 30 to 75. No check was changed. The race detector was not used.

| harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|
| extended | 8202 | the 37 that are not standard | 1,728,947 | 184 | No promise was reported broken. **A hole** in `thin-link`, which is [a bug](bugs/a-thin-link-is-not-always-seen-to-be-thin.md). A hole leaves no directory. |
| extended | 8202 | the 13 standard ones | 1,199,956 | 91 | passed |

Two scenarios passed with less of a fault than they mean to have.

- **`imports` no longer cuts an import off.** The command now first waits 30 s for `--settle`, and the fault comes after 10 s. No import exited 8, and the killed ones had written nothing. It has since been given `--settle 0`.
- **`damage` spoils no live pack of the catalog, and no commit.** It lists the keys once, and its restarts replace that pack. `fsck` exited 0 for all four such flips. So it tries no spare.

These runs looked into the three. Their changes to the harness and the system were not kept.

| what | seed | result |
|---|---|---|
| `imports`, with `--settle 0` | 8202 | passed: 13,115 operations and 11 faults. Four imports exited 8 and two were killed, each part of the way. |
| A bit is flipped in each half of each copy of the catalog's packs | 8203 | `fsck` finds it in the first half of a live pack, and never in the second, which was [a bug](bugs/fsck-does-not-read-a-catalog-packs-second-half.md). |
| `thin-link`, counting the spares | 8211 to 8216 | **All six under 70%** of the link's rate: 58 to 66%. |
| the same at that time, on 2814bee | 8211 to 8216 | 94 to 98% |
| the same, tracing the link's score | 8217 | 73% |
| the same, with the link always taken for thin | 8218, 8219 | 89% twice |

Earlier, a reviewer ran `one-link` with seed 7732, on a branch without the fix for [a replaced file that stays unfinished in the trash](bugs/a-replaced-file-stays-unfinished-in-the-trash.md).
It broke P47 once, with that bug's message. Its evidence was not kept.

### Five more scenarios

Three earlier runs on 8e56e70 come first. Somebody who wrote none of the code made the others, once each and four scenarios at a time, at a load average of up to about 160,
and added `replaced-appenders`, `moved-writers`, `spares`, `silent-store` and `flock-changes`. No existing check was changed.

| commit | harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|---|
| 8e56e70 | original | 8301 | the 13 standard ones | not recorded | | passed |
| 8e56e70 | extended | 8302 | `calm` `one-link` `collector` `sleeper` `mount-kills` `full-spool` `signals` `split-appends` `imports` `repair` | not recorded | | passed |
| 8e56e70 | extended | 8303 | `thin-link` | not recorded | | passed |
| 8e56e70 | original, with `RACE=1` | 10001 | the 13 standard ones | 556,136 | 91 | passed |
| 8e56e70 | extended | 10002 | the 37 that were not standard | 1,590,682 | 188 | passed, with no hole |
| 8e56e70, as a control | extended | 10003 | the five new ones | 37,687 | 256 | `spares` passed. The other four **failed**, as they should. |
| 0f0f117 | extended | 10003 | the five new ones | 36,803 | 256 | Three passed. `replaced-appenders` and `silent-store` **failed**. |
| b8841c5 | extended | 10003 | those but `silent-store` | | | No violation, but no verdict: a limit of 130 s from outside ended the run in the last step of `spares`. `flock-changes` had been audited. |
| b8841c5 | extended | 10003 | `replaced-appenders` `moved-writers` | | 240 | passed, now that the first one's fix is in |

| scenario | at 8e56e70 | at 0f0f117 |
|---|---|---|
| `replaced-appenders` | P37 and P40 in 84 cases of 144, which is [a bug](bugs/a-replaced-files-last-appends-pass-for-the-whole.md). It also shows if all was saved when the file was replaced, and the program writes again. | The same. |
| `moved-writers` | P45 in 48 cases of 96, which is [a bug](bugs/a-moved-file-is-two-files-on-its-writers-mount.md). It also shows if a directory above was moved. | passed |
| `flock-changes` | P34 in all 24 cases, which is [a bug](bugs/a-signal-does-not-end-a-wait-begun-in-an-outage.md). | passed |
| `silent-store` | P8 4 times, which is [a bug](bugs/a-silent-store-held-a-close-past-its-timeout.md). | P8 once: a `write` to a file of 20 MiB outlasted the scenario's bound of a minute. |
| `spares` | passed. With both copies gone no server started, so the objects that it harms are live. | passed |

That bound was chosen before the fix, whose document allows a call two waits of a little over half a minute each. One more run of `silent-store` on 0f0f117, with a bound of 150 s that was not kept, measured them.
The `write` failed after 74 s, the `close` that followed it after 72 s, and the other slow calls after 37 s. `resave` made every file whole.

Not seen to fail: `spares`, and the checks of `flock-changes` for two holders and for a lock that is left behind.

### On the last code but two

An author made the first run. Somebody who wrote none of the code made the others, once each and nine scenarios at a time, beside CI, torture and the simulation, at a load average of 100 to 400. No check was changed.

| commit | harness | seed | scenarios | operations | faults | result |
|---|---|---|---|---|---|---|
| 5eb024e | extended | 10401 | all 55 | 2,673,376 | 535 | passed, `silent-store` too, with its bound unchanged |
| 7ba0c45 | extended | 10411 | all 55 | 2,091,064 | 535 | **Failed**: P38 once, in `crowd` |
| 7ba0c45 | original, with `RACE=1` | 10412 | the 13 standard ones | 539,049 | 91 | **Failed**: P25 5 times and P38 twice. No data race. |
| 7ba0c45 | original | 10413 | the 13 standard ones | 661,929 | 91 | passed |
| 7ba0c45 | original | 10414 | the 13 standard ones | 736,265 | 91 | **Failed**: P25 10 times |

There was no hole, and no byte was lost. All 18 violations came within two spells of 8 s, in which [closes were in doubt on the whole machine](bugs/one-process-put-every-close-in-doubt.md).
The second spell was caused by an attempt to repeat the first. That bug has since been mended in part. The one other later fix is to [a collection's renewals in a full bucket](bugs/a-long-collection-fills-the-reserve.md).

Other runs of that time:

| commit | what | result |
|---|---|---|
| 8e56e70 | `torture --duration 30m --seed 10301`, with no S3 endpoint | 3,237,297 operations, 815 faults, no violation |
| 5eb024e | 10,000 harsh schedules from 10500001 | **One failed**: [an append was applied twice](bugs/forgotten-write-was-applied-by-the-next-committer.md). |
| 3675190 | `torture --seed 10302` | Stopped after 7 minutes, with no verdict, since that commit's fix had been replaced. |
| 7ba0c45 | `torture --duration 30m --seed 10303` | 3,148,367 operations, 821 faults, no violation |
| 7ba0c45 | 10,000 harsh schedules from 10600001 | passed |

## After the mount was written again

The outside check was run on the new mount, two copies of metadata and collection by counts, by a reviewer who wrote none of them. The machine was busy, with a load of 25 to 190.
These are all the runs, in order. The five main promises held in each.

| seed | scenarios | code | result |
|---|---|---|---|
| 1 | `short` `servers` `calm` | as found | `short` passed. The others broke P6 26 times, P25 34, P38 13 and P47 34, once with mixed bytes. |
| 1 | 26 further ones with few loads | as found | 22 passed. `discard` broke P43 4 times, by restoring an item just after its close. `silent-store`, `failed-saves` and `split-appends` failed on what has changed on purpose. |
| 1 | `servers` `calm`, loads `publish` and `jobs` | the trash asks; first fix of rivals | 40 violations, with mixes again. |
| 1 | the same | a truncation is no edit | P47 14 times: a loser was in the trash only as unfinished. |
| 1 | `short` `servers` `calm` | half of the next fix | Stopped by hand soon after its start, since that fix was seen to be incomplete. |
| 1 | `short` `servers` `calm` | rivals come to rest | All passed. |
| 6101 | the 14 standard ones | with the new checks | 11 passed, in 1.3 million operations in all. P38 was broken twice in `five`, and once each in `stalls` and `recover`. |
| 6101 | `five` `stalls` `recover` | overdue finishes; a close revives its writer | `five` passed. **`stalls` and `recover` broke P38 once each, as before.** |
| 1 | `handovers` `downtime` `calm` | the binary of 0fba283 | `handovers` broke P77 62 times, as it should. The others could not start: the check's SDK got no hello from those servers. |
| 1 | `downtime` `silent-store` `split-appends` | the last | All passed. |
| 8201 | `servers` `clients` `mount-kills` `full-spool` `failed-saves` `discard` | e6fa06e6, on a quiet machine, and not by the reviewer | Four passed. **`servers` broke P38 twice**, on the mount with a timeout of 3 s, in outages of 7 and 9 s. `discard` was stopped after 330 s, with no violation so far. |

The bugs are [mixed rewrites](bugs/two-rewrites-of-a-new-file-were-mixed.md), [a restore that brought the part](bugs/a-restore-just-after-a-close-brought-the-part.md),
[a publisher's `ESTALE`](bugs/a-publisher-was-told-estale.md) and [a file that stayed unfinished](bugs/a-closed-file-stayed-unfinished-after-an-outage.md).

**Left broken then, and [mended since](bugs/a-closed-file-stayed-unfinished-after-an-outage.md): P38 on a mount with `--timeout`, if the close meets a longer outage.** The file has all its bytes, and is called unfinished until the mount sends its kept finish, 0.7 s and 14 s after the outage with seed 6101.
The times suggest that in `stalls` the server's 10 s for an answer ran out during the outage, and that in `recover` the mount was not asked. That deadline should not run while nobody can commit.

**Changes to the check.** The longest append is 1,020 KiB. `resave` is repeated while the mount itself is sending that save. `failed-saves` holds a lock, so that its save waits for a person, and also demands that one without a lock does not.
A job's output, with all its bytes, may be unfinished if its mount is out of reach while it is read. P39 is now demanded from the open on.
All runs but the last excused more, which a second reviewer found: any harm to the mount after the job's end, and an unfinished file whose kept save the mount had made by itself.

**Not done.** Only one new seed was run whole, and it did not pass. The checks of P76, P79 and P80 have not been seen to fail. `discard` has not run to its end again.
`backups` and the other further scenarios under full load were not run.

## After leased subtrees, take-overs, tasks and the rule `replicated`

A model that wrote none of the code ran the check, and added the flag `-ack`, five loads (`quiet` `tasks` `python` `names` `heirs`) and seven scenarios. No bound was changed.
Under `replicated` alone, `recover` is given two old disks, `recover-lag` waits for the bucket, and the disks of `full-disks` are 8 MiB larger before they are filled.
`rot` had gone on spoiling a file that servers no longer use. It now fails if it finds none of their packs.

These are all the runs, in order. The machine was shared, at a load of 60 to 280. For about six minutes it was out of memory, at a load of up to 1,337, which is *the stall* below.

| commit | seed | scenarios | result |
|---|---|---|---|
| 1981b776, check unchanged | 12001 | the standard ones | `clients` `outage` `hidden` `stalls` `members` passed. **`five` broke P8: two servers panicked.** The run was then stopped, so eight have no verdict. |
| about 1981b776, check extended | 12002 | `calm` with the new loads; again with `quiet` alone | Both passed. |
| the same | 12003 | `lost-disks` `take-overs` `tasks` `leased` `scratch` | The first passed. **`take-overs` broke P92, and P8 by the same panic. `tasks` broke P6.** `leased` (5 times) and `scratch` (120) failed on mistakes of the new checks. |
| f51fd060 | 12004, `replicated` | `servers` `recover` `kernel-names` `rot` `follow` | Three passed. In the stall, **`fsck` in `rot` and `gc` in `follow` failed** on a keepalive's timeout. |
| f51fd060 | 12006 | `scratch` | passed |
| f51fd060, as controls | 12005 | `calm` with `skip-subtrees`, and with `skip-kernel-wait`; `lost-disks` with `carry-for-ever` | Each failed, as it should: P44 197 and 35 times, and P95 with 5 s of writes lost. |
| 0ffe646c | 12101 | all | It began with the stall, and was stopped to free the machine. `short` `scratch` `full-disks` had passed. **`clients` broke P6 once, and `full-spool` did not start.** |
| e4698094 | 12101 | `clients` `outage` `hidden` `stalls` `five` `members` `tls` `servers` `collector` `mixed` `recover` `backup` `calm` `handovers` `follow` `take-overs` `kernel-names` `tasks` `mount-kills` `rot` `short` `full-spool` `expiry` `habits` `signals` `flock-changes` `failed-saves` `wrong-bucket` `thin-link` `recover-alive` `repair` `formats` `references` `mount-rights` `split-appends` `replaced-appenders` `moved-writers` `spares` | These 38 passed, with 1,325,364 operations and 497 faults. A first start of `follow` failed, since two processes of the check had chosen one address. |
| e4698094 | 12101 | `damaged-backup` | **It broke P68 once.** |
| e4698094 | 12102, `replicated` | `outage` `five` `members` `collector` `mixed` `disks` | The first 5 passed, with 304,013 operations and 43 faults. **`disks` broke P6 once.** |

Time ran out on e4698094. Not begun: `backups` `leased` `lost-disks` `scratch` `disks` `full-disks` `greed` `silent-store` `downtime` `imports` `new-keys` `clocks` `pile` `crowd` `flapping` `one-link` `zombies` `slow-store` `full-bucket` `recover-lag` `wrong-year` `damage` `discard` `deep` `sleeper`.

| finding | cause | mended in |
|---|---|---|
| A new committer panics, and so can the next. | For an inherited lease on a subtree, a write that was applied beside others looked up a directory above its scope. | f235f7d0 |
| With no fault, a take-over holds every call for 30 s, and is then refused. | It had interrupted a wait for a lock just as that was granted. | 0ffe646c |
| `coppice run --timeout` exits 1 in an outage, and blames the spool. | Mounting the overlay met the outage. | 274e0c19 |

**The two failures on 0ffe646c.** In `clients` a read failed after 0.4 ms, as past its deadline of 3 s. That had been set just before the call's time was taken, so the check itself had stood still between the two.
In `full-spool`, `init` said that it was interrupted, 1.5 s into a timeout of two minutes. Its code allows that only after `SIGINT` or `SIGTERM`. Other work was being stopped just then, but the sender is not known.

**The two failures on e4698094** look like mistakes of the check. Neither check was changed, and neither scenario was run again.
In `disks`, before any fault, `tee` got `ENOENT` for its output while the directory was being moved. `jobs` starts a rival without waiting for `tee` to open its file. The record lacks the time of that open.
In `damaged-backup` a pack was spoiled, and the backup said so, but every file still read. The check then restores without `--accept-loss`, which is refused, as documented. Why every file read was not found out.

**Mistakes in the new checks.** `scratch` looked in the trash for the file alone, though an old directory goes as one item. `quiet` did not allow `ESTALE` from a directory that is removed between a listing's open and its read,
which the mount's guide states. It now allows that only while such a removal is under way. Two of its five failures were read before the evidence was deleted.

**Not explained.** In the first `calm`, six of eight changes to leased directories took 5 to 13 s with no fault, on five cores that three scenarios shared. In the second, at a higher load of the machine but without the other new loads, all took under 2 s.
One took 18 s in `follow` on e4698094, but another cluster's writes were as slow in the same seconds.

**Not seen to fail:** `python`, `names`, `heirs`, the bound of `scratch`, the restore in `follow`, and the check of `tasks` that every version is whole.

## The scenarios that were left, on e6fad46e

Seed 12201 ran 18 of them with the check unchanged, on a machine that had room. Fourteen passed: `leased`, `disks`, `greed`, `damage`, `backups`,
`full-bucket`, `downtime`, `silent-store`, `slow-store`, `zombies`, `one-link`, `clocks`, `sleeper` and `imports`. **Four failed.** None was run again,
and the readings below have had no independent review.

| scenario | broken | reading |
|---|---|---|
| `pile`, `deep` | P75, and in `pile` P22 | The check stops a process that passes 6 GiB, here in the middle of `fsck`. A server used to keep to 3.5 GiB, and now gives itself 12 on such a machine, even with `--cache=16`. Either it takes less, or the check must give it a limit and hold it to that. |
| `flapping` | P1 | The load `tasks` lists one version, and then reads the files of the newest. A killed task's commit seems to have landed in between. |
| `crowd` | P6 | A task was killed while it was removing its work. `--publish` of what was left, one empty directory, exited 3. |

`new-keys`, `recover-lag`, `wrong-year` and `discard` have still not run. Beside these ran the simulation, with `-schedules 5000 -seed 3300001`, ordinary and harsh. It passed.

## Every scenario, on three new seeds

A model that wrote none of the product ran all 66 scenarios, two of them new, on a shared machine at a load of 15 to 160. It then mended one bug itself, the data race below.
The code changed meanwhile, so each row has its commit. These are all the runs.

| commit | seed | scenarios | result |
|---|---|---|---|
| b0452a31 | 13001 | `new-keys` `recover-lag` `wrong-year` `discard` | All passed. |
| be8dffd4 | 13001 | 54 others | 51 passed. **`outage` broke P25, `tasks` P6, and `kernel-names` P1,** by mistakes of the check. |
| be8dffd4 | 12101 | `damaged-backup`, to find its cause | **It broke P68 ten times,** by a mistake of the check. |
| 692e754b | 12101 | the same, corrected | passed |
| 692e754b | 13001 | `pile` `deep` `crowd`, after the mends of memory and of a task's removal | All passed. |
| bc8ef835 | 13001 | `flapping` `disks` `damaged-backup` | All passed. |
| 3f228b19 | 13001 | `no-timeout` `waits` | **`waits` failed three times, on a bug.** |
| 3a1be8c6 | 13002, race detector | 36 with few loads or none | All passed. |
| b54fcb98 | 13002, race detector | `waits`, and 18 with all loads | 18 passed. **`collector` broke P6,** by a mistake of the check. |
| 8c9f64ee | 13002, race detector | `backups` `follow` `disks` `new-keys` `flapping` `slow-store` | All passed. |
| f5c87f1c | 13002, race detector | `one-link` `zombies` `pile` `deep` | Two passed. **`pile` broke P75, and so P22.** `deep` had two holes: `fsck` and `backup` outlasted their 150 s. |
| 06f64092 | 13002, race detector | `crowd` | **It broke P8 by a data race, and P75 and so P22.** |
| 06f64092 | 13002, race detector | `pile`, with its heap traced | **It failed as before.** |
| 1fc96e3e | 13004, `replicated` | `follow` `backups` `disks` `repair` `damaged-backup` `full-disks` `recover-lag` | All passed. |
| 415f423f | 13003 | all 66 | 64 passed. **`clients` broke P25, and `zombies` P8.** |
| 4c6a2c13 | 13003, `replicated` | the 14 standard ones | 13 passed. **`hidden` broke P40.** |
| 772eb9af | 13005 | the 14 standard ones, after a late fix of the product | All passed. |

**So none of the three seeds passed whole. The last three failures are open.** They came too late to be mended, none was run again, and the readings are not proven.

| scenario | what happened | reading |
|---|---|---|
| `hidden`, P40 | Another mount renamed a file over a job's output, of which a fifth had been saved. Writes then stopped for 49 s, with a history of 20 s. The job's last two items in the trash had the right length, but not the right bytes. Both were marked unfinished, and the mount logged no failed save. | The version on which the unsaved bytes rest may have expired before it was pinned, so that the items lack that first fifth. An item of just that length was in the trash too. The committer does go on with a save whose start has expired (`commit/save.go`), where it could refuse it. |
| `clients`, P25 | A job's directory was removed, and its mount was cut off, and lost a lock. One close saved the whole output to the trash, and a later save was refused. `trash restore` then put an unfinished file of the right length in place. The whole output was in another item. | Nothing was lost. Why the restore did not choose the whole item was not found. |
| `zombies`, P8 | A call of the SDK's `CreateToken`, with no timeout, was still trying again 3 minutes after the last fault, with the cluster well. All three members had been replaced, and the load revokes that client's token at just that time. | The client may have known only removed members, and have been unable to learn of the others with a revoked token. |

**Bugs in the product.**

- [A save that had no answer was not sent again while its file stayed open](bugs/an-open-file-was-not-sent-again.md). Every mount of the check had been given `--timeout`,
  so the default had never run in it. `waits` and `no-timeout` now do that, and the first found this at once.
- A mount's timer used the handle of a file that had just ended, while another goroutine closed it. Its test shows the race in two runs of five without the mend.
- `coppice run --publish` called a directory removed that had only been moved, longer ago than the history.

**The cold readings were not cold.** Since servers keep packs on their disks, a restart no longer sent them to the bucket. So each audit, and `damage`, `repair`, `discard` and `spares`,
had become weaker with no change to their code. `damaged-backup` gave that away: it learns what is lost by reading, and servers read 10 of a lost block's 64 files from their own disks.
The check now deletes those packs first. The runs on b0452a31 and be8dffd4 are from before that.

**Other mistakes of the check.** No bound was changed. Another model reviewed the corrections of the first four, and of the cold readings, and had two of them narrowed.

| mistake | evidence | now |
|---|---|---|
| `tasks` listed one version, and read the newest. | It came again in `kernel-names`, 34 ms after a kill. The three files that did not read back were just those that the task changes. | A task in doubt is judged at a pin. |
| A rival could move the directory before `tee` had opened its output. | With `tee` delayed by a second, 20 jobs got that `ENOENT`. The first case's own times were never recorded. | It is excused only if the move was sent before that open returned. |
| One `rm -rf` counted as one removal, though an outage of 70 s had cut it in two. | The help of 0fba283 has the rule of a minute. | The restore must tell of the older removal, and a second must bring it back. With the pause forced, 13 of 13 did. |
| `--publish` had to succeed, even for a task that a rival had beaten. | The record has the rival, and the refusal names its file. | It must be refused, and nothing published. |
| `--publish` had to follow a move that had left a history of 2 s. | The guide leaves that to `--force`. | `--force` with the new place must give the whole task. With the delay forced, 22 of 22 did. |

The forced cases were two further runs with a changed load, of `calm` with `jobs` and of `collector` with `tasks`. Both passed.

**Left failing: P75 under the race detector.** The check stops a process at 6 GiB of resident memory, and that counts the detector's shadow memory, which Go's limit does not see.
In the traced `pile` the server was stopped during `fsck`, at 6.8 GiB. Its last collection had found a heap of 2.2 GB, of which 280 MB was live, under a bound of 3.5 GiB.
`crowd` was stopped in `fsck` too, but was not traced. The check was left as it is. Without the detector, `fsck` and `backup` in `deep` took 60 and 80 s.

**Against the promises of 0fba283.** P34, P38 and P68 had been weakened, and have their old strength again. Two departures are left, both limits of Linux and both in the known issues:
every close of a removed file gives `ESTALE` (P40), and a directory's times can be a second old under `--allow-other` (P44). Of the check's bounds only that of `thin-link` is looser, by the second copy of each commit.

## The first whole pass

At 6c7c9f14, `run -seed 90109 -only . -jobs 3` passed all 69 scenarios under the rule `stored`. That took 65 minutes on a busy machine.

## Every scenario under the rule `replicated`

At b04e1c39, `run -seed 90211 -ack replicated -only . -jobs 2` passed 67 of 69 scenarios, in 100 minutes on a busy machine. Both failures were mistakes of the check, which had never run these two under that rule.

| scenario | what happened | correction |
|---|---|---|
| `failed-saves` | It wanted a small `close` to fail while the store was out. Under this rule that needs no store. | It writes 128 KiB more. A first correction killed the servers instead, and an independent review found that weaker. |
| `formats` | It panicked while it planted a format in the register's file, which then also holds commits. | It changes only the two slots. |

Each passed with the same seed after its correction.

At 56571ef2, before only one more change of a condition for kept saves, the 15 standard scenarios passed with seed 90313 under the rule `stored`. The other 54 have not run on that code.

## Five checks that had never failed

Each of these bugs was put into a copy of b04e1c39, one at a time, and is not in the repository. Each was caught in its only run, with seed 7001, and no run broke another promise.

| bug | scenario; loads | broken |
|---|---|---|
| `rewrittenOwnership` gives the mode 0644. | `calm`; `identities` | P80, 92 times |
| `newIdentity` gives a rewritten file a new id. | `calm`; `identities` | P76, 151 times |
| `rights.step` lets any token make a directory. | `calm`; `hostile` | P61, 22 times |
| `Downtime.EndMs` adds no downtime to a lease. | `downtime` | P79, in both outages |
| A mount notes a file's finish at every save, so that its successor finishes what it had not. | `mount-kills`; `jobs` | P37, 22 times |
| A restore skips one chunk in 16. | `backups`; `writers`, `bulk` | P68, by the `fsck` of the restored tree |

Not seen to fail: the checks of `identities` for two files with one number, of `hostile` for P6, and of `backups` that collection resumes.

Six more were tried in the same way, and caught.

| bug | scenario; loads | broken |
|---|---|---|
| A path outside a directory's name passes for absent. | `calm`; `names` | P90, 110 times |
| A token may give any right. | `calm`; `heirs` | P93, 23 times |
| A Python `with` block that raises saves its file. | `calm`; `python` | P9, 11 times |
| A rule of expiry takes files at half its term. | `scratch` | P91: 22 files expired early, and 14 were not found in the trash |
| A server reads only the first copy of a pack. | `spares` | P8: no server starts |
| A restore skips one chunk in 16. | `follow`; `writers`, `bulk` | P68, by the `fsck` of the restored tree |

Those 14 look like a mistake of the check, by reading. If a file has expired before its `chmod`, `scratch` looks for an item that is newer than the version which refused that. The check was not changed.
