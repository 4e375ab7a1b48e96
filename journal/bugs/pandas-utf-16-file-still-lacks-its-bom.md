# A table that pandas wrote in UTF-16 lacked its byte order mark

**Found by** an independent test of [the fix for text files](python-utf-16-file-lacks-its-bom.md).

**How it showed.** `read_csv` refused what `to_csv(url, encoding="utf-16")` had written.

**Cause.** pandas opens bytes, and adds its own `TextIOWrapper`. CPython leaves the mark out if a file does not seek.

**Fix.** `_hooks.adapt_pandas` sees that wrapper when pandas makes its `IOHandles`. The same hook drops the file if `to_csv` raises, where a part used to replace the whole.
To claim that the file seeks would have given the mark too, but would mislead writers that go back to a header.
An independent test found that the hook at first missed files under `simplecache::`, and marked a file that had bytes already.

**Test.** `test_pandas_saves_a_whole_table_or_nothing` and `test_pandas_adds_no_second_byte_order_mark`.

**Cost.** It rests on a class that pandas does not document. Without that class the hook does nothing. A program's own wrapper gets no mark, as on a pipe.
