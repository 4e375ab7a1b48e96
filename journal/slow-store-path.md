# A committer with a slow path to the store

When only the committer's requests to the store took 1 s more, every write took 1 s, and 2.1 s through a mount, for as long as that lasted. With 0.3 s the median was 0.7 s.
The register [compares round trips between members](slow-leader.md), and the committer gave way only after 5 s with no PUT at all.
`status` blamed the width of the link, since delayed PUTs with many bytes in flight look like queueing ones.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Give way when PUTs are slow | A store that is slow for everybody would send the lead round for ever. |
| A follower stores each commit's spare | It would hide the fault with no handover. But it changes which acknowledgement lets a commit be published, and the committer's checkpoints and reads stay slow. |
| Every member times the store all the time | To act in 10 s takes about two requests a second from each, day and night, which an idle cluster pays for. |
| Time PUTs | They would also show a thin link. But each needs a key that is later deleted, or rewrites one, which some stores allow only once a second. |
| **When a commit is late, all members time the same small requests at once** | It costs nothing while all is well, and samples of one moment cannot be fooled by a store that changes. |

A commit that has waited 200 ms starts it. Each member sends five HEADs, and its time is that of the third answer, or 1.5 s at most.
The committer gives way if it took four times as long as another, and 100 ms longer, in every round for 2 s and in three at least.

- **The others' times include the committer's call to them.** So a committer that is only short of processors finds them as slow as itself.
- **It shares the register's rule:** a member gives way once in five minutes, and is no heir meanwhile.
- **`status` tells delay from width** by the same timing. If a small request takes half as long as a PUT, it is not the bytes.

With 1 s more on a real relay, under 1,400 operations a second, the lead moved after 3.5 s, and four seconds were bad, in one run.

## What is missed

A thin link of the committer alone moves the lead only if it delays small requests too. If each member has a thin link that its own commits fill, the lead can move up to three times in five minutes.
