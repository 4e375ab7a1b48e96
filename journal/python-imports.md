# A circle of imports in Python, and helpers that libraries could replace

**The problem.** `_records` imported `_path`, that `_view`, and that `_client`, each under `TYPE_CHECKING`, and each was imported by the next.
It ran, but no module of the four could be read without the others.

- `_records` needed only a type for arguments, and has a protocol for that.
- `_view` needed only the calls that change, which `Changes` already had.
- A view makes paths, and a path reads through its view, so the two are now one module. A protocol for the view was rejected:
  it would repeat eight signatures, and `Path.view` is public and would have lost its type.

`tests/test_imports.py` sorts the imports with `graphlib`, those for types and those inside functions too. It failed before the change.

**Libraries.** A review named two. The long mutexes are already one type over `x/sync/semaphore`, and the mount and tasks already read their tables with `moby/sys/mountinfo`.
The command line keeps its own ten lines for that. The library fails the whole table on one line that it cannot parse, or that is over 64 KiB,
and a path in a mount would then be taken for one of the tree. Calling it line by line works only on Linux, and would take more code than it deletes.
