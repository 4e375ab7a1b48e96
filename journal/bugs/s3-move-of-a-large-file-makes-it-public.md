# A large copy through S3 made a private file public

**Found by** an independent test of the connectors.

**How it showed.** `aws s3 mv` of a file of mode 600 gave one of mode 644 with no owner, from 8 MiB on.

**Cause.** Such a copy comes in parts, and the object was made by a plain put.

**Fix.** A copied part records its source's owner, group and mode, and the committer applies the rules of a copy to those. If the sources differ, the object has the rights that they all give.

**Rejected.** To set the source's mode outright. That would pass over the group of a setgid directory, and the owner of a file that is replaced.

**Test.** `s3api.TestACopyInPartsIsAsPrivateAsItsSource`.

**Cost.** An object that joins private files of different owners belongs to root.
