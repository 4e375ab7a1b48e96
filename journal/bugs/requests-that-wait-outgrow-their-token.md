# Requests that wait hold seven times their charge

**How it showed.** A read-only token sent 450,000 reads of old versions, which queue to be rebuilt. At a limit of 512 MiB the server grew to 3.5 GB.

**Cause.** Every request was charged 1 KiB. One that has to wait, for the store, a version or a lock, also has a goroutine.

**Fix.** Such a request is charged 6 KiB more, in the one place that starts its goroutine. The same reads now take the server to 1.6 GB.

**Test.** `TestRequestsThatWaitAreChargedForTheirGoroutines` in `engine/access`.

**Cost.** At the default limit about 70,000 of a token's requests can wait on one server, where 500,000 could. More are refused as overloaded, and the SDK repeats them.
