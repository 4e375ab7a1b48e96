# Current S3 clients failed at random over HTTPS

Over HTTPS, boto3 and the aws command got `400 BadRequest` for some of the requests that followed a put.

**Cause.** They send aws-chunked inside HTTP's own chunks. The gateway stops reading at the inner end, and the outer one was parsed as the next request.

**Fix.** The endpoint holds each request's body itself (`s3api/wire.go`). After any answer it reads what little is left, and closes the connection unless it has met the body's end.

**Tests.** `TestAConnectionCanBeUsedAgainAfterAChunkedPut`. `TestACurrentClientPutsAndGetsOverHTTPSOnReusedConnections` makes 1,000 puts with trailing
checksums and 1,000 gets through the Go SDK, with no retries, and counts the connections.

**Cost.** The HTTP server has no way to wrap a request's stream, so one unexported field is set by reflection. `TestARequestsStreamCanBeReplaced` fails if an upgrade changes that field.
