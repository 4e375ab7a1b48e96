# fsspec hid our refusals, and its rsync dropped modes

**How it showed.** A mapper's `clear()` returned within a minute of a move, and every key was still there.

**Cause.** fsspec drops errors that other file systems seldom give. A search of its 2026.9 release found these:

| place | what it did |
|---|---|
| `FSMap.clear` | It dropped every error. When it worked, it made a private root again as a public one. |
| `del` and `pop` of a mapper | Any error became a `KeyError`, which `pop` drops. |
| a cache's `exists`, `isdir` and `isfile` | Any error, an outage too, was "no". |
| `generic.rsync` | It passed over each copy that failed, and made files and directories with default modes. From a tree to a tree it crashed. |

**Fix.** `_helpers.py` replaces each, only above a tree. `rsync` does not say what its new directories are copies of, and a program has imported it before our package is loaded. So the hook reads its two arguments from the caller's frame.

**Test.** The last four of `python/tests/test_fsspec_calls.py`.
