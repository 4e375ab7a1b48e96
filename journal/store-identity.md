# A server with the wrong store

**The problem.** A server loads the tree from its peers, so it can run without ever speaking to the store. A member that was restarted with
`s3://coppice/tere` passed `status`, acknowledged uploads that nobody could read, and as committer stored commits where no restart would find them.
A wrong secret passed too. And `init` made an empty tree in a place that had one.

**Where the truth is kept.** Only the last option was built (91cbbbf). The others were argued.

| option | |
|---|---|
| An object in the bucket names the tree, and a server reads it first. | The store hides a new key, so a start could wait for it, and "missing" never proves a typo. A copy of the bucket passes. |
| A row in the catalog. | It cannot be read without the right store, nor changed when the old one is gone. |
| The root holds a hash of the settings. | It cannot say what the right value is. |
| **The root holds the three settings.** | Each is cut to 48 bytes, with a hash of the whole, as the root is synced at every swing and may have 256. |

A server's own view of the root may be from before a relocation, so at its start it exits only on the word of a quorum. The committer compares
the root that it takes over, and `relocate` raises the epoch, so no commit to the old place can follow it.

**Denial.** Waiting for a request to fail is not enough, since a follower may make none. A server writes the constant object `in-use` when it starts,
and lists an empty prefix every 5 s. It uses a listing because the answer to a HEAD cannot tell a missing bucket from a missing key. It writes again
after any failed PUT. A follower that loses only the right to write is therefore not noticed, but the uploads that it signs then fail in the open.
An outage is no denial, or every brownout would drive clients from server to server.

**`init`** asks each member for its settings, and to look for a tree: in the listing, which lags by up to 30 s on the `hostile` store, and by reading `in-use`,
which is hidden for up to 10 s. That read is a miss before the PUT, and so hides the key for the full 10 s. No server reads it, so no start is slower.
A tree that is younger than 10 s can go unseen. Its objects are not harmed, since every key holds its tree's id.

**On real processes** (`coppice dev`, `hostile`): a wrong prefix, bucket or endpoint each ended the server in 2 s, by name. With a wrong secret, `status` and
`/readyz` said so, and 12 of 12 uploads that were offered that server first could be read. `relocate` under load stopped all three, and they came back at the new endpoint.
