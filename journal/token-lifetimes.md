# Tokens after a restore, and at their end

## A restore revived revoked tokens

A token that was revoked after a backup read the restored tree at once, and a stolen token is a likely reason for a restore.

| option | why not |
|---|---|
| List the live tokens in the output. | The token works until somebody reads that. |
| Copy revocations from the old bucket, or from later backups. | The bucket may be gone, and the newest backup is still too old. |
| Suspend all but the operator's own token. | If the admin's token was the stolen one, it is very likely still in the operator's environment. |
| Have the backup mark each token. | Backups that exist already have no such marks. |
| **The restore's own commit sets one row, which suspends them all.** | Chosen. It costs one more command, `token confirm --keys`. |

A confirmation holds the version of the restore that it answers, so a second restore suspends everything again. A `recover` that gives up acknowledged
versions may lose a revocation too, and sets the same row.

## Every node stopped on day 90

A mount read its token file once, and `status` said "All is well" seconds before the end.

The first idea was to change to a new token as soon as the file has one. But outcomes and leases belong to a token: a write in doubt that is sent again under another
could apply twice, and locks, pins and uploads are lost. So a client changes only when its token is refused, never repeats a doubtful write across the change,
and takes the old token's leases for ended.

That is safe, but not seamless. Letting a new token inherit the old one's leases would touch every check of ownership in the committer, and would hand a revoked
token's holds on. `token renew` is far simpler: the identity stays. An end is only ever put off, so a server looks for a later one only when the one that it knows is near,
and a request costs no more than before.
