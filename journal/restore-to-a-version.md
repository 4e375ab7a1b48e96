# Restoring from the trash: to a version

**The problem.** `rm -rf` on a mount leaves an item for each file. `client/restore.go` guessed which items were one removal, by token and by pauses, and the guess
was tangled with the choice among items of one path. Five bugs were named after it. It also asked the history whether a directory's item might hold a path, and made
missing parents as root's, mode 755, so that one file out of a private directory could be read by all.

**The proposal** was that an item comes back if it was attached by a version V and removed after V, and that the guess only proposes V.

**That is right when the user gives V,** and `trash restore --from` does it. It needs only the stamps in the items, so V may have expired. An item does not
count if a directory above it came to its place between V and the item's removal.

**It fails as the only rule.** Two cases, worked by hand against the promise that one token's last removal comes back whole:

- A writer makes a file while `rm -rf` is halfway. No version has both that file and the first half.
- `rm -rf` fails on a file that was written again, and is run once more. Stopping at the first path that is used twice loses the first run.

So without `--from`, all items after V take part, the newest first, and each claims its place. One pass with one rule replaced three that had grown apart: for
another token's items, for a directory above, and for one that was made again. The 300 random stories and all scripts of the old code passed unchanged.
The code is no shorter, since it now does three more things.

**Ask, don't guess.** The server now looks into a directory's item for a path (`holders`). That replaced the guess from history, made `trash list FILE` find a
file that went with its directory, and gives the owner and mode of a missing parent. It answers only a token that may read the path, or it would tell
which names exist. If neither the trash nor the history has the parent, it is made private to the file's owner.

**Cost.** To count what an earlier removal leaves, a restore scans the trash back to when the directory came to its place.
