# With several endpoints, an import took half of the objects and succeeded

**How it showed.** With two `--store-endpoint`s that were separate servers, and 100 objects on the first, `import` took 52 and said that it had
skipped none.

**Cause.** A listing dropped each key that its hash assigns to another endpoint. That is right for the tree's own keys only.

**Fix.** A listing for an import merges all endpoints, and fails at a key that is not shown by the endpoint from which it would be read.

**Test.** `sockettest.TestAListingForAnImportFailsAtObjectsThatOnlySomeEndpointsShow`.

**Cost.** An import lists at every endpoint. If the listings of gateways to one store lag by different amounts, it can stop at a new object, and must
be run again.
