# A copy of listed directories left them empty

**Found by** an independent test of the clients.

**How it showed.** `copy`, `get` and `put` with two lists and `recursive=True` succeeded, and made empty directories.

**Cause.** As in fsspec's base class, two lists were taken to be expanded already.

**Fix.** Each directory brings what is beneath it, but for what the lists name themselves.

**Test.** `test_a_listed_directory_is_copied_with_its_contents`.

**Cost.** A lookup for each pair.
