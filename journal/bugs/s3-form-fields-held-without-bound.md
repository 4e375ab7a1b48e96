# Whoever had a presigned link could exhaust the S3 endpoint's memory

After one presigned GET, the same connection could send an unsigned form with a field of any size, and the endpoint held all of it.

**Cause.** A form's signature is among its fields, so the gateway reads them first. Only the lobby bounded that, and the GET had lifted its limits.

**Fix.** The endpoint reads a form's first 20 KiB, which is S3's own limit, and gives the gateway no more until the signature is good.
So a stalled form also holds none of the gateway's requests.

**Tests.** `TestAnUnsignedFormIsNotReadWithoutBoundOnAnAdmittedConnection`, `TestWhoeverHasALinkCannotMakeS3HoldAFormOfAnySize`, and for many small fields `TestAFormIsDoneAsSentOrRefused`.

**Cost.** A form with more than 20 KiB before its file is refused.
