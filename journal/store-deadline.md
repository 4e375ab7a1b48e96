# A deadline belongs to whoever waits

## The problem

Each transfer of a chunk gave up by itself, after about 3.5 minutes. A later fix let a Writer's uploads give up after `Config.Timeout` if the store was silent. That left three faults:

- With a timeout of 4 s, a store that answered 503 held a save for minutes, and a silent one held a read as long. Both were marked as known bugs.
- With no timeout, an outage of four minutes failed a job that had asked to wait.
- A chunk in the background could give up just before its save began, which then failed for an outage that was over. That had a fix of its own.

## Options

| option | why not |
|---|---|
| A deadline on each transfer | A slow transfer is not a failed one, and the third fault stays. |
| Give up when no byte has moved for the timeout | A socket or proxy takes megabytes at once, and then shows nothing: see [thin-link.md](thin-link.md). |
| One measure of progress for the whole client | A key that the store throttles would never time out while other files move. |
| **Transfers never give up in an outage; a caller's wait does** | Chosen. |

A wait ends when one of its file's transfers has kept failing for the timeout, or when neither they nor small probes have had an answer for that long.
One function decides this, for reads, saves, and writes that wait for memory (`internal/sdk/transfer/deadline.go`). The transfers go on, so the next call often finds them done.

Two floors remain. A missing object is waited for for 3.5 minutes, since a sound store may hide a new one, and no longer, since an imported one may be gone for good.
A stream gets 3 minutes at least. The command line's timeout is 30 s by default, so without that a minute's outage would have begun to fail a `put` or `get` of many hours.

A request is signed again before any attempt if its signature is over 12 s old, and after any refusal. Before, only a 401 or 403 caused that at once.

## What was not merged

The client and the servers still hedge in different ways. The servers' hedger races up to eight attempts under a budget, and lets the losers run on for 5 s.
For chunks of 8 to 128 MiB that would hold memory outside the client's budget, and it does not know how far a body has got. They share the judge of a full link, `base/uplink`.
This was argued and not measured.
