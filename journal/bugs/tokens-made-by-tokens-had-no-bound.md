# Any token could fill the catalog, and a revoked token's child could be confirmed

**How it showed.** A token that may only read made and revoked 20 others, each with 64 long grants, and so added 5 MB to the catalog for good.
And after the restore of a backup, `token confirm` accepted the child of a token that had been revoked since the backup, and was still suspended.

**Cause.** Only the live members of a family were bounded, but a token's row stays, since names are not used twice. A confirmation looked at the one token.

**Fix.** A family's row counts the bytes of all who were ever in it, up to 4 MiB. A count of tokens would have to allow for 512 KiB each.
To delete the rows would free the names, which the log uses to say who did what. A token is confirmed only after its ancestors.

**Tests.** `access.TestAFamilyCannotFillTheCatalogWithTokensThatHaveEnded` and `cli.TestARestoreRevivesNoRevokedToken`.
