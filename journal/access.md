# Access: one check, and no stored secret

## The problem

A request costs a server some tens of microseconds, on connections that stay open for days. A token has to
be checked for far less than that, stop working on those connections when it is revoked, and serve as an
S3 key too. SigV4 can be verified only with the secret itself, so the usual hash of it is not enough.

These choices were made by argument. Only the chosen design was built and measured.

## Secrets

| option | why not |
|---|---|
| A hash in the books | S3 cannot use it. |
| Sealed in the books, under the servers' key | It works, but every guess by a stranger makes a server read the books. |
| **Derived: HMAC(key, id)** (3444e2b) | Chosen. It trusts the same key as sealing, and stores nothing. |

Deriving also gave the first token for free: it exists before the tree does, so `init --keys` runs offline,
and `status` can be authenticated on a server that has no tree.

## Revocation

| option | why not |
|---|---|
| Check once for each connection | A worker's session would outlive its token. |
| A goroutine that follows commits and closes connections | It races with reads of the version that revoked. And a closed session leaves every write in it "outcome unknown". |
| **Check at the committer, and before each answer** (3444e2b) | Chosen. |

The committer looks up the writer's name in a table of the revoked. A server looks it up once for each token and
version, and compares a version number otherwise. Checking a read only as it arrives is not enough: a
linearizable one learns its version afterwards.

## Certificates

A certificate for each host means names to list at `init`, files to hand out, renewals, and another step for
each new member. One shared certificate cannot name a host for a browser. So each server has the authority's key
and signs its own. The price is that one server cannot be shut out alone; but it had the token key and
the bucket's credentials in any case.

## Sizes that a client declares

An attack showed that a client could upload a megabyte, declare ten bytes, and read it all back: the file's URL gave the whole object.
References had the same gap. Only the last design was built.

| option | why not |
|---|---|
| HEAD each object before the commit | A fresh key gives 404 for up to 10 s, so each upload would wait that long. A fifth of `lab`'s creates are references, and a referenced object can grow afterwards. |
| A receipt from `SignUpload` for (hash, size) | A client can ask for two, and upload under the larger. |
| The size in the chunk's key | A new format, and it does nothing for references. |
| **Sign each GET for a range within the declared size** (2227721) | Chosen. A create pays nothing, and the store is asked nothing. |

So the server, not the client, now cuts a reference into parts, and a long read asks it for more every 64 MiB.
`TestAFileGivesNoMoreThanItsQuotaWasCharged` tells both lies. The surplus bytes stay in the bucket until the file goes; to
delete them sooner, the collector would have to read every list of chunks.

The range was tried on radosgw 16.2.15, which enforces it. That showed a gap of the store's own: it takes `x-amz-` headers
that were not signed. `X-Amz-Acl: public-read` made a chunk public. Two tries to copy another object into one failed, which proves
little. `TestUnsignedHeadersAreRefused/real` fails there, and is kept apart from the conformance suite, which passes.

## Profiles

They were for loopback alone, but a proxy on the same machine is loopback too. Refusing `X-Forwarded-For` would miss a proxy that adds
none. So they take the admin's token, through the same gate, and the command line is not served at all.

## Cost

Measured at 1b3daf8 and ffaada0, on a machine with a load average of 60 to 110.

- `BenchmarkCheck`, all that a session adds to a write with four grants and an expiry: 245 ns, no allocation.
- `bench lab --tls --rate 20000 --connections 1000 --entries 100000 --duration 15s` held its rate, with a write p99
  of 125 ms. In 5 s profiles the checks were at most 1% of a server's processor time, and TLS's encryption and
  decryption 1.5 to 2.6%. That does not say what the highest rate falls by.

## What a first design would have missed

- With delete on its own directory, a token could remove it and make it again without the quota, or restore it
  from before the quota. So removing a directory takes the right on its parent.
- S3 and the mount ask to replace with every write. Refusing that without the delete right would have made a
  write-only token useless, so it becomes "only if absent".
- Client ids are chosen by clients. One token could have read another's outcomes, or made its writes look like
  repeats, so that they were acknowledged and never applied. The server masks each id with a secret of the token.
- Ids in the trash can be guessed before they exist, so a server's own look at one proves nothing. The committer checks.
- Closing each new call to all but the admin was not enough for `import`, which makes references and so needs that right too.
- gRPC reads a unary call's message, up to 64 MiB, before any interceptor runs. Strangers are now refused on
  their headers (ffaada0).

Of 14 checks that were broken on purpose, one at a time, the tests noticed 13. The other was the check of a read's answer:
the racing test never hit its window. `TestReadOvertakenByARevocationIsWithheld` forces it.

## An attack by somebody who wrote none of it

It was made on `coppice dev` with the hostile store and default flags: with no token, and with read, write and delete on one directory that had a quota.
Another token wrote a file every 20 ms meanwhile. Each figure is from one run on a busy machine. An attack was stopped once a server held 3.4 GiB.

| attack | before | the cause, and the mend | after |
|---|---|---|---|
| 2,000 writes of under 200 bytes, each copying a range of 3.75 MiB that is held inline | stopped after 1.1 s | Only the request was charged. Now the extents are, before they are encoded. | 0.6 GiB |
| 640 stats of 380 paths, of a file with 800 attributes | stopped after 1.8 s | An answer was charged once built, and by its encoded size, which is a tenth of its maps. Now those are charged as it grows. | 2.1 GiB |
| 1,000 unread listings of such files | stopped after 2.5 s | A page was cut by its encoded size too. | 1.5 GiB |
| One write of 2,000 locks on distinct bytes of a file | the other token waited 3.6 s | Each lock is compared with every holder. That now counts as the write's work. | refused; 0.4 s |
| The same as 2,000 writes | 3.8 s | It counts against the batch too. | all granted; 0.3 s |
| One write that locks and unlocks a file 250 levels deep, 500 times | 1.1 s | So does each level. | refused; 0.6 s |

Charging a range after it was encoded was tried first, and the attack still had to be stopped: the writes are all encoded side by side.
A batch that had used up its work also postponed every token's writes of several steps, and took the costly token's first again. Now each token has its own allowance.

These were refused, or stayed within the limits:

- Patches with a range of another project's file, with `..` in its path, with a chunk under another's lease or none, with offsets that overflow, and with a hole beyond the quota.
- Locks and marks on another project's file, dropping another's lease, a guessed id in the trash, a forged grant for a copy, and 32,000 reads at once of 1 MiB each.
- With no token: a session, a profile, and GET, PUT and listing at `coppice-s3`.
- With the token at `coppice-s3`: reading, listing, deleting and copying from another bucket, also through `..` and at an old version, and listing its uploads.

What is left is in [the limits](../docs/operate/access.md#what-this-does-not-protect-against). Of those, the pin of an old version was tried. The unlock with thousands of
waiters, the number of claims, and blocking others by locks and marks follow from the code and were not run. The reply cache and the store of
fresh copies were read, not flooded, and neither were connections without a token, nor `coppice-s3`.
