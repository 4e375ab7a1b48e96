# The refusal of a wrong `x-amz-mp-object-size` swapped its numbers

**How it showed.** It named the computed size as the one that was sent, and the reverse.

**Cause.** The gateway's function calls the size that was sent `expected`.

**Fix.** The arguments are in the other order.

**Test.** `TestTheRefusalOfAWrongSizeSaysWhichWasSent`.

**Cost.** None.
