# The console, the metrics and the operator's procedures

All figures are from one 32-core machine that was very busy with other work (load 40 to 125), on the `hostile` store.

## Pages are made on the server

Names are any bytes, and anybody's. A page of script over JSON would need its own escaping, and JSON cannot carry a name that
is not UTF-8; that was not built. So the console (31c8a2b) is `html/template`, the treemap and the plots are SVG made in Go, and
its 30 lines of script only refresh the overview and submit searches. A path goes back to the server only in a URL's query, because a
form's field rewrites line ends and stray bytes. The browser test deletes 18 hostile names one by one, and checks that just that one went.

`SameSite` alone would not do: another port of the same host is the same site, and gets the cookie. So the cookie is a random id and not
the token, a POST from another origin is refused, and each form carries a proof as well. Taking out the origin check, the proof, or
the delete's guard each makes a test fail.

That left the cookie itself: a server on another port received it, and could use it. Cookies know paths but not ports, so a
session's pages now lie under a random path, and its cookie is for that path alone (ecd65b6, `TestBrowserGivesAnotherPortNothing`).
The price is that a link is good in one session only. Basic authentication knows ports, but has no signing out; a key in
`sessionStorage` does too, but cannot go with a plain link or a download. Neither was built.

In a directory of 2,000,100 files, with the cache warm, a page of 200 took 7 to 21 ms at the start and 10 to 16 ms far in, and its
treemap 62 to 74 ms (five requests each). The treemap compares only a directory's first 20,000 entries, says so, and gets "the rest" from the totals.

## Latency is sampled

One request in 16 is timed (e056178), which costs 20 ns a request on average (`BenchmarkRequest`). The price is that a quiet
cluster's plot has gaps. The time runs from a request's arrival at a server to its answer, so it leaves out the network and any wait to be read.

## A rolling restart

At first `.ci/operations` restarted three servers in turn with SIGTERM, under `bench lab` at 2,000 operations/s from 400 workers, with TLS. These are all the runs:

| at | operations | errors | wrong | longest gap in writes | write p99 |
|---|---|---|---|---|---|
| 31c8a2b | 90,000 | 0 | 0 | 178 ms | 125 ms |
| 61b3097 | 90,000 | 0 | 0 | 210 ms | 287 ms |
| 01c0e8b | 90,000 | 0 | 0 | 110 ms | 102 ms |

Those were processes on loopback, and the script only imitated the page. It now reads the commands from docs/operations.md, and runs them
on containers that boot systemd, with the unit as shipped. Two steps had to be mended: nothing put `coppice` on the operator's path,
and a lost register's first steps gave no commands. The restarts are `systemctl restart`, with tokens and TLS, for 45 s, on a shared machine:

| command | at | operations | errors | wrong | longest gap in writes | write p99 |
|---|---|---|---|---|---|---|
| `RATE=20000 .ci/operations upgrading` | e6ab938 | 899,918 | 0 | 0 | 151 ms | 332 ms |
| the same | 73bb3e6 | 900,000 | 0 | 0 | 215 ms | 336 ms |
| `RATE=200 .ci/operations`, all procedures, at the lowest priority | 9b1cba1 | 9,000 | 0 | 0 | 369 ms | 778 ms |

## Wrong guesses

- *`member add` can follow the start of the new server.* It came too soon, and was refused. The procedure now says what to wait for.
- *"Start it again; an empty disk will do" is good advice for a server that is down.* `status` gave it for two at once, which is how to lose the register.
- *A store is failing until it next answers.* A committer that resigned in an outage asks nothing more, and went on reporting it (`TestFailingEndsWithAnAnswerOrWithSilence`).

## Limits

Sessions and plots live in one server's memory, and the plots run only while somebody watches. Only the newest 200 names or items of
the trash that match a filter are shown, out of the first 200,000. A later page of a diff reads the earlier ones again.
