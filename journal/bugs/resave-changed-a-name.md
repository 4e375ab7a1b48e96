# resave saved to another name if the right one was not UTF-8

**How it showed.** It reported success, made a file with U+FFFD in its name, and deleted the kept bytes.

**Cause.** Paths and the names of attributes were JSON strings.

**Fix.** Paths are escaped, and metadata is kept in its wire encoding.

**Test.** `client/clustertest/resave_name_test.go`.

**Cost.** The record has a new format.
