# A Python path lost its version

**Found by** an independent test of the clients.

**How it showed.** `tree.copy`, `download` and `read_text` of `tree.at("paper") / name` gave the live bytes.

**Cause.** Only the text of a `Path` was used.

**Fix.** `copy` takes the path's version. Any other call on the live tree refuses such a path, unless it names a version itself or is about history.

**What lost.** To read at the path's version would turn `tree.exists(old)` into a different question, in silence.

**Test.** `test_a_path_means_what_it_did_to_its_caller` and `test_a_refusal_changes_nothing`, in `python/tests`.

**Cost.** To mean the live entry takes `str(path)`.
