# Room that one token cannot take

A quota counts the newest version, and the history and the trash keep all earlier ones. So a token that rewrote one file within its quota [filled the bucket](bugs/one-token-fills-the-bucket.md), and nobody could write.

A store does not say how much room it has. Until a PUT is refused, that token cannot be told from a job that saves its checkpoint every hour in a bucket with no limit.

| option | why not |
|---|---|
| Count the history and the trash against the quota. | A removal would no longer make room, and the manual has promised that they do not count. |
| Refuse a token at some multiple of its quota. | The reproduction needs a multiple under 5. A scratch directory that is filled and emptied daily is at 7 within a week, and would be refused in any bucket. |
| Let the operator state the bucket's size, or a bound for each token. | The default would stay unsafe. |
| Empty that token's trash and history once the bucket is full. | That loses what is promised to be kept. |
| Give the reserve to the others. | Without it a full bucket can never be emptied. |

None of those was built. What is left is to take the room before the token does. For what a family of tokens stores beyond its quota, servers store an eighth as much noise, the *cushion*, and [room for two chunks](bugs/a-signed-upload-took-the-cushion.md).
When the bucket fills they delete that, and refuse only the families that are beyond their quotas. In a bucket that never fills nobody is refused, and a tree whose tokens stay within their quotas has no cushion.

- **Servers count,** as they sign uploads and pass on writes. The collector could count exactly, but late, and it does not know whose a chunk is. The committer does not see uploads that no file takes.
- **The count is in the catalog.** In memory alone, each restart and each further server would give the token another quota's worth.
- **A client's word that the bucket is full is checked** by a PUT of that size. Otherwise any writer could have those families refused.
- **The cushion follows the largest excess,** and not the sum, which would take a scan of all families.

On three real servers, four writers rewrote files of 10 MB under a quota of 50 MB, in a bucket of 600 MB. Another token put a file of 100 KB about four times a second for 70 s.
None of its 271 puts failed on the calm store, and none of 196 on the hostile one, where the slowest took 3 s. The refused token wrote again a minute after the bucket had been enlarged.

**What it costs.** Up to 16 GiB in the bucket, which the servers upload once, and again at each attempt to find room. A commit for each sixteenth of a quota that a token stores, or for each GiB.
An upload that finds the bucket full is tried twice.

**What it does not do.** The others get the cushion, and whatever expires or is deleted until a cushion fits again. They do not get back what the token has taken, so if they store more than that, the bucket is full after all.
A token without a quota can fill the bucket, as it could with live files. A store that takes over 3 s to count a deletion has servers refuse everybody until the reserve fits again, as before. Only the fake store was tried.
