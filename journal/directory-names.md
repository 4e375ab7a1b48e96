# A name for one directory

## The problem

A paper needs one run for ten years. A name held the whole tree, so it kept everybody's scratch too, and only a token for `/` could make one.
A patient's file could be erased only by releasing every name. A clone was no substitute: it is writable, and counts against a quota.

## Options

Only the last was built.

| option | what it would take |
|---|---|
| The name's row holds the directory's entry, as an external subtree does. | A new kind of root for the counts, the audit, `fsck`, backups and `recover`. Clients turn a name into a number to resume a listing, read on in a file, or pin, so all of those would need a second way. |
| The collector follows only the path inside the whole tree. | The stored root would refer to freed blocks, which every checker calls damage. |
| **An ordinary name, whose tree is trimmed once the horizon has passed it.** | One step in a collection. Nothing else sees a new kind of thing. |

Trimming sooner would free nothing, since history keeps the version anyway. It writes one node for each directory on the way.

## What had to be got right

- **A trimmed tree is a wrong answer waiting to happen.** By number, `/runs` would list one run, and `restore --from N /runs` would send the others to the trash.
  So a version carries its scope, and all outside it is refused as expired. Resolving a version checks that by default; only lookups opt out, and check each path.
- **The scope comes from the holds, not from the tree.** A pin that is taken late holds only what was still kept. So the scope only shrinks, and trimming races with no pin or name.
- **A copy that was prepared before the trim** could have linked freed blocks in, since its version is still held. The committer now checks the source's path too.
- **A server's cached tree, and a running `fsck`,** may have the tree from before the trim. The first is not used for such versions, and the second notices that the row has changed.

`gc/trim_test.go` has these races, with the audit of the counts. `cli/directory_names_test.go` takes a trimmed name through `fsck`, `recover` and a backup.
