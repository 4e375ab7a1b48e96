# Torture passed a mount on which every read failed

**How it showed.** With a mount that was changed to answer every read with `EIO`, `torture --faults none` found no violation. A mount that did not
start was only logged.

**Cause.** The races forgave `EIO`, `ESTALE` and "corrupt" whatever the faults were.

**Fix.** A race reports each failure with the kind of trouble that would explain it, and torture holds that against the faults of the last 30 s. A
failed read needs a store that damages bytes. The mounts start before the first fault, and one that fails where mounting is possible is a violation.

**Test.** `torture.TestAFailureIsExcusedOnlyByAFaultThatExplainsIt`, and `.ci/scenarios/torture-catches-a-mount-that-cannot-read`.

**Cost.** Nothing that we know of.
