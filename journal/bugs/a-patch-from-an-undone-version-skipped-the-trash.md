# A patch from an undone version overwrote unseen bytes without the trash

**How it showed.** A tree was taken back by `recover` or `backup restore`. A writer who had seen only a later file then patched the one that was back, and nothing went to the trash.

**Cause.** Without a fingerprint, "has the file changed since?" compares its stamp with the patch's base. A base in a [gap](../gaps.md) is later than every stamp from before it.

**Fix.** Such a base counts as 0, which means that nothing was seen. To refuse the patch, as a guard is refused, would have cost the writer its own bytes.

**Test.** `TestAPatchFromAnUndoneVersionKeepsWhatItOverwrites`, in `internal/maintenance/recovery`.
