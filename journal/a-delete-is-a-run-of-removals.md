# A delete is a run of removals

## The problem

An independent test of 2802e2b1 found ten ways in which a delete that goes file by file took an arrival. Behind a load balancer, `aws` and `rclone` lost the file in 23 races of 90.

[The second guard](a-guard-that-fails-closed.md) kept the record that a delete had begun in a *listing*, found by path, and any listing switched off the rule of the last minute.
So an eviction, a rename, a second listing or a second endpoint left no guard at all. Missing evidence counted as safety.

## The rule

A delete is a run of removals with no pause of a minute. It takes nothing that has come from another directory since it began, unless the remover has read or moved that, or names its version.
A listing excuses only what came before. The run has a table of its own, by thread, and by job and directory id.

| option | verdict |
|---|---|
| Mend each of the ten | Each was one more exception to a rule that failed open. |
| Let the committer decide alone | It sees neither listings nor reads, so it would refuse every consumer. |
| Make the removal wait | The same file goes a minute later, and the directory is locked meanwhile. |
| Put the file back where it came from | That undoes an acknowledged move, and needs its former path. |
| **A run that only a pause ends, with one exception for queues** | Chosen. |

A first trial of that had a hundred lines fewer than the second guard, and made the ten checks right. A reading of it found these, which the repository's stories did not:

| the trial | now |
|---|---|
| Any move made a directory a queue, so a run that rsync had written was one. | Only a move from another directory does. `Entry.entered` tells. |
| `rm -rf 41 42` took what was moved into a 42 that somebody had just made. | Only a directory that the remover's own job has made is spared. That keeps a master's new tasks working. |
| A directory that was swapped in was guarded only if its files had the old ones' names. | The directory's own name counts. |
| A live run could be evicted. | It is merged into one of 256 records, with which each unknown run of its job goes on. |
| Go's `RemoveAll`, which lists in batches, passed for a consumer. | A queue must be listed to its end. |
| Any listed empty directory could go. | It must have been listed before the remover's own listing. |

## Every endpoint sees the run

| where to keep it | verdict |
|---|---|
| In each endpoint, as before | An arrival that is the first delete at a second endpoint is taken. |
| Find it in the trash, whose items have a token, an address and a time | Not built. No new row, but a scan of everybody's removals for each delete of a moved file. |
| In the committer's memory | Not built. A failover ends every run. |
| The committer applies the whole rule | Not built. It cannot ask what an old version had at a path, and the rule would have two homes. |
| **A row among the settings, which the committer only merges, and an endpoint reads** | Chosen. A release passes over settings that it does not know, so the format stays. |

The row has the run's start, its queue, its refusals and the last 64 arrivals that the client has read. Without the refusals, rclone's second pass took the file at another endpoint.
Without the reads, a consumer's GET at one endpoint did not let it delete at the next. A server cannot tell a minute's pause from an outage that no commit has recorded yet, so in that case the endpoint makes a commit and asks again.

**Cost.** Once a second, for each client and endpoint, a delete or a copy carries a note, and is applied by itself in the committer. A delete of a key that has ever been moved makes one more read.
So does a GET of one, at most once a second unless the move is newer. A refusal, and a read of an arrival during the client's own delete, each make one more commit.

`.ci/deletes/balanced` races a move against aws 1.45, rclone 1.60 and s3fs, behind nginx's round robin over three endpoints. In two races of three, an endpoint or the committer is killed just before the move.

| | races | files lost |
|---|---|---|
| 2802e2b1 | 72 | 8, by rclone and s3fs |
| now | 228 | 0 |

## Plain jobs

`.ci/deletes/plain-jobs` runs these, with the moves made on another mount. The last column is a trial (34a43b99) that also refuses the two cases which stay: every unread arrival of the last minute, listed or not, and every queue's.

| program | 2802e2b1 | now | the trial |
|---|---|---|---|
| Snakemake 7.21 on one mount; cwltool on one mount | works | works | works |
| Snakemake's master on another mount, with `shadow` and `temp` files | refused | works | works |
| the same with `temp` directories | works | works | refused |
| `rsync --delete` and `rclone sync`, each after an arrival, three times running | works | works | refused |
| `git clean` after an arrival | works | works | refused |
| a consumer that reads or renames its jobs; `rsync --remove-source-files`; `rclone move` | works | works | works |
| a job that cleans up in a run that was swapped before it began | works | works | works |
| a consumer of one queue that drops jobs unread | works | works | refused |
| a master that makes each task's directory, and clears it unread | works | works | refused |
| **a master that clears, unread, directories that its workers have made and moved outputs into** | works | **refused** | refused |
| **a consumer of two queues that drops jobs unread** | works | **refused** | refused |
| **a consumer that drops jobs unread, and also removes files of its own** | works | **refused** | refused |

The trial's Snakemake ran before a touch counted for the file's directory, so it might pass now. rsync, rclone and git would not, and they decided it: both cases stay, as known issues with marked tests.

By the repository's stories, these are newly refused too, if they remove an arrival unread and within a minute of their last removal:

- One thread that clears a second run, which was archived after its first removal. Two `rm` commands work.
- A master that clears a task in which a worker has moved a file from one subdirectory to another, or up from one.
- An S3 tool that syncs or drains a prefix again, unless that is a queue. Its new run cannot be told from rclone's second pass.
- An S3 client that has copied a key.
- Any program outside the PID namespace of a contained mount, even after a read.

## What is still taken

- What comes behind a move by *downloads* that are spread over several endpoints. No endpoint sees most of the reads, and to share each would make every GET a commit. It has a marked test.
- What a second pass finds after it has removed nothing for a minute, as a slow `rclone sync` may. That pause ends a delete, and without such an end a refusal would stand for good. This was not run.

## Wrong guesses

- We took every command of a job for one delete. The second of two `rsync --delete` was then refused what had come between them. A command that lists the top itself, and goes where its job has been at work, is a new delete.
- Snakemake with `temp` directories passed our first test, since its master had made their parent. With five samples and a parent that was there, it was refused. [A touch now counts as a read](bugs/snakemake-could-not-remove-a-temporary-output.md).
- We let any standing refusal end a process's queues. One refusal then stopped consumers in unrelated directories. It counts only beneath what has been listed.
- We counted a job's opens as we had a thread's, from its first reading of a directory. A session that took one checksum of a tree after another then had a delete that began minutes earlier. Only its last reading counts.
- We forgot that an empty directory cannot be opened as a file. A job that had read all of an arrival could not remove its empty subdirectories. The random test of rival tasks found both.

## The same calls

Each pair makes the same calls on the same tree.

| a delete | a program that means it | the answer |
|---|---|---|
| `rm -rf 41 42`, while 42 arrives | One thread that clears two runs, each just archived | refused |
| `while listdir: unlink`, in a run with a file that was made there | A consumer that drops jobs unread, and has also removed a file that was no job | refused |
| `rm -r a; rm -r z` in a loop | A consumer of two queues that drops jobs unread | refused |
| `rm run/*`, while a file is moved up from `run/keep` | A master that clears a task whose worker has moved its output up from `tmp` | refused |
| `cp -r run elsewhere; rm -r run` | A job that has read most of a run, and does not want a later result | refused |
| A new `rm -r`, just after a move | A master that clears a finished task | allowed |
| `while listdir: unlink`, in a run whose files were all moved in | A consumer with a backlog | allowed |
