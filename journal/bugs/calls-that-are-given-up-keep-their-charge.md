# Calls that are given up keep their charge

**How it showed.** Beside a watch, ten calls that were cancelled in the middle of their messages left their token charged for 5 MiB, for as long as the watch lasted.
The SDK cancels late copies of chunks in just that way, so a busy token could use up its memory while the server held nothing for it.

**Cause.** Bytes are charged as they arrive, and given back by whoever decodes them. What gRPC threw away was given back only once the connection had no call at all.

**Fix.** The meter sees calls begin and end, in both directions, and sums the bytes of those under way. A connection is charged for no more than that sum.
A refund at each reset was weighed: the meter cannot know how much of a call has been given back already, and a refund made twice pays for hoarding.

**Test.** `TestCallsThatAreGivenUpLeaveNoChargeBesideAWatch`.

**Cost.** The headers of the frames that the server writes are read too. Not measured. Beside a session over plain gRPC, which the SDK does not use by default, the sum is large and helps little.
