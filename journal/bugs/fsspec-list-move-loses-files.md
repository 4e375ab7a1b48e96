# The pairs of one fsspec move overwrote each other

**Found by** an independent test of the Python package.

**How it showed.** `fs.mv` of two lists, to rotate logs, left some files in the trash and others under wrong names. `fs.copy` gave wrong bytes.

**Cause.** The pairs went to 32 threads.

**Fix.** `mv`, `copy` and `rm` add their steps to a transaction in order, 1,000 to a commit. Of several writes to one path, `put`, `pipe` and `get` make the last.

**Test.** `test_the_pairs_of_a_call_take_effect_in_order` and `test_random_calls_act_as_on_a_local_disk`, in `python/tests`.

**Cost.** The lookups of a call take turns. One step that is refused undoes the others of its commit.
