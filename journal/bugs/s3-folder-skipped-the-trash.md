# An empty folder that was deleted through S3 skipped the trash

**How it showed.** After a put and a delete of `42/logs/`, `trash restore` found nothing. The directory's mode, owner and metadata were gone, though all that is deleted is to go to the trash.

**Cause.** It was removed as the directories are that keys only imply.

**Fix.** It goes to the trash. A folder that still holds keys only loses its label, and is later pruned as an implied directory is.

**Test.** `TestAnEmptyFolderComesBackFromTheTrash`.

**Cost.** One more item in the trash.
