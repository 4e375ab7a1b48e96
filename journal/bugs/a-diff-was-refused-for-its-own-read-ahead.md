# A diff was refused for what it had read ahead

**How it showed.** With `--token-memory` at 32 MiB or less, a diff of two deep, wide trees that had just changed was refused as overloaded, although its token held nothing else.
A diff resumes from its start, so each retry would do the same. It did not happen at 128 MiB, or at the default.

**Cause.** Reading ahead could take half of the token's memory, and going deeper a little more. The [charge for its two versions](a-stalled-listing-keeps-its-tail.md), an eighth each, is refused beyond three quarters.

**Fix.** One call reads ahead with a quarter at most (`Holding.Want`).

**Test.** `TestADiffIsNotRefusedForWhatItHasReadAhead` in `engine/access`.

**Cost.** A lone call reads ahead less far: 128 MiB by default. A diff is still refused while the token's [other calls](open-listings-kept-the-next-one-out.md) leave no room, which is what the limit is for.
