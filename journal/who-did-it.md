# Who did it

## The problem

In a trial, uid 24002 removed a file on a shared mount, and the trash said `admin`, the mount's token. A path's history could be had only by replaying `watch --json`, which stopped at a move.
To share one run with a collaborator took an admin of `/`.

## Users

Every write now carries the client's user and machine. A commit stores them only where they differ from the change before. Servers do not check them: that would take a login system, and root on the machine could lie anyway.
A token for each user of a shared mount was rejected, since the mount's caches, leases and locks belong to one client.

## The log of a path

| option | cost |
|---|---|
| An index from each entry's id to its changes | A row for every write, for a question that is rarely asked. |
| A new call that reads the log backwards on a server | A second reader of history, with its own rights and memory limits. |
| **The client watches the path from the horizon, and again for each move** | One flag in the request. A watch already skips the checkpoints in which a path did not change, and hides what a token may not read. |

So the log is as long as the history. The trash adds the commonest question, who removed it, for a week.

## Tokens that tokens make

Three things would have gone wrong if the admin's check had simply become "a subset of my rights":

- **A repeated `CreateToken` returns the secret again, and ids are public.** Any token could have asked for the admin's id with weak rights. A repeat must now come from the maker.
- **Limits are per token.** A token could have multiplied its memory on a server. A family has at most 16 live descendants, each with an eighth of the limits. One shared account was rejected: a guest could starve its maker, and could not be hung up on alone.
- **A revocation races with the making of children.** Making it conditional on the family would let a busy maker put it off for ever. So it is unconditional, and a second look catches a child that got in.

Checking each token's ancestors at every write would have spared that second look, but puts more lookups on the committer's path.
