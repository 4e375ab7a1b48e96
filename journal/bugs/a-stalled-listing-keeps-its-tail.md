# A listing that is not read keeps its tail alive

**How it showed.** A read-only token began a listing of a quiet directory now and then, beside heavy writes elsewhere, and read none. 60 of them kept 2 GB. A diff did the same.

**Cause.** A call kept its whole version, and with it every commit and changed node since that version's checkpoint, long after the server had let those go.

**Fix.** A listing keeps only its directory and the catalog, and a diff only its two directories.

**Test.** `TestAStalledCallKeepsNothingOfWhatChangedElsewhere` in `engine/access`.

**Cost.** None.

**Left open.** What has changed beneath the directory itself is still kept without a charge: `TestAStalledListingIsChargedForTheChangesThatItKeeps`.
By reading, so are the recent items in a listing of the trash, and on a follower the commits that changed rows of the catalog were decoded from. Two fixes were weighed, and not built.
A limit on the time of one send is got round by reading slowly. A charge for the tail, shared by a token's calls of one checkpoint,
would let a few long listings under load stop all the token's others.
