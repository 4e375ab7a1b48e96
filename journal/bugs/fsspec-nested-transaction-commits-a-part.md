# A nested fsspec transaction committed a part of the outer one

**Found by** an independent test of the Python package.

**How it showed.** The outer block raised, and its files stayed.

**Cause.** Both blocks shared one object, and the first exit committed it.

**Fix.** The inner block is refused.

**Test.** `test_what_would_commit_too_early_is_refused`, in `python/tests`.

**Cost.** None: the outer block's end failed before too.
