# A late pin succeeded, and held only somebody else's directory

**Who found it.** Simulated schedule 300, in a whole run of CI on 0aa58cc9, and then seed 11,763 on the seeded runtime.

**How it showed.** A reader asked to pin version 14. That took 1.9 s, in which the horizon passed to 16. The pin succeeded, and each read said that the version "was named for a directory, and this is not in it".

**Cause.** Another client had named version 14 for its own directory. A pin [holds what is still kept](../directory-names.md), which is how a directory's name is read for long, and could not say that it needed more.
The pin of `fsck` could have held too little in the same way.

**Fix.** A pin can ask for the whole version, and is then refused as expired unless all is kept. `Pin`, `PinFor` and `fsck` ask so. The pins that go with a read or with `mount --at` do not, nor do older programs.

**Cost.** `Pin` of the number of a directory's name now fails once the history has passed it. `View.Hold` holds that.

**Tried first.** We took it for a fault of the checker, and had that excuse such a pin (f549d61d). That narrowed the promise, so it was undone.
A pin could also have named a path. Its refusals would then tell which directories others have named, to a token that may not know.

**Test.** `cli.TestATrimmedNameOutlastsRecoveryAndBackup`.
