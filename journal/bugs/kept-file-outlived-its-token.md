# A kept file could not be saved after its token had expired

**How it showed.** `resave` was refused to every other token, the admin too: "the write lease or pin is another's".

**Cause.** Most of a large file is in the store only, under the expired token's lease.

**Fix.** A patch by an admin of `/` may name chunks under any live write lease. Revoking a token still ends its leases.

**Test.** `client/clustertest/expiredtoken_test.go`.

**Cost.** None: that admin can read and write everything anyway.
