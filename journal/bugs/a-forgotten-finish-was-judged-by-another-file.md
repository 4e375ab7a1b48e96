# A forgotten finish was judged by another file of its name

**How it showed.** A file with a dead writer and a live one was moved, and a new file took its name. The live writer's finish named the old path, followed its claim and was applied.
The answer was lost, the outcome forgotten, and the claim ended. A second finish, at the new path, then took the dead writer's place, and a part passed for the whole.

**Cause.** The file at the old path had not changed since the finish was sent, which was taken for proof that it had not been applied.

**Fix.** If a finish names only its claim, the file at the path tells of it only if it was there before the version that set the mark.

**Test.** `clustertest.TestAForgottenFinishIsNotJudgedByAFileThatHasTakenItsName`.

**What failed.** At first that version itself would do. But it may hold other writes after the mark: `TestAForgottenFinishIsNotJudgedByAFileThatTookItsNameAsItWasMarked`.

**Cost.** If such a finish is lost and forgotten, and the file was made with the mark, or moved or rewritten under it, it stays unfinished until `coppice finish`. A mount's saves always name the path.
