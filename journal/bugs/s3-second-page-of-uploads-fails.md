# The second page of a listing of uploads always failed

It answered "Invalid uploadId marker".

**Cause.** The gateway's lister wants an id to be a UUID.

**Fix.** `listUploads` pages by itself. Uploads of one key are ordered by their ids, which start with a version, so the marker's upload need not exist any more. It also heeds `encoding-type`.

**Tests.** `TestAListingOfUploadsGoesOnBeyondItsFirstPage`, `TestAListingOfUploadsGoesOnAfterOneThatHasEnded`.
