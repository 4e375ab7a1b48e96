# Python left a file out of a transaction, and took an outage for an empty directory

| how it showed | cause | fix |
|---|---|---|
| After `tx.open(path).write(text)` the commit succeeded without that file, with only a warning. | The commit looked for files that were still open, and the collector had closed this one. | It is refused. |
| `fs.walk` left out the directories that it met during an outage. | fsspec passes over any `OSError`, and `UnavailableError` is one. | By default only what is absent or denied is passed over. |
| A forked or unpickled client whose first call met an outage failed for ever. | The bridge dialled once, and kept the error. | Each call dials until one has succeeded. |

**Test.** In `python/tests`: `test_a_transaction_is_not_committed_without_a_file_that_was_never_closed`, `test_a_walk_takes_no_failure_for_an_empty_directory` and `test_a_client_that_was_unpickled_in_an_outage_works_after_it`.
