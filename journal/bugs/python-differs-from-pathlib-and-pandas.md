# `Path.read_text` kept carriage returns, and `at` refused a time of pandas

**Found by** an independent test of the clients.

**How it showed.** The last field of each line of a sheet from Windows ended in a carriage return. `at(pandas.Timestamp(...))` raised `TypeError`.

**Cause.** pathlib translates line ends, and we did not. The `astimezone` of a `Timestamp` needs a zone.

**Fix.** A `Path` translates them, while `Client.read_text` stays exact. A time is first made a plain `datetime`.

**Test.** `test_a_path_reads_text_as_pathlib_does`, `test_a_timestamp_of_pandas_is_a_time`.
