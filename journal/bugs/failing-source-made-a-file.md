# A source that failed made a file

**How it showed.** `PutFrom`, `Stage` and `Upload` succeeded with a cut or bad file if the source failed with an error that wraps `io.EOF`, or together with the last bytes of a block.

**Cause.** `stream` tested with `errors.Is`, and `io.CopyN` drops an error once it has its count.

**Fix.** Blocks are read with `ReadFrom`, which takes only `io.EOF` itself for the end. Any other error fails the upload.

**Test.** `client/clustertest/failing_source_test.go`.

**Cost.** None.
