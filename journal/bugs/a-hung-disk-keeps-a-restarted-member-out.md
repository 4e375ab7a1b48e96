# A hung disk kept a restarted member out

**Found by** an independent test of the core.

**How it showed.** One member's disk hung, and the other two were restarted in turn. The second never rejoined. Had the first member been dead, it would have.

**Cause.** While the second was down, the sound member and the hung one tried to form a group. The sound one's promise dropped the final record that it held, and voided the other's memo.

**Fix.** A promise [no longer voids a memo](../one-rule-for-a-memo.md). Those who still serve now promise last, with or without a leader, and only if the others' promises would make a group. A member whose disk is known to hang is not chosen as a holder.

**Test.** `TestAHungDiskKeepsNoRestartedMemberOut`.
