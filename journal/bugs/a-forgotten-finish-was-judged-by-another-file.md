# A forgotten finish was judged by another file of its name

**How it showed.** A file with a dead writer and a live one was moved, and a new file took its name. The live writer's finish named the old path, followed its claim and was applied.
The answer was lost, the outcome forgotten, and the claim ended. A second finish, at the new path, then took the dead writer's place, and a part passed for the whole.

**Cause.** The file at the old path had not changed since the finish was sent, which was taken for proof that it had not been applied.

**Fix.** If a finish names only its claim, the file at the path tells of it only if it has been there since the mark was set.

**Test.** `clustertest.TestAForgottenFinishIsNotJudgedByAFileThatHasTakenItsName`.

**What failed.** Demanding that the file was there before the version of the mark left every file that was made with its mark unfinished: `TestAFinishThatWasLostAndForgottenFinishesAFileThatWasMadeWithItsMark`.
It was not needed, since the committer lets [no other file come in that version](a-mark-that-changed-nothing-shared-its-version.md).

**Cost.** If such a finish is lost and forgotten, and the file was moved or rewritten under the mark, it stays unfinished until `coppice finish`. A mount's saves always guard the path, and so [finish only there](a-guarded-finish-went-to-another-file.md).
