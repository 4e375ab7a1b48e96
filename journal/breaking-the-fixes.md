# An attempt to break the safe defaults, the second copies and the counts

It was made by a tester who wrote none of them, in half an hour, on `coppice dev` and in simulated time.

## What broke

Each was a route that a fix had not reached: [a patch across a gap](bugs/a-patch-from-an-undone-version-skipped-the-trash.md), [S3's copied parts](bugs/s3-parts-showed-private-bytes.md),
[the console's restore](bugs/console-restore-opened-a-private-directory.md) and [`get`](bugs/get-opened-a-private-local-file.md).

## What held

- **Defaults.** Future times in `diff`, `watch`, `cp` and `trash restore`; empty, doubled and dotted paths; empty input from a device or a pipe; a killed producer.
- **Owners.** S3's put, copy and multipart upload over a file of mode 600, and into private and setgid directories. `trash restore` of a file from a private directory.
- **Tokens.** None renews itself, a renewal never shortens, and a revoked one is neither renewed nor confirmed.
  After a restore, a suspended token is refused by the servers and by S3, cannot confirm itself, and stays suspended if it is renewed.
- **A tree of 0fba283** with a clone, a patched copy, names and trash. After the upgrade, a collection and an audit, its named versions had the same bytes and `fsck --data` found nothing.
- **The counts.** `TestNoMixOfMishapsCostsLiveData` mixes a full bucket, recounts, lost packs of counts, audits, and collectors that die or sleep through others' work.
  Beneath them go clones, range copies, restores, late names, pins, the trash and open uploads. 600 seeds lost nothing and leaked nothing.
  Imports, and a backup under way, were only read.

Two guesses were wrong. A restored backup does not keep the lease of an upload whose chunks it lacks. And no pack that `recover` writes was seen to refer to a later one,
which a full bucket's collection would have freed. Nothing checked that order, so the trace that runs beside the counts in tests now does.

## The changed tests

| change | verdict |
|---|---|
| A burst on a thin link, from 70% to 35% | Two copies halve what is possible, so the change is sound. But it gets 48% every time, and the bound had more slack than before. It is now 40%. |
| 32 writers at 10 Mbit/s, from 33% to 30% | Sound: a third is now the limit, and the least measured. |
| 200 writers at 2 Mbit/s, likewise | Not needed: 400 runs gave 40% or more. It is 33% again. |
| Tests of a lost directory harm both copies | As strict. Of those that still harm one key, the ones that were read harm a body or a chunk, or mean to leave a copy. |
| Three marked tests lose one copy of each pack, and pass | Weaker as tests of a rebuild, which they no longer need. They show the promise that is now made; the loss of both copies is a stated limit. |
| The collector's, ported from windows and marks | As strict, but for the next two. |
| A long collection in a full bucket | It had lost its shortage of memory, which forces several steps. That is back. |
| Another server resumes a trace | `From` has another meaning now, so its check cannot stay. The bound on what is read again is the same, but the kill comes later, when little is left to count. |
| Completions of an S3 upload side by side may leave its drafts in the trash | Sound: it follows the rule that a token without `delete` destroys no bytes, and allows nothing else there. |
