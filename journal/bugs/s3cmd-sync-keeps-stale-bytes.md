# s3cmd sync keeps stale bytes

**How it showed.** A file was rewritten outside S3 and kept its size. `s3cmd sync` exited 0, and did not fetch it.

**Cause.** Such a file has no MD5, so its ETag has a dash. s3cmd then asks for its own metadata by a HEAD, and without that compares only sizes.

| mend | verdict |
|---|---|
| An ETag with no dash | Clients would check downloads against it. |
| Read every file for its MD5 | s3cmd sends that HEAD for each key of any listing, a delete's too. |
| Give that metadata to every client | Tools would copy it to new objects. |
| Give it to a HEAD with no User-Agent, as s3cmd's are: the MD5 of up to 1 MiB, and otherwise a sum that matches nothing | Built in cb57015d, and it worked. But it knows a program by its headers, and every sync fetches each larger file again. |

**Fix.** The last of these, which was taken out again at first, since Amazon's S3 treats an object that another tool has uploaded in parts no better.
An independent test of 2802e2b1 showed the stale bytes again, and a wrong answer is worse than the cost.

**Cost.** s3cmd's HEAD reads a file of up to 1 MiB. Each `s3cmd sync` from the tree fetches every larger file that has not come through S3.

**Test.** `s3api.TestAClientThatComparesSumsSeesAChangeOfTheSameSize`, and real s3cmd in `.ci/s3`.
