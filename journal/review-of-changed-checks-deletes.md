# Review of the changed checks: deletes

This is an independent review of [the third guard](a-delete-is-a-run-of-removals.md), and of the checks that changed with it.

| check | change | verdict |
|---|---|---|
| Stories in `sweep`, `mount` and `s3api` that removed an arrival unread | They expect a refusal, read first, make the directory, or use a pure queue. | The rule demands it. No story that wanted a refusal was eased. |
| `TestADeleteByAnUnnamedProcess...` | A `readlink` no longer lifts the guard. | Stricter. |
| The twins' `writeAfterCut` | It repeats a removal that is busy. | As strict: only for a killed writer's file, and it fails at the deadline. |
| The outside check's `sweeps` | A delete through each endpoint in turn is new, and gives no verdict after a minute. | The older kinds are judged as before. |
| Torture's `removeAgainstMove` | It takes `EBUSY` for the arrival, which must then be in the tree. | The reviewer's own change. One thread's removals in all rounds are one delete, so the refusal is right. |
| `routestest` | `note_sweep` displaces nothing. | The reviewer's own change. It writes only the token's own row. |

The stories passed three times under `-race`, on four overloaded cores. Those that read through a second endpoint need a commit within 2 s.

## What was attacked

Twelve deletes ran on two real mounts, at 2802e2b1 and with the third guard.

| excuse | outcome |
|---|---|
| A touch | [It excused a swapped run.](bugs/a-marker-excused-a-swapped-run.md) Mended. |
| A directory that the job has made | [It left a second loop unguarded.](bugs/a-loop-took-a-move-into-a-directory-that-it-had-made.md) Mended, but for a delete by name. |
| A new command that lists again | It held against three deletes that began before the move. |

s3cmd's `sync`, `cp` and `get` held, and so did a put, whole or in parts, over an empty directory. Its `modify` [stored a false sum](bugs/s3cmd-stored-the-stand-in-for-a-sum.md).
`coppice bench lab` at 100 to 200 operations a second had no error and no wrong answer, through mounts with a failover, and through S3.

## A thread for each directory

Such a delete takes an arrival unless its job has listed the parent, as at 2802e2b1. One more line in `findParts`, for a sweep of the whole process, was tried.
Six of the mount's stories then failed, since they are threads of one process, and no other test of the mount did.
It would also refuse any program that drains a queue in one thread and removes files in another. It was not run against workflow managers that use threads, so it is left out, and the bug has a marked test.
