# fsspec's `du` gave 0 for hidden totals

**Found by** an independent test of the Python package.

**How it showed.** Above a token's or a name's directory, `fs.du` gave 0.

**Cause.** It took the size from a stat.

**Fix.** It uses the SDK's `Usage`, which refuses.

**Test.** `test_hidden_totals_are_not_given_as_zero`, in `python/tests`.

**Cost.** None.
