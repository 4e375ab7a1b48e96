# `resave` added a Writer's appends to another's output

**Symptom.** A `Writer` saved "half ", another job rewrote the file as "new ", and the first one's next save was refused and kept. `resave` made "new rest", which passed for whole.
It also did so if the kept save had a write at an offset too, and if it was given the file's own path.

**Cause.** `resave` sends every save as a mount does, and a mount's appends follow the name. The record did not say that these belonged to one output.

**Mend.** The record says so wherever `Sync` would not follow an emptying. Such a save is first sent as careful, which finds a removed file and knows a repeat.
If others have changed the file, it is sent again for that content alone. Another content refuses it, and the bytes stay for a new path. That costs a second commit only after a change by others.

| other option | why not |
|---|---|
| Only the careful save. | It would refuse two appenders of one log, if one of them had made it. |
| Only the save that names its content. | It cannot reach a file in the trash. |
| Have the committer keep such appends from the successor. | The best answer, since the whole output would go to the trash. It needs a new field in the protocol. |
| Mark the record by `stays` and `own_output` together, and add no field. | Built first. It gave both a second meaning. |

The price is a refusal by a restored file, if it is named by its path or others have changed it since.
A record that b2cf8374 has kept does not tell a Writer from a mount, so its appends followed the name until [a later mend](an-old-kept-save-was-added-to-anothers-output.md).

**A wrong guess.** That first way sent `stays` on to the committer. The repeat of a save that had been overtaken then named no item of the trash, so nobody was told where the output was.

**Test.** `TestResaveAddsAWritersOutputToNoOther`. Without the mend, 9 of its 22 cases mix two outputs.
