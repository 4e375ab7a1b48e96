# An endpoint ignored the new token in its file

**Found by** an independent test of the connectors.

**How it showed.** After a change of secret, an endpoint with a project's token served nobody.

**Cause.** It read the file once, and only an admin may ask the servers for a secret.

**Fix.** It reads the file again for an access key that it does not know.

**Test.** `s3api.TestAnEndpointServesTheNewTokenInItsFile`.

**Cost.** One small read for each such request.
