# A pattern that ends in a slash, in fsspec

## The problem

fsspec's `glob("/run/*/")` gives only directories. Its `expand_path` strips the slash first, so `copy`, `get`, `put` and `cat` take the files too. That is so on its local file system, in 2024.12 and 2026.9, and was so in our 2b84dc28.

## What was chosen

`rm` and `mv` heed the slash, since [they took files away](bugs/fsspec-rm-of-a-pattern-of-directories-takes-files.md) that the caller had not meant. The other calls do as fsspec's local file system does.
`test_a_copy_of_a_pattern_with_a_last_slash_takes_files_too` compares them with it.

## What lost

- **Every call heeds the slash.** That is built in 0c6d2183, and was undone. A program that works on a local disk, or did with 2b84dc28, would have copied less with no error. A copy that takes too much is the smaller harm.
  It also needed a second listing: fsspec drops the sources' common prefix, so a single directory that was left would have lost its name.
- **Refuse such a copy.** That would stop the same programs.
