# Times far from now wrapped around

**How it showed.** `touch -d 2300-01-01` stored 1715, and 1601 stored 2185.

**Cause.** An entry's time is 64 bits of nanoseconds, and the conversion overflowed.

**Fix.** The mount and the SDK store the nearest time that fits, as Linux does for its own file systems.

**Test.** `mount.TestATimeThatCannotBeStoredIsClamped`.

**Cost.** Nothing.
