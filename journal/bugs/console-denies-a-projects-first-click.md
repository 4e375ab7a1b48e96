# The console denied a project's token its first click

Files, Space, Versions and Compare each answered 403. Deleting or replacing the token's own directory, and discarding from the trash, were offered and then denied.

**Cause.** Every page began at `/`, and none knew the token's rights.

**Fix.** A session learns its token's grants when it connects. A page that names no path is at the token's own, and links and buttons show only where the grants allow them. The servers still decide.

**Tests.** `TestAProjectsTokenIsOfferedNothingThatIsDenied` follows every link. `TestBrowserWithAProjectsToken` does a day's work in Chromium.
