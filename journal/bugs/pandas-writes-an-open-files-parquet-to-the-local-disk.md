# pandas wrote an open file's parquet to the local disk

**Found by** an independent test of the fixes to Python. One of those had extended it to the members of a zip archive.

**How it showed.** `with fs.open(path, "wb") as file: frame.to_parquet(file)` emptied the tree's file, and wrote the table to the same path on the local disk. It raised only if the local directory was missing.

**Cause.** pandas takes any `io.BufferedWriter` whose `name` is a string for a local file, and opens that name itself. Ours are of that class.

**Fix.** A writer's `name` is a `PurePosixPath`. Libraries that go by its extension still can.

**Rejected.** To hook pandas, as `to_csv` is hooked. Any other library that reasons alike would stay wrong.

**Test.** `test_a_table_is_written_to_an_open_file_and_not_to_its_name`, in Python.

**Cost.** `file.name == "/path"` is now false for a writer, and an independent test saw `tarfile.open(file.name, "w|gz", file)` raise `AttributeError`. The changelog has the step.
