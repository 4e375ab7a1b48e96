# Real stores

**The problem.** At 0fba283 only our fake store and Ceph had been asked to accept our requests. On MinIO, SeaweedFS 4.18, and mocks of what AWS and GCS document:

| store | what happened | cause |
|---|---|---|
| SeaweedFS | No file over 64 KiB could be written, and the hint blamed the token. | The payload's hash was signed, but sent only in a header. |
| GCS (mock) | `init` passed, and every write failed. | The AWS SDK signs `Accept-Encoding`, which Google rewrites. |
| MinIO of 2024 | Nothing was collected; `status` was content beside 61 errors. | No `Content-MD5` on a batch delete, and an unknown code was repeated for ever. |
| Object Lock (mock) | A backup repeated one PUT 63 times in 45 s, in silence. | No checksum header. |
| AWS (mock) | `ExpiredToken` failed a save; an archived object blamed the token. | Clients went by the status alone. |

**Requests.** A prototype removed one middleware of the SDK's client and added two. We dropped the client instead, and kept its signer, credentials and endpoints, as GET
and listings already did. Now nothing is sent that we did not write, and a new release of the SDK cannot add a header.

**No one form of signed upload serves all stores.**

| form | MinIO 2025-01 | SeaweedFS 4.18 |
|---|---|---|
| `x-amz-checksum-sha256`, payload unsigned, as AWS documents | enforced | stores a wrong body |
| the payload's hash in a header, as before | enforced | refused |
| the same, also in the query (the prototype) | | stores a wrong body |
| `Content-MD5` | | enforced |

Always signing an MD5 would cost every client a second hash of every chunk. So a probe sends a right and a wrong body in each form, and takes the first that is enforced.
A client adds the MD5 when a server asks. Servers' own PUTs add one after a store has asked for a checksum, or has been found to need it.

The old probe took any refusal of an added header for strictness, without trying the upload as it is. MinIO refuses an unsigned `x-amz-meta-` header and takes an unsigned
`x-amz-acl`, so one header proves little. Two are tried, and overwrites are forbidden if either passes.

**Unknown codes.** To fail at once would let one odd answer of a gateway stop a committer. To repeat for ever hid the MinIO fault. A server tries 11 times, in about 4 s.

**The order of listings.** SeaweedFS lists `s1/x` before `s1.done`. The first plan was to sort only after seeing keys out of order. But its `start-after` goes by that order too:
after `r/s1` it leaves out all of `r/s1/`. An import lists many spans side by side, so it could lose keys at a span's edge and never see disorder. So the order is probed first, with two
keys. Then each directory is listed and sorted, unless a whole subtree fits in a page. Disorder that shows later also turns that on, and the review names any key that was passed over.

**Versions and regions** are stored in each reference, and only if they are set. Looking a region up when a URL is signed would put a request to the store in the path of a read.

**Not tried:** AWS, GCS, R2, a MinIO of 2024 other than by its mock, and Ceph since these changes.
