# A delete took a move, where Linux named neither process

**Symptom.** A mount ran in a PID namespace of its own. A user's delete from outside took a file that the same user had moved in meanwhile, through the same mount.

**Cause.** Every such caller has the number 0, so the remover seemed to have made the move itself.

**Mend.** Such a move counts as another process's of the same job. It lifts the guard only if the user had removed nothing there in the minute before.
[We had left this](../testing-the-guard-on-deletes.md) for its price, but two programs that make the same calls must get the answer that keeps the bytes.

These scripts ran one after another against a real mount under `unshare -pf`:

| script | before | now |
|---|---|---|
| `find -delete`, or a loop of `rm -r`, with a move into the run | takes the file | `EBUSY` |
| `mv result run/z; rm -r run`, as the first removal | works | works |
| `rm x; mv run run.old; rm -r run.old`, and the same into a new directory | works | works |
| `rm x; sed -i … run/z/f; rm -r run`; git's `commit`, `gc`, `rm` and `reset` | works | works |
| `ls d; rm x; sed -i … d/f; rm d/f` | works | `EBUSY`, until the file is read |

| other option | why not |
|---|---|
| Take the mover for another job. | It would refuse `ls; mv tmp f; rm f` though no delete is under way. |
| Distrust an open too. | Nothing would then lift the guard for a user who keeps removing things, such as a queue's consumer. |
| Distrust a second listing too. | It would refuse a consumer that drops a job unread. |

So the guard is still weaker there: any process of the user lifts it by opening the arrival, or by listing again a directory that the delete has worked on.

**Test.** `TestADeleteByAnUnnamedProcessLeavesWhatAnotherMovesIn`.
