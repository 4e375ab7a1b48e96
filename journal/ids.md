# Ids that are derived, and not stored

**The problem.** The mount knew a file by its path and a version, and searched the history to follow it. That took about 1,200 lines, gave wrong
answers in several known cases, and changed inode numbers. An entry needs a name that moves leave alone. But a clone of a billion files is one
entry, and must stay so, and trees that exist already must not need a migration.

| option | why not |
|---|---|
| A stored id | All that is beneath a clone shares its ids with the original. Guards on the parents can detect that, but cannot find a file. |
| Handles that servers keep | Each open is a commit, and the kernel never says which directories are working directories. |
| An index from each id to its parent | It costs a row for every entry and a migration, and a read beneath a clone would have to write. |
| A log of moves alone | It gives no key for inodes or writers, and cannot check its own answer. |
| **A hash of the parent's id, the name and `attached`** | Chosen. A move or a rewrite stores a *shift*, which keeps the id. |

A prototype of 160 lines passed 529,176 random operations against a model. It made a lookup at depth 12 take 2.1 µs in place of 0.25, and a move 5.0 in place of 1.1.

**What changed from the prototype.**

- It combined the shift by XOR. Then an id is a sum of hashes, and each clone and move adds terms that the client chooses. With some 128 of them in one transaction,
  linear algebra gives any id at all. That was argued, and not tried. The shift is now deciphered with the natural id as an AES key, which only shifted entries pay for.
- `/` has a constant id, but its children derive from a *seed* that includes its `attached`. Otherwise a restore of `/` would bring old ids back, and with them dead writers as live ones.
- A symlink that replaces a file, or the reverse, gets a new id. The kernel does not let an inode change its kind.
- An entry also has a *generation*, which counts overwrites. The mount needs it to tell an append from a rewrite with no history.

**Traps.**

- One version can use a name twice: `put a; mv a b; put a`. The second entry gets a salt from a count of those that have left. Without it 22 of the model test's 30 seeds fail.
- An editor that works on a branch of a batch sees a stand-in for its directory. A lookup from the root does not show that editor's last write, so `Editor.Identify` starts from the stand-in.
- Replaying a commit of formats 3 to 5 must give what that release's checkpoint holds. So it sets no change time and no generation, and its moves change ids. Nobody was told those ids.

**Counts of open files** are in each directory's totals. In inner nodes they are worked out only by checkpoints, so an edit pays nothing for them. The price is that a search for open
files looks through all the dirty nodes of a directory that has any. An entry in memory grew from 128 to 160 bytes for all of format 6's fields.

The costs in time are in [refs.md](refs.md).
