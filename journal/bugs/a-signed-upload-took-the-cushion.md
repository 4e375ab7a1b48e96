# An upload that was already signed took the cushion

**Found by** the scenario `one-token-fills-the-bucket`, which failed now and then: here in 2 runs of 71.

**How it showed.** Just after one token had filled the bucket, another's upload of 4 MB was refused. The cushion of 5 MiB had been deleted, and the bucket had one more chunk of the first token than in the runs that passed.

**Cause.** Servers refuse an upload only when they sign it. One that was signed before the [cushion](../cushion.md) was given up lands in its room, and in a small bucket that room was about one chunk.

**Fix.** The cushion has up to 16 MiB more, which is two usual chunks. To commit the refusal before the deletion would not help, since a signature cannot be taken back.
The scenario then passed 90 runs under load, and 32 in which the other upload began while the cushion was being stored again.

**Left.** A token with many uploads under way takes more than that, which matters while the cushion is small.

**Test.** `TestAnUploadThatWasSignedBeforeTheRefusalDoesNotTakeTheWholeCushion`.
