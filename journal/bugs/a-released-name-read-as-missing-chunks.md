# A released name read as missing chunks

**Found by** an independent test of the clients.

**How it showed.** A name was released while a job read an array from it. The mapper answered "no such key", which zarr takes for fill values, and the job went on with zeros.

**Cause.** A missing name was a `FileNotFoundError`, like a missing path.

**Fix.** A call whose version has no such name raises `ExpiredError`. `fs.cat` of a list raises it whatever `on_error` says.

**Test.** `test_a_released_name_is_no_missing_key`, and with zarr `test_an_array_whose_name_is_released_is_not_read_as_zeros`.
