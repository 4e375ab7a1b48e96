# Owners, modes and times belong to the committer

Only the mount knew of owners. An S3 put over a file of mode 600 made it root's and readable by all, and a file put into a setgid directory did not get
its group. A directory's mtime moved when a file in it was rewritten, so `tar` exited with 1 over a file that it had excluded.
The rules are now in `core/namespace/owners.go`, and [the guide](../docs/guide/rules.md#owners-and-modes) lists them.

| question | chosen | rejected, and why |
|---|---|---|
| How does a client name its caller? | As *defaults*, which apply only to a new entry and lose to setgid. | As plain attributes: the committer could not tell a create from root's `put -r`, which must keep a file's own group. |
| What mode does an entry get if none is given? | 644 or 755, but in a setgid directory the directory's own. | Always the directory's: under a home of mode 711 every upload would become 600. Always 755: a project's members could not write in a directory that S3 had made. |
| A file is copied over a file. | It keeps the old one's mode, less the rights of those who could not read the source. | Exactly as `cp`: a private file that was copied over a public one had stayed private before. |
| A directory is cloned into a setgid one. | Only its top takes the group. | All beneath it: a clone would no longer cost one entry. |

**What failed.** A copy's new ownership was first logged as a second change. Watchers then saw an update that no write had made, and the simulation failed about
one schedule in 15. The copy's own change now carries it.

The parents that `mkdir -p` makes are not logged. A replay derives their ownership from the leaf and the directory above, so that rule is part of the format.
