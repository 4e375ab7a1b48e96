# A SIGTERM just before a user's task ended left a part as whole

**Symptom.** Somebody sent SIGTERM to a background writer between two of its appends, and the command ended within 0.3 s. The task exited 0, and the part was published as whole.

**Cause.** The supervisor took a signal near the command's end for the command's own, since Linux does not tell a user who has sent one.

**Fix.** [Every orphan must exit 0](../stopped-helpers.md), whoever has signalled it and when.

**Test.** `workspace.TestAWriterThatIsTerminatedBetweenAppendsFailsTheTask`, and the scenario `a-terminated-orphan-fails-its-task`.
