# `sync` shuts a file that an editor has replaced (open)

**Found by** an independent test of the fixes to `sync`.

**How it shows.** Under the umask 077, a file of mode 0644 is fetched, edited by `sed -i`, and synced back. It is then private in the tree.

**Cause.** The copy has the mode 0600, and the editor gives that to its new file. So does [a secret that is moved into the copy's place](sync-opens-a-private-file-moved-over-a-fetched-one.md) have it.

**What was tried.**

| option | result |
|---|---|
| Take a new file for an edit if it was written after the fetch. | Built, and removed: it published the secret. |
| Take it for an edit if it got its name as soon as it was written. | `install -m 600 secret copy/config`, and `gpg -d >tmp && mv tmp copy/config`, do that too. |
| Mark the copy with an extended attribute, for the editor to take along. | `sed -i` takes none along. |
| Mark it with an ACL that gives no rights. | `sed -i` takes that along, and `perl -i` does not. Every fetched file would show an ACL, and `chmod g+w` would set only its mask. |

Each way leaves a new inode of mode 0600 with new times, and nothing else that a later `sync` can read.

**The rule.** A file that is not the one that was fetched is never more open in the tree than it is locally. A `chmod` undoes a wrong guess in this direction, and nothing undoes one in the other.

**Test.** The marked scenario of this name.
