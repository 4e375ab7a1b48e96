# An independent test of the guard on deletes, and of erasure

## Deletes

Each of 34 removers ran on real processes against a run of four subdirectories. After its first removal, a file and a directory were moved into each subdirectory,
once through another mount and once through the remover's own. Whatever had been moved had to be there afterwards. Those that lost a file were run against b2cf8374 too.

| | |
|---|---|
| held | `rm`, `find -delete` and `-execdir`, `xargs -P`, a loop in a PID namespace, `rsync --delete`, `git clean`, `tar --remove-files`, Perl, `shutil` alone and in pools, `os.walk`, the AWS CLI, boto3 over two endpoints |
| held with a take-over of the mount, and then all servers stopped for 75 s | `rm`, `find -exec rm`, a loop of another user's commands, boto3 over two endpoints |
| [lost a file, and are mended](bugs/the-second-guard-let-four-deletes-through.md) | `find -exec rm`, `xargs -n 1 rm`, loops with another user or session for each command, rclone on a mount, `Path.rglob`, a probe of `KEY/` |
| shows nothing | rclone through S3, and `aws s3 rm --recursive`, had finished listing before the moves. |
| loses a file, as before | A loop that lists a directory again after removing from it, which is a queue's consumer. Any delete, if the mover is the same user on the same mount and both are outside its PID namespace. |

We left the last at first, and [mended it later](bugs/an-unnamed-delete-took-an-unnamed-move.md). All such callers are one thread, which is nearly always removing something. To distrust its moves would refuse every program that moves a tree aside and deletes it.

## A large task's output

An unread `rm` of it was refused for a minute, since it had come out of a stage. Nobody had moved it, and a smaller task's output could be removed.

| option | verdict |
|---|---|
| Record it as made in its place. | A delete that is under way would take it, which b2cf8374 refuses. |
| Give the move an old time. | A field with a second meaning, and a later rename would undo it. |
| **A bit in the journey, which only the rule of the last minute reads.** | Chosen. |

What a task has itself moved between directories is still an arrival, so `TestRivalsGiveASerialOrderOrAConflict` still reads before it removes.

## Erasure

Files of 24 bytes to 20 MB were written by the CLI, a mount and S3, discarded, and searched for in the store and on the servers' disks. The search cannot see into compressed nodes, so it says little of the smallest.

- The manual's commands left the earlier contents of a file that had been rewritten, since those are other items. `trash empty PATH` now says that some stay. To discard them all would have changed what existing scripts destroy.
- In two runs on the hostile store, a server was killed after the start of each of ten collections, under load. All 1,120 live files read back, and `fsck` found no damage.
- In the second run, 16 of 88 discarded files were found after one audit, but only in the fake store's own copies for stale reads, and none after another. In the first, 1 of 469 was left after two, and we did not record where.

## The rest

`trash restore` told two users apart, refused an expired `--from`, and named what it left. fsspec's mapper and `rsync` kept modes, and raised a quota's refusal and an arrival's.
A restore kept the quotas beneath it, but not one that had been moved since it was set: the list of their paths does not follow moves. To mend that, a directory's move would have to change the catalog. It is a known issue.
