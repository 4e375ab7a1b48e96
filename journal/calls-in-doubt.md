# Repeating a call whose outcome is unknown

## The problem

Independent tests found one call of the SDK after another whose repeat applied twice, or denied a write that had landed. Each fix had a test of its own call, and nothing showed that none was left.

## What was chosen

`TestEveryCallInDoubtCanBeRepeated` has a row for each method of `Client`, `Tx`, `Writer`, `Mark` and `Lock` that changes the tree or its locks. A second test finds the methods by reflection, and fails on one that has neither a row nor a reason.
Each call loses its write or its answer. Another client then leaves, moves or replaces the file, and the call is repeated. Administration has its own table, `TestAChangeOfAdministrationIsMadeOnce`, since it does not use a session.

The expected results are not written down. A twin directory gets the same calls with no message lost, and both must end alike. Four hundred results by hand would have repeated the code's assumptions.

| calls | a repeat |
|---|---|
| `Tx.Commit`, `Mark.Finish`, `Writer.Sync`, `SaveTo`, `Resave` | is the same write. It applies once, even if the first try arrives late. |
| `Client.Move` and the like, `Client.Mark`, `Writer.CopyRange` | is a second write. Nothing tells it from a caller who means it twice, and to compare arguments would be a guess, which [confirms writes that are not made](bugs/a-repeated-single-call-is-a-second-write.md). |
| `Lock.Acquire` | is a first try, since the SDK takes back one that is in doubt. |

The table found no new loss. A repeated `Resave` or `CopyRange` may put one more copy of the file in the trash, so the test demands only that none is missing there.

## Leads that were left as they are

- A `Writer` that was opened with `Create` writes into a file that another has put meanwhile, as `O_CREAT` does on a disk. The former file goes to the trash. After `Truncate(0)` nothing is mixed.
- `Mark.Finish` commits its transaction though the file has been removed by force. A removal just after the finish gives the same tree, and `IfSame` refuses it.
- A lost mark whose file the client's own `Put` has replaced is finished only with a guard, as `Tx.Mark` says. The file stays unfinished until then.
