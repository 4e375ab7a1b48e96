# A client without the CA sent its secret in clear

**How it showed.** A relay before a cluster with TLS saw the admin's secret 13 times in 3 s.

**Cause.** A framed session sent its credential in its first packet.

**Fix.** Without TLS the credential waits until the server has answered in plain text.

**Test.** `TestNoCredentialIsSentInPlainTextUntilTheServerHasAnswered`.
