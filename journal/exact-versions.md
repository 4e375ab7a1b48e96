# A write's version shows what it left

Callers take a path and the version of their write for their own file, but a version is the end of a commit. `commit/saves.go` protected patches, marks and
forced puts from later writes of their commit, by applying them last. It missed moves, exclusive creates, the root, and names of versions, and it starved rewrites.

It is replaced by one rule (`commit/exact.go`), which is decided by the stamps that entries already have. A write waits for the next commit if a path that it changes, or a
directory above that, was attached in this commit, or if something that it displaces has changed in this commit. A removal leaves no stamp, so the editor also keeps
the paths that this version has vacated. Without that, a removal's version could show another's new file.

- The look goes down only through entries that this commit has changed, and only in dirty nodes. So it loads nothing, and runs in the parallel jobs too.
- Writes that wait have their own lane. In their token's lane they would fill every batch. Each remembers the path that stopped it, so a commit looks at a contended path once.
- Tokens take turns at the first place of a commit, or one token's backlog would [hold up the others](bugs/one-tokens-waiting-writes-held-up-others.md).
- A transaction that names or pins its own version closes its commit. Last place alone could starve it, and first place everybody else. So once it has waited it goes first, in every second commit at most.

| option | why not |
|---|---|
| Add the missing kinds of write to `saves.go`. | Each makes the starvation wider, and the next kind would be missed too. |
| Stamps finer than a version, or an id on each entry. | Both change the format. No read can address the middle of a commit, and clones would share ids. |
| Make patches wait too. | Appends to one file would no longer batch. |

**Cost.** One name is replaced once in a commit, so about 66 times a second. A write beneath a directory that was made in the same commit takes one commit more.
Writes that have waited are applied on one core. While transactions that name their own version keep coming, others get only every second commit.
At 5,000 operations a second for 10 s, on a busy machine, `lab` and `moves` both hold. Higher rates were not run.
