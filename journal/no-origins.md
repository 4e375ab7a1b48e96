# Never infer where a file came from

## The problem

Two front ends lose the facts that decide who may read a file, and both tried to win them back.

- In a user's task every entry seems to be of the user's own group. `cp -p` of a lab's file of mode 640 thus makes a file that her primary group can read.
  The supervisor noted the times, sizes and names of all that the view showed, and looked each new entry up in those.
- A fetch under the umask 077 made a file of mode 644 into one of 600, and a sync back would shut it. So a fetch recorded what it had made, by mode, owner, inode and birth time.

Each guess had a case on either side. A copy that was renamed and then edited matched no note, and leaked. `sed -i` made a new inode, so a public file was shut.
`chmod 600` of a copy that had 600 already could not be seen, so a password was published as 644. The manual needed 9 rows and 9 sentences for the rules, and some could not be followed.

## Options

| option | result |
|---|---|
| More traces. | Rejected. An editor's new file has nothing of its source, and a `chmod` that changes nothing leaves no mark. |
| Map the user's other groups into the namespace. | Not possible without `newgidmap` and a line in /etc/subgid for each group. |
| Apply the umask to every fetched file, and shut them all on the way back. | Safe, but one sync by a user with the umask 077 locks her lab out. |
| Keep the facts, or else give the safe answer. | **Chosen.** |

## The rules

In a user's task, outside a setgid directory, a new entry's group gets no more than others do, unless `--group` names one.
What overlayfs or `mv` has copied is still known, since the attribute `user.coppice.owner` is a record and no guess. A symlink or FIFO can have no such attribute, so one that is moved becomes the user's.

`get` and `sync` carry modes as `rsync -p` does, and only the local top obeys the umask. Root's fetch carries the owners of files, which replaces a guess at whom root was acting for.
It leaves directories as root's, since their owners could otherwise swap names while root fills them. Replacing never widens a mode, and `localmode.InGroup` says what a mode may be in another group.

## The price

- Under the umask 027, a user's outputs are private unless she works in a setgid directory or gives `--group`. Under 002 they lose the group's right to write. A warning says so.
- Under the umask 077, fetched files keep 644, beneath a top of 700.
- A top from `mktemp -d` cannot be told from one that was made private, so a sync back shuts the caller's own top in the tree.
  To leave the top alone instead would publish what was written behind a `chmod 700`.
- A local top that exists may be more open than the umask. To carry modes beneath it would show files that the user's umask hides, and to `chmod` it could hit her home directory. There the umask applies to all, as before.
- `sed -i` in a user's task makes a new file, so its lab loses that file too. To keep the group of the file that it replaces would open `cp -p secret tmp; mv tmp mine` to the group of `mine`.

These checks changed with the rules: the editor in a user's task of `private-stays-private`, the mktemp case of `an-edit-that-is-synced-back-keeps-its-owners`, and the cases of `workspace` and `mirror` that expected a source to be found.
