# A resave misjudged whether a file was whole

| how it showed | cause | fix |
|---|---|---|
| A new file that was kept while open and still empty was resaved as whole. | That case left out the mark. | It is made like any other new file. |
| Two writers of one file had died, and one had closed it. A resave for that one lost its answer and was repeated, and the file was then whole. | Each try took one dead writer off the file's count. | The record says that a save in doubt finishes. Unless that is known not to have been applied, the next try leaves the count alone. |
| The answer to a sync with appends was lost, and the close failed too. The resave left the file unfinished, and dropped a later change of mode. | It stopped once it found the appends made. | It goes on to save the metadata, and to finish the file. |

**Tests.** `resave_progress_test.go` in `client/clustertest`.

**Cost.** If nobody can tell whether a finishing save was applied, and the file has been written since, it may stay unfinished until `coppice finish`.
