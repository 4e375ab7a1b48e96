# `backup` ignored AWS_REGION

**Found by** an independent test of the operator's tools.

**How it showed.** With `AWS_ENDPOINT_URL`, `AWS_REGION` and keys in `COPPICE_STORE_*`, servers worked, while `backup` signed for us-east-1 and failed.

**Cause.** An endpoint that came from the SDK or from the root was passed on as if a flag had given it. With such a flag and keys, the SDK's settings are taken to be about another store.

**Fix.** The region is passed on with the endpoint. The root's endpoint gets the SDK's region if the SDK names that same endpoint.

**Test.** `TestTheSDKsRegionGoesWithTheSDKsEndpoint`.
