# A large put committed after its lock's release

**Found by** an independent test of the SDK's locks.

**How it showed.** A lock was released while a put was uploading. That then replaced the next holder's file.

**Cause.** A write counted as on its way, and got its fence, only when its commit was sent.

**Fix.** `Conn.BeginWrite` does both before the upload, for puts and for a `Writer`'s saves.

**Test.** `TestAPutThatIsStillUploadingCommitsUnderItsLockOrNever`.

**Cost.** A release waits for such uploads, and so for the source of a `PutFrom`.
