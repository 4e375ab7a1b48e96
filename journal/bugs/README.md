# Bugs, by area and severity

Each file tells how a bug showed, its cause, the fix and the test, as they were then: much of that code has been replaced since.
The areas and severities are model-labelled. [docs/known-issues.md](../../docs/known-issues.md) lists the bugs that are open.

## The mount

**Lost data**

- [The lock of a range emptied the other ranks' parts](a-range-lock-emptied-the-other-ranks-parts.md)
- [A marker excused a run that had been swapped in](a-marker-excused-a-swapped-run.md)
- [A loop took a move into a directory that its job had made](a-loop-took-a-move-into-a-directory-that-it-had-made.md)
- [`rm -rf runs/41 runs/42` took a whole run that arrived as the second](rm-of-two-runs-took-the-second-as-it-arrived.md)
- [One mount had two copies of an open file](one-mount-had-two-copies-of-an-open-file.md)
- [On a mount in a container, anybody's read lifted a delete's guard](an-unnamed-read-lifted-an-unnamed-deletes-guard.md)
- [A file that was being written got a second inode](a-written-file-got-a-second-inode.md)
- [A truncated log went on in the trash, and each `fsync` succeeded](a-truncated-log-went-on-in-the-trash.md)
- [A second listing ended a delete's guard](a-second-listing-ended-a-deletes-guard.md)
- [A rename above a delete ended its guard, or refused an old file](a-rename-above-a-delete-ended-its-guard.md)
- [A removed output was not saved by the timer](a-removed-output-was-not-saved-by-the-timer.md)
- [A refused asynchronous write cut off another machine's part](a-refused-asynchronous-write-cut-anothers-part.md)
- [A move by copying took what came behind its copy](a-move-by-copying-took-what-came-behind-its-copy.md)
- [A mapping's stores were not saved by the timer](a-mappings-stores-waited-for-linux.md)
- [A lost lock did not stop another user's write](a-lost-lock-did-not-stop-another-users-write.md)
- [A loop over `runs/*/temp` took a file that came from beside one](a-loop-took-a-move-from-beside-its-directory.md)
- [A long walk ended its own delete's guard](a-long-walk-ended-its-own-deletes-guard.md)
- [A delete took a move, where Linux named neither process](an-unnamed-delete-took-an-unnamed-move.md)
- [A lock's holder took a replaced file for linked](locker-takes-a-replaced-file-for-linked.md)
- [A kept save of format 3 could not be sent](format-3-kept-save-cannot-be-resaved.md)
- [A long loop of `rm` lost its guard](a-long-loop-lost-its-guard-to-a-reused-process-number.md)
- [A take-over moved a running job to a trial restore](a-take-over-moves-a-job-to-a-trial-restore.md)
- [`mv` to another file system swallowed an arrival](mv-to-another-mount-swallows-an-arrival.md)
- [A move by copying swallowed a file that was published twice](move-by-copy-swallows-a-republished-file.md)
- [A descriptor read and changed another user's file that had been put over its own](a-descriptor-read-another-users-successor.md)
- [A full spool lost the bytes of a failed save](a-full-spool-lost-a-failed-save.md)
- [Taking a lock reverted the last byte of a changed mapping](a-lock-reverted-a-mapped-byte.md)
- [A patch from an undone version overwrote unseen bytes without the trash](a-patch-from-an-undone-version-skipped-the-trash.md)
- [A token that might not discard trash destroyed an item by restoring it](a-restore-could-discard-an-item.md)
- [A rewrite whose save was in doubt changed its successor](a-rewrite-in-doubt-changed-its-successor.md)
- [A file that was gone came back, over the one that had its name](a-scratch-file-overwrote-a-real-one.md)
- [A write with `O_SYNC` returned with nothing saved](a-synchronous-write-was-not-saved.md)
- [A truncation cut off what another mount appended after it](a-truncation-cut-off-later-appends.md)
- [A write at an offset cut off appends that had been saved in doubt](a-write-at-an-offset-cut-appends-in-doubt.md)
- [An open file was patched into the one that a restore of `/` had put there](an-open-file-patched-a-restored-one.md)
- [An overwrite skipped the trash while another descriptor was open](overwrite-skips-the-trash-while-the-file-stays-open.md)
- [Ranks that wrote the same header lost their parts](ranks-with-one-header-lose-their-parts.md)
- [A reader's lock mixed two rewrites](readers-lock-mixes-two-rewrites.md)
- [A replaced output reached the trash with holes, and its `close` succeeded](replaced-output-has-holes.md)
- [A replacing save took the place of a directory](save-replaced-a-directory.md)
- [The timer emptied a file whose first save was in doubt](the-timer-emptied-a-file-whose-save-was-in-doubt.md)
- [`rm -r` on a mount took a file that was moved in meanwhile](mount-rm-rf-swallows-a-file-moved-in-meanwhile.md)
- [A long loop of `rm` lost its guard after a minute](long-rm-loop-loses-its-guard-after-a-minute.md)
- [`find | xargs -n 1 rm -r` took an arrival](rm-of-each-listed-directory-swallows-an-arrival.md)
- [`rsync --delete` took an arrival in silence](rsync-delete-swallows-an-arrival-in-silence.md)
- [A queue's consumer was refused every job after its first](queue-consumer-is-refused-after-a-glob-above.md)
- [A job was refused a result that it had read](a-job-is-refused-the-result-that-it-has-read.md)
- [A driver that had read its inputs could not clear up](a-driver-that-read-its-inputs-cannot-clear-up.md)
- [A consumer that pruned its queue, or took one job at a time, was refused](a-queues-consumer-is-still-refused.md)
- [A consumer was refused a file that it had read](a-consumer-is-refused-a-file-that-it-has-read.md)
- [A rename within a directory that had arrived dropped the guard](a-rename-within-an-arrival-drops-its-guard.md)
- [A loop that had a child list for it swallowed an arrival](a-loop-that-lists-by-a-child-swallows-an-arrival.md)
- [A second listing of the top ended a loop's guard](a-second-look-at-the-top-ends-a-deletes-guard.md)
- [Two programs held the flock of a directory that had been moved](directory-lock-held-twice-after-move.md)
- [rclone's own retry swallowed an arrival](rclone-delete-swallows-an-arrival.md)
- [Other loops swallowed an arrival](rm-loop-swallows-an-arrival-by-other-routes.md)
- [A loop over the output of ls swallowed an arrival](rm-of-each-listed-directory-swallows-an-arrival.md)
- [The consumer of two queues was refused](consumer-of-two-queues-is-refused.md)
- [Removals by name were taken for one delete](removals-by-name-are-taken-for-a-walk.md)
- [The clean-up of a second task was refused](clean-up-of-a-second-directory-is-refused.md)
- [A script could not remove what it had renamed itself](make-cannot-remove-what-it-renamed.md)
- [A `stat` undid the last byte of a mapping](mapped-last-byte-is-undone.md)
- [A second `msync` in an outage dropped its pages](msync-in-an-outage-drops-pages.md)
- [A lost lock dropped another program's mapped pages](lost-lock-drops-mapped-pages.md)
- [`ln` of a mapped file cloned its old bytes](ln-of-a-mapped-file-clones-old-bytes.md)
- [A failed save outlived its lock](failed-save-outlives-its-lock.md)
- [`cp` of an imported file stored nothing](cp-of-an-imported-file-stores-nothing.md)
- [A delete through a second endpoint, or by a renamed rm, swallowed a move](a-delete-with-no-known-listing-swallows-a-move.md)
- [A failed lookup unmounted a read-only bind](a-failed-lookup-unmounted-a-bind.md)
- [`posix_fallocate` zeroed another mount's bytes](posix-fallocate-zeroed-another-mounts-bytes.md)
- [A write through a shared descriptor outlived a lost lock](a-shared-descriptor-outlived-a-lost-lock.md)

**Wrong answers**

- [A frozen mount writes by a stale walk as its term ends](a-frozen-mount-writes-as-its-term-ends.md)
- [An item passed for whole though it began as an unfinished copy](an-item-forgot-its-writers-own-copy.md)
- [Set-id bits outlasted `copy_file_range` and `fallocate`](set-id-bits-outlasted-a-copy-range.md)
- [One name at a mount's root read as empty](one-name-at-the-root-read-as-empty.md)
- [Jobs that emptied a file and then locked it were mixed](jobs-that-emptied-and-then-locked-were-mixed.md)
- [Another machine's `touch` unmounted a bind on a file](anothers-touch-unmounted-a-bound-file.md)
- [An asynchronous reader never saw appends](an-asynchronous-reader-never-saw-appends.md)
- [A take-over sent a lock's waiters to the back of the queue](a-take-over-sent-waiters-to-the-back.md)
- [A running program was overwritten after a `chmod` elsewhere](a-running-program-was-overwritten-after-a-chmod.md)
- [An input that was opened again gave old bytes](a-reopened-input-gave-old-bytes.md)
- [A full spool hid a failed save, and stalled a take-over](a-full-spool-hid-a-failed-save.md)
- [A file without another rank's part passed for whole](a-file-without-a-ranks-part-passed-for-whole.md)
- [A directory above a token's path had the wrong owner, and shut users out](a-directory-above-a-tokens-path-had-the-wrong-owner.md)
- [Writes after a link and an unlink go to the trash](writes-after-a-link-and-an-unlink-go-to-the-trash.md)
- [A header over reserved zeros dropped a rank](a-header-over-reserved-zeros-drops-a-rank.md)
- [A rank won the file back from a closed one, and nobody was told](a-rank-wins-back-from-a-closed-one.md)
- [A job that writes out of order is mixed with another over its zeros](a-job-with-gaps-mixes-over-zeros.md)
- [A reader got zeros beside a truncation](reader-gets-zeros-beside-a-truncation.md)
- [A failed open left an untouched file unfinished](failed-open-spoils-an-untouched-file.md)
- [A rewrite after a failed close stayed unfinished](retry-after-a-failed-close-stays-unfinished.md)
- [A kept save landed in the file that a rerun had emptied](kept-save-lands-in-the-reruns-emptied-file.md)
- [A kept save undoes a later `chmod`](kept-rewrite-undoes-a-later-chmod.md)
- [A `close` fails for a file that its own mount has removed](a-close-fails-for-a-file-that-its-mount-has-removed.md)
- [A file's maker parted from a rival under its own lock](a-maker-parted-under-its-own-lock.md)
- [A loser judged its gaps by its last look](a-loser-judged-its-gaps-by-its-last-look.md)
- [Another program's lock made a rank's part whole](another-programs-lock-makes-a-ranks-part-whole.md)
- [A log's maker spoiled a job's output](a-logs-maker-spoils-the-jobs-output.md)
- [An abandoned edit left a winner's file unfinished](an-abandoned-edit-left-a-winner-unfinished.md)
- [The header of a closed output was changed in place](a-closed-outputs-header-was-changed-in-place.md)
- [Two small rewrites were mixed over zeros](small-rewrites-mix-over-zeros.md)
- [An unlock's save never followed a restore](an-unlocks-save-never-followed-a-restore.md)
- [A lock after a restore showed old bytes](a-lock-after-a-restore-shows-old-bytes.md)
- [A rank was dropped, and no call failed](a-rank-is-dropped-and-no-call-fails.md)
- [A repeated save of a `Writer` landed after its lock had ended](a-repeated-save-landed-after-its-lock.md)
- [An old spool finished a part after a restore](old-spool-finishes-a-part-after-a-restore.md)
- [`RWF_APPEND` and `RWF_NOAPPEND` were ignored](pwritev2s-flags-of-appends-were-ignored.md)
- [`Writer.CopyRange` committed after its lock was released](a-copy-range-committed-after-its-lock.md)
- [A rival's zeros passed for filler](a-rivals-zeros-passed-for-filler.md)
- [A removed file was not finished by the next mount](a-removed-file-was-not-finished-by-the-next-mount.md)
- [A job that had won its file back was mixed with a later rewrite](a-winner-was-mixed-with-a-later-rewrite.md)
- [An unwritten scratch file stayed unfinished](an-unwritten-scratch-file-stayed-unfinished.md)
- [A rival that had parted in the trash had no home](a-parted-rival-had-no-home.md)
- [A second restore cut a writer off for good](a-second-restore-cuts-a-writer-off-for-good.md)
- [A lock kept a job from its restored file](a-lock-kept-a-job-from-its-restored-file.md)
- [A job that had only emptied its file went along with a neighbour's lock](an-emptier-went-along-with-a-neighbours-lock.md)
- [A removed file of ranks came back as one rank's part](a-removed-file-of-ranks-is-restored-as-one-ranks-part.md)
- [`dd` and `rsync` made a whole file of a part](dd-makes-a-whole-file-of-a-part.md)
- [A removed log dropped appends after a truncation](removed-log-drops-appends-after-a-truncate.md)
- [A lock's holder followed a restore without its lock](restored-file-has-two-lock-holders.md)
- [An idle writer brought a private file's bytes to its old path](idle-writer-copies-a-private-file-to-its-old-path.md)
- [A writer that followed a restore undid a later chmod](restored-writer-undoes-a-later-chmod.md)
- [A busy writer did not follow a restore](busy-writer-does-not-follow-a-restore.md)
- [A resave to a restored log appended twice](resave-to-a-restored-log-appends-twice.md)
- [A restored log lost its writer when it was emptied](restored-log-that-is-emptied-loses-its-writer.md)
- [Writers that emptied a removed file had no home](removed-file-rewritten-in-place-has-no-home.md)
- [A writer that never emptied a file counted as a rival](a-writer-that-never-emptied-a-file-was-a-rival.md)
- [A mix of two rivals was whole in the trash](a-mix-of-rivals-was-whole-in-the-trash.md)
- [Another rewriter's lock mixed two rewrites](a-neighbours-lock-mixed-two-rewrites.md)
- [A save that was applied unheard left a live writer](an-applied-save-left-a-live-writer.md)
- [A writer read other bytes in place of undone ones](a-writer-read-other-bytes-after-a-recovery.md)
- [A refused truncation left its descriptor a rewriter](a-refused-truncation-made-a-rewriter.md)
- [The kernel's pages turned off the check of an imported file](peek-turns-off-the-check-of-an-import.md)
- [A file that was removed under two writers came back without one's bytes](removed-under-two-writers-loses-a-write.md)
- [A file that was restored while it was open stayed unfinished](restored-while-open-stays-unfinished.md)
- [A restore missed an open file's last bytes, or brought back an earlier file](restore-picks-the-wrong-saved-item.md)
- [A restore replaced the file of a rerun](a-restore-replaces-a-reruns-file.md)
- [An old move counted as a removal](old-move-counts-as-a-removal.md)
- [An appender made an editor on its mount write into another's rewrite](appender-beside-a-rewrite.md)
- [A closed file stayed unfinished until a lost lock was given up](restore-is-unfinished-after-a-lost-lock.md)
- [`rm -r` conflicted with a close that had returned](rm-refused-after-a-short-append.md)
- [A late append set a log's mtime back](late-append-moves-mtime-back.md)
- [`cp` and `version create` missed a mount's copy of an unfinished file](clone-misses-an-unfinished-file.md)
- [An append let two rewrites mix](an-append-lets-two-rewrites-mix.md)
- [A save that had no answer was not sent again while its file stayed open](an-open-file-was-not-sent-again.md)
- [After a take-over, a file that had long been open gave `ESTALE`](a-take-over-lost-old-readers.md)
- [A log came back from the trash without other mounts' appends](a-restored-log-lacked-other-appends.md)
- [A mount kept showing an old listing of a directory that it could only pass through](a-listing-outlived-the-right-to-read.md)
- [A stat of a busy directory gave a version in which a closed file was unfinished](a-stat-of-a-busy-directory-asked-nobody.md)
- [A stat of several directories gave a version in which a closed file was unfinished](a-stat-of-several-directories-asked-about-the-last.md)
- [A large commit of an old format was replayed by the rules of format 6](a-large-old-commit-was-replayed-by-new-rules.md)
- [On a busy machine, a last close left its file unfinished](a-busy-machine-left-a-closed-file-unfinished.md)
- [With --cache, an open followed a directory that had been moved aside](a-cached-path-opened-the-wrong-file.md)
- [A file that had been closed without an error was unfinished just after an outage](a-closed-file-stayed-unfinished-after-an-outage.md)
- [After the restore of a directory, two programs could hold one lock](a-restore-let-two-hold-one-lock.md)
- [A take-over froze its mount for 30 s, and a wait for a lock failed with EHOSTDOWN](a-take-over-waited-for-a-release-to-be-heard.md)
- [A file stayed unfinished after its last close](a-closed-file-stayed-unfinished.md)
- [With --cache, cp wrote into a directory that had been moved aside, and mkdir failed in it](a-copy-went-to-the-old-directory.md)
- [A decimal comma made a quota ten times too large](a-decimal-comma-made-a-quota-ten-times-too-large.md)
- [A lock on a local file outlasted its close](a-file-lock-outlasted-its-close.md)
- [A file that is replaced while its last append is in doubt stayed unfinished](a-file-replaced-in-doubt-stays-unfinished.md)
- [A guarded finish went to another file than the one that it guarded](a-guarded-finish-went-to-another-file.md)
- [A file that joined another took its owner and mode](a-joining-file-took-anothers-owner.md)
- [A lagging read is older than an item of the trash, or a name, that was just listed](a-lagging-read-is-older-than-a-listing.md)
- [A server of format 5 passed over a newer client's conditions](a-server-of-format-5-passes-over-a-clients-conditions.md)
- [A later close forgot that the file had been sent to another process](a-later-close-forgot-a-sent-descriptor.md)
- [One reader's lock gave another reader a mix of two files](a-lock-mixed-another-readers-file.md)
- [A lock took up whatever had its file's old path](a-lock-took-up-another-file.md)
- [A lookup left a replaced file unfinished](a-lookup-left-a-replaced-file-unfinished.md)
- [A lost mark took the place of a writer who died later](a-lost-mark-takes-a-later-dead-writers-place.md)
- [A first save made its file twice](a-first-save-made-its-file-twice.md)
- [A closed output was in the trash only as unfinished](closed-output-is-only-unfinished-in-the-trash.md)
- [copytruncate left a shared log unfinished](copytruncate-leaves-a-shared-log-unfinished.md)
- [A writer that had finished came back as a dead one](finished-writer-returns-as-dead.md)
- [`flock` failed beside another opener of the lock file](flock-fails-beside-another-opener-of-a-pid-file.md)
- [A rewrite by `ftruncate` was mixed with another](ftruncate-mixes-two-rewrites.md)
- [A group member's appends missed a log that had been rotated](group-members-appends-miss-a-rotated-log.md)
- [Two rewrites were mixed if one wrote its header last](header-last-mixes-two-rewrites.md)
- [A writer that wrote nothing left a removed file unfinished](idle-writer-leaves-removed-file-unfinished.md)
- [An older release's kept save mixed two rewrites](old-kept-save-mixes-two-rewrites.md)
- [A rank that reserved room lost its part](preallocating-rank-loses-its-part.md)
- [The rank that had made a file dropped another's part](rank-that-made-the-file-drops-the-others-part.md)
- [A job that was cut off was mixed with its rerun](rerun-mixes-with-a-writer-that-was-cut-off.md)
- [A restored file lacked what another mount had written](restored-file-lacks-another-mounts-write.md)
- [Two rewrites were mixed around a truncation](rewrite-after-truncate-mixes.md)
- [Two rewrites that began alike were mixed](rewrites-that-begin-alike-are-mixed.md)
- [A take-over from an older release mixed two rewrites](take-over-from-the-old-binary-mixes-two-rewrites.md)
- [Two uses of a mark left a file unfinished](two-uses-of-a-mark-left-a-file-unfinished.md)
- [A mark in doubt was taken for a lost one](a-mark-in-doubt-was-taken-for-a-lost-one.md)
- [A mount finished the part that it joined](a-mount-finished-the-part-that-it-joined.md)
- [A mount leaves an old mark on a file that it has rewritten](a-mount-leaves-its-mark-on-a-rewritten-file.md)
- [A mount made a whole file of a dead writer's part](a-mount-makes-a-whole-file-of-a-part.md)
- [An open file that is moved elsewhere, and then replaced, is not saved to the trash](a-moved-and-replaced-file-misses-the-trash.md)
- [A file that was moved elsewhere is two files on its writer's mount](a-moved-file-is-two-files-on-its-writers-mount.md)
- [A file that had been moved away was taken for the one that a rename replaced](a-moved-file-was-taken-for-the-victim.md)
- [A file that has lost its name could have two sets of locks on one mount](a-nameless-file-has-two-sets-of-locks.md)
- [A part of an open file passed for the whole](a-part-passed-for-the-whole.md)
- [A project's token restored an old file in place of one that went with a directory above](a-projects-token-restored-a-stale-file.md)
- [A program that published its open draft by a rename got ESTALE](a-publisher-was-told-estale.md)
- [The reader of an unfinished file followed changes in place](a-reader-followed-changes-in-place.md)
- [Files of a refused `put -r` appeared after it had exited](a-refused-put-went-on-writing.md)
- [With --cache, the former name of a moved file can pass for a hard link](a-remembered-name-passes-for-a-hard-link.md)
- [A removal missed a first save in doubt](a-removal-missed-a-first-save-in-doubt.md)
- [With --cache, a repeated or exclusive open still went to a directory that had been moved aside](a-repeated-open-went-to-the-old-directory.md)
- [A file that is replaced just before its close stays unfinished in the trash](a-replaced-file-stays-unfinished-in-the-trash.md)
- [A replaced file was whole in the trash, with half of another's edit](a-replaced-file-was-whole-with-anothers-edit.md)
- [The last appends to a replaced file passed for the whole](a-replaced-files-last-appends-pass-for-the-whole.md)
- [A restore put half a file in place of the whole](a-restore-brought-half-a-file.md)
- [A restore from the trash just after a job's end brought back its unfinished part](a-restore-just-after-a-close-brought-the-part.md)
- [After a directory was restored, a lock in it had two holders](a-restored-directory-gave-a-lock-two-holders.md)
- [A restored tree had the inode numbers of the tree that was moved aside](a-restored-tree-shared-inode-numbers.md)
- [A rewrite in doubt undoes a `chmod` that was made elsewhere](a-rewrite-in-doubt-undoes-a-chmod.md)
- [A rewrite undoes a `chmod` that comes just before it](a-rewrite-undoes-a-chmod-that-comes-just-before.md)
- [A save came between the two parts of an append](a-save-came-between-the-parts-of-an-append.md)
- [A first save in doubt is not followed through a move](a-save-in-doubt-is-not-followed-through-a-move.md)
- [After a lock, a file that had shrunk ended in zeros](a-shrunken-file-ended-in-zeros.md)
- [Part of a large synchronous append was made twice, with no error](a-synchronous-append-was-made-twice.md)
- [A synchronous append of 1 MiB was torn](a-synchronous-append-was-torn.md)
- [A program with a Unix socket can leave a closed file unfinished](a-unix-socket-leaves-a-closed-file-unfinished.md)
- [A version could have a name that `--at` reads as a time](a-version-could-be-named-as-a-time.md)
- [A walk recorded an old directory's child under a newer directory](a-walk-went-on-in-another-directory.md)
- [A write after a long append missed its offset](a-write-after-a-long-append-missed-its-offset.md)
- [A write that was on its way committed after its lock was released](a-write-outlived-its-lock.md)
- [A write that asked not to append did](a-write-that-asked-not-to-append-did.md)
- [A writer undid a `chmod` or `chown` that was made elsewhere](a-writer-undoes-a-chmod-made-elsewhere.md)
- [A wrong guess at a path answered the next system call](a-wrong-guess-answered-the-next-call.md)
- [An append through the kernel's cache was torn](an-append-through-the-cache-was-torn.md)
- [An empty file stood in for a moved one](an-empty-file-stood-in-for-a-moved-one.md)
- [On an older kernel, any Unix socket passed for the open file](an-older-kernels-socket-passed-for-the-file.md)
- [The unanswered release of a lost lock dropped the fence](an-unanswered-release-dropped-the-fence.md)
- [An unlock saved only what was written through the locked descriptor](an-unlock-saved-one-descriptor.md)
- [A copied range mixed versions, or was refused after it had overwritten](copied-range-mixed-versions.md)
- [With --cache, cp skipped a file that nobody had replaced](cp-skipped-a-file-that-nobody-had-replaced.md)
- [Times far from now wrapped around](far-times-wrapped-around.md)
- [`View.FS` reads the wrong file through `..` after a symlink](fs-reads-the-wrong-file-through-dots.md)
- [The version that a transaction named lacked what it had just published](named-version-lacked-its-own-write.md)
- [A save that was tried again with the same transaction appended twice](repeated-save-appended-twice.md)
- [Files made by the user who mounted stored no owner](the-mounters-files-had-no-owner.md)
- [Two jobs that published one name got a mix of both files](two-publishers-mixed-their-files.md)
- [Two jobs that made one file with O_TRUNC left a mix of both](two-rewrites-of-a-new-file-were-mixed.md)
- [What a mapping wrote was stale after its program's exit](mapped-output-is-stale-after-exit.md)
- [An open with no lookup read old bytes](open-without-lookup-reads-old-bytes.md)
- [An appender's position was wrong under a lock](append-offset-is-stale-under-a-lock.md)
- [A lock showed old bytes after an outage](lock-shows-old-bytes-after-an-outage.md)
- [A pause of the servers cut a shell's glob short](a-shells-glob-is-cut-short-by-a-pause.md)
- [A lock that had failed stayed held](failed-lock-stays-held.md)
- [A save that was sent again replaced a later file](resend-overwrites-a-later-file.md)
- [A large put committed after its lock's release](a-large-put-commits-after-its-lock-is-released.md)
- [A write-back undid a time that had been set](utime-after-mapped-writes-is-undone.md)
- [A truncation that had been refused happened later](refused-truncation-happens-later.md)
- [A mount ignored conditions that a local disk heeds](a-mount-ignored-conditions-that-a-disk-heeds.md)
- [A kept save undid a later chmod, or was refused after a rename](a-kept-save-undid-a-later-chmod.md)
- [The second guard let four deletes through](the-second-guard-let-four-deletes-through.md)
- [Writers that had each emptied a file were mixed, or left it unfinished](writers-that-each-emptied-a-file-were-mixed.md)
- [A second emptying let a part pass for whole](a-second-emptying-let-a-part-pass-for-whole.md)

**Access**

- [`SaveTo` with `Replace` opened a private file again](saveto-replace-reopens-a-private-file.md)
- [A descriptor came to read and write another user's private file](a-descriptor-reached-a-private-successor.md)
- [A put over a private file made it readable by all](a-put-opened-a-private-file.md)
- [`token revoke` returns before it has dropped the token's locks](a-revocation-leaves-locks.md)
- [A client without the CA sent its secret in clear](a-secret-was-sent-in-clear.md)
- [An allowance tells a token the totals of the whole tree](an-allowance-tells-the-totals-of-the-tree.md)
- [An outcome told a token of totals and names that it may not read](an-outcome-told-of-what-its-token-may-not-read.md)
- [Failed saves went to another user's directory in a shared spool](failed-saves-went-to-another-users-directory.md)
- [Refused clones tell a token the totals of the tree](refused-clones-tell-the-totals-of-the-tree.md)
- [The disk cache used a file that another user had planted](the-disk-cache-used-a-planted-file.md)
- [A rename replaced another user's file in a sticky directory](rename-replaces-anothers-file-in-a-sticky-directory.md)

**Waits, refusals and cost**

- [The shorter rerun of a file that begins with a zero was unfinished](a-rerun-of-an-mp4-was-unfinished.md)
- [A job that had closed its file counted as a locker's rival](a-closed-job-counted-as-a-lockers-rival.md)
- [Snakemake could not remove a temporary output](snakemake-could-not-remove-a-temporary-output.md)
- [Lockers and emptyings on two mounts waited for each other](lockers-and-emptyings-waited-for-each-other.md)
- [Linux's one retry of an open was spent twice](linuxs-one-retry-was-spent-twice.md)
- [Four seeds of the twins failed](four-seeds-of-the-twins-failed.md)
- [An idle working directory was lost under a short history](an-idle-working-directory-was-lost.md)
- [A reader's lock left a removed file unfinished](a-readers-lock-left-a-removed-file-unfinished.md)
- [A kept edit was refused after a move](kept-edit-is-refused-after-a-move.md)
- [A waiting truncation blocked deletes in a full bucket](a-waiting-truncation-blocks-deletes-in-a-full-bucket.md)
- [The rename of a busy log blocked deletes in a full bucket](a-busy-logs-rename-blocks-deletes-in-a-full-bucket.md)
- [A copy of a link cannot be written](a-copy-of-a-link-cannot-be-written.md)
- [Closes time out one after another](closes-time-out-one-after-another.md)
- [A late finish tripped a guard](a-late-finish-tripped-a-guard.md)
- [A waiting create blocked deletes in a full bucket](a-waiting-create-blocks-deletes-in-a-full-bucket.md)
- [A restore of its directory ended a project's mount](restore-of-its-root-ends-a-projects-mount.md)
- [An old move of a successor failed a close](an-old-move-of-a-successor-failed-a-close.md)
- [A rival parted over a third writer's bytes](a-rival-parted-over-a-third-writers-bytes.md)
- [A save that took longer than its client's timeout was never made](a-slow-save-is-never-made.md)
- [A mount grew by 3 KiB for each file that it created](created-files-were-never-pruned.md)
- [A mount that had waited long for a lock kept it from the next waiter](a-long-waiter-kept-its-lock-from-the-next.md)
- [With --cache, a removed file that was being saved failed an open at its path](a-busy-removed-file-failed-an-open-at-its-path.md)
- [A busy thread held up the saves of a file](a-busy-thread-held-up-saves.md)
- [With --cache, an open by path gave ESTALE](a-cached-open-gave-estale.md)
- [A close failed after the program's own unlink or rename](a-close-failed-after-its-own-unlink.md)
- [A damaged spare displaced a slow, good copy](a-damaged-spare-displaced-a-slow-good-copy.md)
- [A diff was refused for what it had read ahead](a-diff-was-refused-for-its-own-read-ahead.md)
- [A fast timer kept a program from a lock that was free](a-fast-timer-kept-a-program-from-a-free-lock.md)
- [A hangup killed the mount](a-hangup-killed-the-mount.md)
- [Acquire panicked on a grant under a lease that had been given up](a-late-grant-panicked.md)
- [A lookup that waited for a save could not be killed](a-lookup-behind-a-save-could-not-be-killed.md)
- [A new token's first call is reset if it is large](a-new-tokens-large-first-call-is-reset.md)
- [A gateway's page of 81 bytes stopped a server](a-page-of-81-bytes-stopped-a-server.md)
- [A process conflicted with its own fcntl lock](a-process-waited-for-its-own-lock.md)
- [The watch of a quiet tree expires](a-quiet-watch-expires.md)
- [A rename panicked when its source's close had just failed](a-rename-panicked-after-a-failed-close.md)
- [A save to the trash is built in the live tree](a-save-to-the-trash-is-built-in-the-live-tree.md)
- [Two tokens, or one move, passed the share of totals](a-share-was-passed-in-one-batch.md)
- [A signal does not end a wait for a lock that began in an outage](a-signal-does-not-end-a-wait-begun-in-an-outage.md)
- [A silent store held a close past its timeout](a-silent-store-held-a-close-past-its-timeout.md)
- [A small request closed the connection of a token at its limit](a-small-request-closed-a-full-tokens-connection.md)
- [A small write makes a commit that no watcher can get past](a-small-write-makes-a-huge-commit.md)
- [A mount that stopped unmounted its successor](a-stopping-mount-unmounted-another.md)
- [A stream that broke after each first message went on for ever](a-stream-that-broke-after-its-first-message-went-on-for-ever.md)
- [A thin link is not always seen to be thin](a-thin-link-is-not-always-seen-to-be-thin.md)
- [A PUT is sent again while the store asks for less](a-throttled-put-is-sent-again.md)
- [With a history of seconds, the close of a moved or removed file fails](a-very-short-history-fails-a-close.md)
- [A wait for a lock stood behind a close, deaf to signals](a-wait-for-a-lock-stood-behind-a-close.md)
- [A watch goes silent](a-watch-goes-silent.md)
- [An idle link was taken for a thin one](an-idle-link-was-taken-for-a-thin-one.md)
- [A client with short deadlines never leaves a server that is cut off](an-impatient-client-stays-with-a-cut-off-server.md)
- [An older binary called new commits malformed](an-older-binary-called-new-commits-malformed.md)
- [An open file could not be read once the history had passed](an-open-file-expired-with-the-history.md)
- [A file that was being written was lost from sight when its move left the history](an-open-file-was-lost-when-its-move-left-the-history.md)
- [An open by path gave ESTALE for a file that had just been removed and closed](an-open-met-a-file-that-had-just-been-closed.md)
- [A client's later writes kept out the one that it waited for](later-writes-kept-an-inquiry-out.md)
- [No alert said that the bucket was full](no-alert-for-a-full-bucket.md)
- [One endpoint's wrong clock spoiled signatures for the others](one-endpoints-clock-spoils-the-others.md)
- [One process with very many descriptors put every close on its machine in doubt](one-process-put-every-close-in-doubt.md)
- [One token took all the room for writes that wait](one-token-took-the-room-of-waiting-writes.md)
- [One token's waiting writes held up every other token's](one-tokens-waiting-writes-held-up-others.md)
- [A token's open listings kept its next one out](open-listings-kept-the-next-one-out.md)
- [Packs that hung held up others](packs-that-hung-held-up-others.md)
- [ReadFile of a huge sparse file killed the program](readfile-of-a-sparse-file-panics.md)
- [Messages that the server had refused closed their connection in the end](refused-messages-close-a-connection.md)
- [A removed file refused its 16,001st scattered write](removed-file-refused-writes.md)
- [A removed log of some megabytes could not be saved to the trash](removed-log-could-not-be-saved.md)
- [systemd does not restart a server that panics](systemd-does-not-restart-a-server-that-panics.md)
- [Threads outside the mount's PID namespace share one retry of an open](threads-of-another-namespace-share-one-retry.md)
- [A file of tiny extents took its reader's memory](tiny-extents-took-a-readers-memory.md)
- [Work on locks and marks is not counted](work-on-claims-is-not-counted.md)
- [A busy holder lost its lock to a slow store](a-busy-holder-loses-its-lock-to-a-slow-store.md)
- [A second waiting thread never got a free range](second-waiting-thread-never-gets-a-free-lock.md)
- [Half-read listings took megabytes each](open-listings-have-no-bound.md)
- [A dropped save left a live writer](dropped-save-leaves-a-live-writer.md)
- [An open file could not be read once its version had expired](open-file-unreadable-after-its-version-expires.md)
- [An unlinked file grew its mount without bound](unlinked-file-grows-the-mount.md)
- [A harmless signal failed a change in an outage](a-harmless-signal-failed-a-change-in-an-outage.md)
- [Shared mappings failed before Linux 6.6](mappings-failed-before-linux-6.6.md)
- [A renamed run's files could not be removed by their new paths](a-renamed-runs-files-could-not-be-removed.md)
- [An emptying displaced a writer that had closed](an-emptying-displaced-a-writer-that-had-closed.md)
- [A close without an answer left no note of its finish](a-close-without-an-answer-left-no-note.md)
- [A waiter that had been silent starved under short epochs](a-waiter-that-had-been-silent-starved.md)

**Faults of tests**

- [A test of the benchmark's checker failed when its lie was never told](a-lie-that-was-never-told.md)
- [The benchmark took a failed close for a write that never happened](bench-takes-a-failed-close-for-no-write.md)
- [A test of pins failed now and then, because its server dropped the connection](a-scripted-server-drops-a-client-that-pings.md)
- [A test that maps a file of its own mount hung for good](a-test-that-maps-its-own-mount-hung.md)
- [The test of unfinished messages raced itself](the-test-of-unfinished-messages-raced-itself.md)
- [Torture deadlocked itself, and reported a broken promise](torture-deadlocks-itself.md)
- [Torture passed a mount on which every read failed](torture-passes-a-mount-that-cannot-read.md)

## The S3 endpoint

**Lost data**

- [A slow delete outlasted the minute at another endpoint](a-slow-delete-outlasted-the-minute-at-another-endpoint.md)
- [A second endpoint did not see that a delete had begun](a-second-endpoint-did-not-see-a-delete.md)
- [A gateway's page acknowledged a server's PUT](a-gateways-page-acknowledged-a-commit.md)
- [A restart of the endpoint ended a delete's guard](an-endpoints-restart-ends-a-deletes-guard.md)
- [A batch delete took an empty ETag for no condition](s3-batch-delete-passed-over-an-empty-etag.md)
- [A completion that raced with an abort made an object of emptied parts](s3-complete-after-an-abort-makes-an-object-of-emptied-parts.md)
- [An empty folder that was deleted through S3 skipped the trash](s3-folder-skipped-the-trash.md)
- [Uploads through one form replaced each other](s3-form-uploads-replace-each-other.md)
- [A form with no file chosen emptied the object](s3-form-with-no-file-emptied-the-object.md)
- [S3 took a put that stated no length for an empty one](s3-put-of-no-length-emptied-the-object.md)
- [An S3 request that was not understood replaced or deleted the object](s3-request-not-understood-replaces-the-object.md)
- [A request for something else was carried out as a plain put or delete](s3-took-another-request-for-a-plain-put.md)
- [A delete by prefix took a run that had been swapped in](s3-delete-swallows-a-file-moved-in-meanwhile.md)
- [An S3 client could not delete a new prefix that it had just listed](s3-cannot-delete-a-new-prefix-that-it-has-just-listed.md)
- [The reader of a truncated file's copy was sent the bytes that were cut off](a-copy-of-a-truncated-file-leads-to-the-cut-bytes.md)
- [The reader of a copied range was sent bytes from beside it](reader-fetches-another-files-bytes.md)
- [Through S3, the clean-up of a second prefix was refused](s3-clean-up-of-a-second-prefix-is-refused.md)
- [An abort in a bucket's clone ended the original's upload](s3-abort-in-a-clone-spoils-the-upload.md)

**Wrong answers**

- [s3cmd stored the stand-in for a sum](s3cmd-stored-the-stand-in-for-a-sum.md)
- [A batch delete passed over the elements that it did not know](s3-batch-delete-passed-over-an-element.md)
- [S3 compared a list of ETags as one tag](s3-compared-a-list-of-tags-as-one.md)
- [A completion passed over a part, and a change of tags over a tag](s3-complete-passed-over-a-part.md)
- [A copy took part of its source's key for a version](s3-copy-takes-part-of-a-key-for-a-version.md)
- [A quota vanished with its directory's last key](s3-delete-takes-a-quota-away.md)
- [An empty part comes with the checksum of its whole object](s3-empty-part-had-the-objects-checksum.md)
- [A form's later fields were stored as part of its file](s3-form-stores-later-fields-in-the-file.md)
- [An ETag and metadata outlasted the bytes that they described](s3-label-outlasts-the-bytes.md)
- [A listing looped, or skipped keys, at a name that XML cannot hold](s3-listing-loops-at-a-name-that-xml-cannot-hold.md)
- [A directory that cannot be a key was listed as empty](s3-odd-prefix-lists-as-empty.md)
- [A delete's body, and two checksums, were passed over](s3-passed-over-a-body-or-a-checksum.md)
- [S3 takes an empty version for the newest](s3-took-an-empty-version-for-the-newest.md)
- [A key outside a directory's name got 503 for good](s3-outside-a-name-is-unavailable.md)
- [A named directory without its slash was called another directory](s3-refuses-a-named-directory-without-its-slash.md)
- [A rewritten object was still served as gzip](s3-keeps-gzip-header-after-a-rewrite.md)
- [s3cmd sync keeps stale bytes](s3cmd-sync-keeps-stale-bytes.md)

**Access**

- [Another token replaces a part of an upload](s3-another-token-replaced-a-part.md)
- [A move through S3 opened a run's private directory](s3-move-of-a-run-opens-its-private-directory.md)
- [A move through S3 gave a file to the group that it was kept from](s3-move-gives-a-file-to-the-labs-group.md)
- [An upload made a moved private directory again, open to all](an-upload-remakes-a-moved-private-directory.md)
- [An encoded slash got round the bound on XML](s3-encoded-slash-lifts-the-bound-on-xml.md)
- [A copy in parts showed a private file to every user of a mount](s3-parts-showed-private-bytes.md)
- [A streamed chunk with a false signature was saved](s3-streamed-chunk-with-a-false-signature.md)
- [A large copy through S3 made a private file public](s3-move-of-a-large-file-makes-it-public.md)
- [A private directory went with its last key](s3-delete-drops-a-private-directory.md)
- [An endpoint ignored the new token in its file](s3-endpoint-ignores-its-new-token.md)

**Waits, refusals and cost**

- [A key could not take the name of a directory that had been emptied](a-key-could-not-take-an-emptied-directorys-name.md)
- [A write without the right ended as unknown if it had been sent twice](a-repeated-write-was-unknown-and-not-denied.md)
- [Reads of missing objects held up all other reads](missing-objects-held-up-reads.md)
- [Current S3 clients failed at random over HTTPS](s3-connection-out-of-step-after-a-chunked-put.md)
- [A token that may not delete could not end a copy of over 1,000 parts](s3-copy-of-many-parts-cannot-be-ended.md)
- [S3 could not delete a `dir/` key while the store was full](s3-folder-cannot-be-deleted-from-a-full-store.md)
- [Whoever had a presigned link could exhaust the S3 endpoint's memory](s3-form-fields-held-without-bound.md)
- [A large upload was accepted part by part, and could not be completed](s3-large-upload-cannot-be-completed.md)
- [An S3 listing of long keys fails, and a long page is not counted](s3-listing-of-long-keys-fails.md)
- [The S3 endpoint refuses a link that repeats its headers](s3-refuses-a-link-that-repeats-its-headers.md)
- [The S3 endpoint refused the parts of MinIO's client for Go](s3-refuses-minio-trailing-checksums.md)
- [A repeated completion answers `NoSuchUpload` though the object was made](s3-repeated-completion-denied-the-upload.md)
- [The second page of a listing of uploads always failed](s3-second-page-of-uploads-fails.md)
- [One token's stalled XML took all of the S3 endpoint's requests](s3-stalled-documents-take-every-request.md)
- [The refusal of a wrong `x-amz-mp-object-size` swapped its numbers](s3-swapped-the-sizes-in-a-refusal.md)
- [An upload is kept where its token cannot read it](s3-upload-kept-where-it-cannot-be-read.md)
- [A directory with only the remains of an upload was a common prefix](s3-lists-the-remains-of-an-upload-as-a-prefix.md)
- [A part copy with the range `bytes=N-` was refused as incomplete](s3-part-copy-refuses-an-open-range.md)

## Backups

**Lost data**

- [A second restore deleted the commits of a live tree](a-second-restore-deleted-a-live-trees-commits.md)
- [A follower kept no hourly or daily backups of a damaged tree](a-follower-kept-no-hourly-backups-of-a-damaged-tree.md)
- [A rehearsed restore pushed out the backups of the real one](trial-restore-pushes-out-the-real-backups.md)
- [`backup get` stopped at a lost block of a directory](backup-get-stops-at-a-lost-block.md)
- [One rotted bit in a manifest voided its backup](one-rotted-manifest-voids-a-backup.md)
- [A lost manifest voided its backup](a-lost-manifest-voids-a-backup.md)
- [One 404 dropped a pack from a backup that was listed as complete](one-404-drops-a-pack-from-a-complete-backup.md)
- [A backup to SeaweedFS stored a body that was damaged on the way](backup-stores-a-body-damaged-on-the-way.md)
- [One lost list made a whole backup useless](one-lost-list-voids-a-backup.md)
- [A backup replaced a lost pack by a damaged one, and gave it a new hash](backup-copies-damage-over-a-lost-pack.md)
- [A full backup, and the prune after it, passed an object that had rotted](backups-succeed-over-a-rotted-object.md)
- [A backup succeeded without an object that its place had lost](a-backup-succeeded-without-a-lost-object.md)
- [A follower's prune deleted the backup that its next one built on](a-followers-prune-deleted-its-own-base.md)
- [A backup of a damaged tree left out a fresh pack](a-backup-of-a-damaged-tree-left-out-a-fresh-pack.md)
- [A backup or a restore succeeded with holes](a-backup-skips-deleted-objects.md)
- [A backup that began during a prune succeeded with a hole](a-backup-that-begins-during-a-prune-has-holes.md)
- [A cluster could start in the place of the backups, and collect them](a-cluster-starts-among-the-backups.md)
- [A backup that a prune overlapped succeeded with holes](a-prune-makes-holes-in-a-backup-under-way.md)
- [A restore copied a rotten pack in silence](a-restore-copied-a-rotten-pack-in-silence.md)
- [The backups of a trial restore pushed out those of the real tree](a-trial-restore-pushed-out-the-real-backups.md)
- [A backup of a damaged tree spoiled the later backups of the mended one](damage-beneath-damage-spoils-later-backups.md)
- [A prune deleted another tree's only backup](prune-deletes-another-trees-backup.md)
- [A prune that failed had deleted the only good backup](prune-deletes-before-it-looks.md)

**Wrong answers**

- [A restore started the servers, and then refused its backup](a-restore-started-the-servers-and-then-refused-its-backup.md)
- [`backup get` took hidden objects for lost](backup-get-took-hidden-objects-for-lost.md)
- [A follower pruned the backup that was being restored](follower-prunes-the-backup-that-is-being-restored.md)
- [A restore that might not write among the backups took a prune for damage](a-reader-that-may-not-write-takes-a-prune-for-damage.md)
- [Backups at PLACE/backups spoilt those at PLACE](a-place-within-a-place-spoils-its-listing.md)
- [A prune was refused for one rotted copy of two](prune-is-refused-for-one-rotted-spare.md)
- [A file that was closed before a backup was unfinished in it](backup-has-a-closed-file-unfinished.md)
- [Under `--ack replicated`, `backup get` failed and every backup was a full one](backups-of-a-replicated-tree-could-not-be-read.md)
- [A gateway's page acknowledged a delete](a-gateways-page-acknowledged-a-delete.md)
- [A restore passed over the backup that had just finished](a-restore-passed-over-the-newest-backup.md)
- [`relocate` moved a tree in with its restored backup](a-tree-moves-in-with-its-restored-backup.md)
- [An empty flag meant the whole tree, or the newest backup](an-empty-flag-meant-the-default.md)
- [An open file was read on in a tree that had gone back](an-open-file-was-read-on-in-a-tree-that-had-gone-back.md)

**Access**

- [`backup get` opened files that a directory above had kept private](backup-get-opens-private-files.md)
- [`backup get` changed modes](backup-get-changes-modes.md)
- [A restore revived revoked tokens, and preferred an incomplete backup](a-restore-revived-revoked-tokens.md)

**Waits, refusals and cost**

- [A restore could not be run again beside a follower](a-restore-could-not-be-rerun-beside-a-follower.md)
- [A follower never pruned a place that was full](a-follower-never-pruned-a-full-place.md)
- [A large undelete left `backup --follow` behind](an-undelete-left-the-follower-behind.md)
- [A follower that started beside a sick server exited](a-follower-that-starts-beside-a-sick-server-exits.md)
- [A new binary's backup of an old tree shut the old release out of its backups](new-backup-of-an-old-tree-shuts-out-the-old-release.md)
- [A follower's prune stopped every long single backup](followers-prune-stops-every-long-backup.md)
- [On MinIO, a follower's prune still stopped a long backup](followers-prune-stops-a-long-backup-on-minio.md)
- [`init --beside` locked up a place of backups](init-beside-locks-up-a-place-of-backups.md)
- [`backup` ignored AWS_REGION](backup-ignores-the-sdks-region.md)
- [A wrong clock stopped `backup` and `recover`](clock-skew-stops-backup-and-recover.md)
- [A follower never backed up again after `relocate`, and never exited](follower-never-backs-up-after-relocate.md)
- [A backup's work follows the size of the tree](a-backup-asks-about-every-chunk.md)
- [A deep tree counted as damaged, and was not backed up](a-deep-tree-counts-as-damaged.md)
- [A chunk of over 1 GiB failed every backup](a-huge-chunk-fails-every-backup.md)
- [A lost pack that nothing needed made every backup incomplete](a-lost-dead-pack-made-every-backup-incomplete.md)
- [A prune took another's work for damage](a-prune-took-anothers-work-for-damage.md)
- [A restore took one bad copy for a loss](a-restore-took-one-bad-copy-for-a-loss.md)
- [One rotten manifest hid every backup](a-rotten-manifest-hides-every-backup.md)
- [A backup ended other people's pauses, and never ended its own if it died](backups-share-the-operators-switch.md)
- [Daily backups came to keep collection off for good](daily-backups-kept-collection-off.md)
- [Any damage stopped every backup, and any writer could cause some](damage-stops-every-backup.md)

## Collection

**Lost data**

- [Expiry took a paused upload in a project of over 10,000 entries](expiry-took-an-upload-beyond-its-search.md)
- [`gc --dry-run --history` really shortened the history](a-dry-run-shortened-history.md)
- [A listing that started too early cost live chunks](a-listing-that-started-too-early-cost-live-chunks.md)
- [A rebuilt root lost the trash](a-rebuilt-root-lost-the-trash.md)
- [A sweep that was under way took commits that a backup needed](a-sweep-took-commits-from-a-backup.md)
- [An outage ended the uploads of live clients](an-outage-ended-the-uploads-of-live-clients.md)
- [An append in the commit of a rewrite was overwritten without a trace](append-behind-a-rewrite-was-overwritten.md)
- [Compaction copied damage that repeated, and deleted the sound pack](compaction-copied-damage-that-repeated.md)
- [Expiry took the parts of a running upload](expiry-takes-parts-of-a-running-s3-upload.md)
- [Cleared rules counted against the limit on rules](cleared-rules-count-against-the-limit.md)
- [Expiry stopped at a damaged directory](expiry-stops-at-a-damaged-old-directory.md)
- [Expiry took a project's paused upload](expiry-takes-a-projects-paused-upload.md)
- [A changed or cleared rule expired files at once](changed-rule-expires-at-once.md)
- [Expiry took an idle file that was open for writing](expiry-takes-an-idle-file-that-is-open-for-writing.md)
- [The stamp that keeps an open file from expiry failed a task](expirys-stamp-fails-a-task.md)
- [Expiry took an open file that had been restored](expiry-takes-an-open-file-that-was-restored.md)
- [A path that was too long stopped a rule of expiry](a-long-path-stops-a-rule.md)
- [A discarded small file stayed in the bucket](erased-small-file-stays-in-the-bucket.md)

**Wrong answers**

- [An audit passed over the rows of an earlier release](an-audit-passed-over-an-earlier-releases-rows.md)
- [An item that was older than the history was not erased](an-old-item-was-not-erased.md)
- [An audit exited with 0 while discarded bytes stayed](an-audit-passed-over-unerased-bytes.md)
- [An erased tiny file stayed in the catalog's packs](a-tiny-file-stayed-in-the-catalog.md)
- [`gc --history` printed a retention of zero](gc-prints-a-retention-of-zero.md)
- [Expiry took a locked file, and the files of a running task](expiry-took-a-locked-file.md)
- [`gc --pause` and `gc --resume` said that they had not happened, and then did](a-switch-that-timed-out-happened.md)

**Waits, refusals and cost**

- [The audit of a quiet tree kept failing after an upgrade](an-audit-of-a-quiet-tree-never-passed.md)
- [The container image had no /tmp](the-image-had-no-tmp.md)
- [`gc` exited with 5 for a race of its own](gc-failed-for-a-race-of-its-own.md)
- [Nothing was collected while one member could not reach the store](collection-falls-to-a-member-without-the-store.md)
- [A full place of backups stopped collection](full-backup-place-stops-collection.md)
- [A collection took a sound pack for corrupt](a-collection-took-a-sound-pack-for-corrupt.md)
- [A damaged pack in memory failed every trace](a-damaged-pack-in-memory-failed-every-trace.md)
- [A killed collection forgot the uploads that it had spared](a-killed-collection-forgets-the-uploads-that-it-spared.md)
- [A large removal was not collected if a sweep had just passed it](a-large-removal-behind-a-sweep-is-not-collected.md)
- [A collection of many days used up the reserve of a full bucket](a-long-collection-fills-the-reserve.md)
- [A long compaction held up young garbage, and the expiry of leases](a-long-compaction-held-up-young-garbage.md)
- [A long trace starved compaction in a full bucket](a-long-trace-starved-compaction-in-a-full-bucket.md)
- [A rebuild left a row of the catalog in a lost pack](a-rebuild-left-a-row-in-a-lost-pack.md)
- [A saved trace kept a damaged directory, and collection never resumed](a-saved-trace-kept-a-damaged-directory.md)
- [A truncated pack stopped collections and backups, while `fsck` found nothing](a-short-pack-stops-collection.md)
- [An old miss of a pack counted for ever](an-old-miss-of-a-pack-counted-for-ever.md)
- [A collection waited two minutes for a commit that was rightly deleted](an-overtaken-collector-still-sweeps.md)
- [An idle sweep, a dry run and `fsck` waited minutes for counts that were rightly deleted](readers-without-a-lease-waited-for-deleted-counts.md)
- [Compaction took the reserve of a full bucket, and the collection hung](compaction-fills-the-reserve.md)
- [Compaction held up the emptying of a full bucket](compaction-held-up-the-emptying-of-a-full-bucket.md)
- [The manual did not say that a damaged list of extents stops collection](damaged-extents-stop-collection.md)
- [Traces that failed at a damaged block filled the bucket](failing-traces-filled-the-bucket.md)
- [A long trace took the reserve of a full bucket, and the collection hung](progress-records-fill-the-reserve.md)
- [The meter of HTTP/2 could sweep its table for each frame](the-meter-swept-for-each-frame.md)
- [Young garbage, and overdue leases, waited for a collection of the oldest data](young-garbage-waits-for-the-oldest.md)

## Repair and recovery

**Lost data**

- [A restored directory was never filled in](a-restored-directory-is-never-refilled.md)
- [A copy of a damaged directory was never filled in](a-copy-of-a-damaged-directory-is-never-refilled.md)
- [A copy stayed damaged after `recover`](copy-stays-damaged-after-recover.md)
- [A frozen server could publish after `recover`](a-frozen-server-published-after-recover.md)
- [A repair could spoil a pack, and could not find a block that compaction had moved](a-repair-goes-by-object.md)
- [A repair overwrote a pack that the store was only hiding](a-repair-overwrites-a-hidden-pack.md)
- [A repair overwrote the last good copy of a block](a-repair-overwrote-the-last-good-copy-of-a-block.md)
- [A repair trusted a copy that no check had read](a-repair-trusted-a-copy-that-no-check-had-read.md)
- [`discard` gave up writes to a block that had come back](discard-gave-up-writes-to-a-block-that-was-back.md)
- [Recover took a failing store for a loss](recover-took-a-failing-store-for-a-loss.md)

**Wrong answers**

- [A resumed `fsck` passed a relocated copy unread](resumed-fsck-passes-a-relocated-copy-unread.md)
- [A repair wrote into another tree's store](repair-writes-into-another-trees-store.md)
- [A proxy's 404 to a HEAD passed for lost data](proxys-404-to-a-head-passes-for-lost-data.md)
- [`discard` cut off the jobs in sound subdirectories](discard-cuts-off-jobs-in-sound-subdirectories.md)
- [A mount went on showing bytes that a recovery had undone](mount-keeps-undone-bytes-after-recover.md)
- [A reader got the start of an undone file and the end of its successor](reader-mixes-two-files-after-recover.md)
- [A resumed `fsck --imports` skipped what had been checked without that flag](resumed-fsck-skips-the-imports.md)
- [`ack --wait` succeeded for a write that a recovery had lost](ack-wait-succeeds-for-a-write-that-recover-lost.md)
- [A proxy's 404 passed for lost data](gateways-404-passes-for-lost-data.md)
- [A gateway's page was taken for a stop marker](a-gateways-page-was-taken-for-a-stop-marker.md)
- [A gateway's pages misled a recovery](a-gateways-pages-misled-a-recovery.md)
- [A recovery returned an abandoned restore](an-abandoned-restore-misleads-a-recovery.md)
- [An interrupted prune, recovery or repair said "it did not happen"](an-interrupted-prune-said-that-nothing-happened.md)
- [A request for another range released one ahead of its write](another-range-released-one-ahead-of-its-write.md)
- [A kept save made a whole file of a restored part](kept-save-makes-a-whole-of-a-part-after-restore.md)
- [A file that was open across a recovery passed for whole, without its middle](open-file-gets-a-hole-after-recover.md)
- [`relocate` could say "it did not happen" with a swap on its way](relocate-forgot-a-swap-in-doubt.md)
- [The restore of a directory let a second client take a lock in it](restore-of-a-directory-dropped-its-locks.md)
- [Version numbers were used again](version-numbers-were-used-again.md)

**Waits, refusals and cost**

- [`recover --dry-run` failed beside a cluster in use](a-dry-recovery-failed-beside-a-live-cluster.md)
- [`fsck` gave up during an election](fsck-gave-up-during-an-election.md)
- [One lost directory stopped all writes](one-lost-directory-stops-all-writes.md)
- [`discard` hung in a full bucket](discard-hangs-in-a-full-bucket.md)
- [Under `replicated`, `relocate` was refused for good](relocate-is-refused-for-good-under-replicated.md)
- [A lost directory with an unfinished file could not be discarded, and stopped `stat /`](a-lost-directory-with-an-unfinished-file-could-not-be-discarded.md)
- [A damaged record of an epoch stopped `recover`](a-damaged-epoch-record-stopped-recover.md)
- [A failed release was not made good during a wait](a-failed-release-was-not-made-good-during-a-wait.md)
- [A good half of a pack of the catalog went unused](a-good-half-of-a-catalog-pack-went-unused.md)
- [A recovery that was refused had stopped a healthy cluster](a-refused-recovery-stops-a-cluster.md)
- [A repair overlooked good copies](a-repair-overlooked-good-copies.md)
- [A block that took over 10 s never came](a-slow-block-never-came.md)
- [`discard` did not see the damage that `fsck` had named](discard-does-not-see-what-fsck-sees.md)
- [`fsck` did not read the second half of a pack of the catalog](fsck-does-not-read-a-catalog-packs-second-half.md)
- [After a move to another endpoint no imported file could be read, and `fsck` was silent](imported-files-are-left-behind.md)
- [One object that hung held a command for ever](one-object-that-hung-held-a-command-for-ever.md)
- [Recover called lost what it rebuilt](recover-called-lost-what-it-rebuilt.md)
- [`recover` crashed on an empty tree](recover-crashed-on-an-empty-tree.md)
- [`relocate` said that a check ran out of time, when it had made none](relocate-said-that-a-check-ran-out-of-time.md)
- [Moving the store left a cluster that could not start](relocate-takes-an-incomplete-copy.md)

**Faults of tests**

- [A kept segment passed for a leaked commit](a-kept-segment-passed-for-a-leaked-commit.md)
- [A late PUT put back the object that a test had deleted](a-late-put-undid-a-tests-loss.md)
- [Four tests failed in a shell that was set up for TLS](tests-take-settings-from-the-shell.md)

## The SDK

**Lost data**

- [A transaction was committed without its callbacks' files](a-transaction-was-committed-without-its-callbacks-files.md)
- [A transaction dropped the file of another task of asyncio](a-transaction-dropped-another-tasks-file.md)
- [Many writes to a removed file dropped another writer's part](many-writes-to-a-removed-file-dropped-anothers-part.md)
- [fsspec's `rsync` deleted a run that was swapped in](fsspec-rsync-deleted-a-run-that-was-swapped-in.md)
- [An SDK lock was held twice after an undelete](an-sdk-lock-was-held-twice-after-an-undelete.md)
- [An fsspec transaction dropped another thread's file in silence](an-fsspec-transaction-dropped-another-threads-file.md)
- [A pin lapsed between two readers of one version](a-pin-lapsed-between-two-readers.md)
- [A change of token ended pins for good](a-new-token-took-no-pins.md)
- [A late save of a moved file went to the trash](a-late-save-of-a-moved-file-went-to-the-trash.md)
- [`resave` added a Writer's appends to another's output](resave-added-a-writers-appends-to-anothers-output.md)
- [A late renewal cut a write lease from seven days to two minutes](a-late-renewal-shortened-a-write-lease.md)
- [A save that was held up landed on top of a resave](a-held-up-save-landed-on-a-resave.md)
- [On Ceph, an upload's URL can spoil a committed chunk](an-upload-url-spoils-a-committed-chunk.md)
- [A closed `Writer` replaced a file by an empty one](closed-writer-saves-an-empty-file.md)
- [A redirected upload was acknowledged with nothing stored](redirected-upload-acknowledged.md)
- [A repeated `SaveTo` committed its transaction twice](repeated-saveto-commits-its-transaction-twice.md)
- [resave blended two files](resave-blended-two-files.md)
- [A save to another file overwrote it without the trash](save-elsewhere-skipped-the-trash.md)
- [`restore` and `rm -r` took a file that had just been moved to their path](restore-takes-a-file-just-moved-there.md)
- [An outage used up the minute in which a move is guarded](move-delayed-by-an-outage-is-swallowed.md)
- [`trash restore --from` left out what had been renamed](trash-restore-from-leaves-out-renamed-files.md)
- [A compressed file that Python closed was not saved](fsspec-compressed-write-saves-nothing.md)
- [A text file of fsspec saved a part](fsspec-text-file-saves-a-part.md)
- [The pairs of one fsspec move overwrote each other](fsspec-list-move-loses-files.md)
- [A create-only put in an fsspec transaction replaced a file](fsspec-create-only-put-overwrites-in-transaction.md)
- [fsspec took a name with brackets for a pattern](fsspec-rm-of-a-bracketed-name-takes-another.md)
- [`Tx.Put` kept its caller's buffer](tx-put-keeps-the-callers-buffer.md)
- [A repeated transaction with a lost mark was committed twice](repeated-mark-commits-twice-after-its-lease-is-lost.md)
- [A repeated save was told of a lock that it never held](a-repeated-save-was-told-of-a-lock-that-it-never-held.md)
- [fsspec's `rm` of a pattern took what was moved there meanwhile](fsspec-rm-of-a-pattern-takes-an-arrival.md)

**Wrong answers**

- [Python's `undelete` was silent about what others had removed](python-was-silent-about-other-removers.md)
- [`log` stopped in silence after 32 moves](log-stopped-after-32-moves.md)
- [An undelete brought back a failed task's stage](an-undelete-brought-back-a-tasks-stage.md)
- [The item of an overtaken append left out another's appends](an-overtaken-append-left-out-anothers.md)
- [An old kept save was added to another's output](an-old-kept-save-was-added-to-anothers-output.md)
- [One fsspec call mixed two versions of one name](an-fsspec-call-mixed-two-versions-of-one-name.md)
- [A restore to a version left out what had been undeleted before](a-restore-to-a-version-left-out-what-was-undeleted.md)
- [A restore to a version gave a file another's name](a-restore-to-a-version-gave-a-file-anothers-name.md)
- [A restore brought back what had not expired, in silence](a-restore-brought-back-what-had-not-expired.md)
- [A released name read as missing chunks](a-released-name-read-as-missing-chunks.md)
- [A Python block that raised saved its appends](a-python-block-that-raised-saved-its-appends.md)
- [A home beyond the search was taken for none](a-home-beyond-the-search-was-taken-for-none.md)
- [A forgotten write passed for stored](a-forgotten-write-passed-for-stored.md)
- [The second read of a rotted import succeeded](second-read-of-a-rotted-import-succeeds.md)
- [find went by the mtime beyond the history](find-goes-by-mtime-beyond-the-history.md)
- [A repeated `trash restore` left a part in silence](a-repeated-trash-restore-leaves-a-part-in-silence.md)
- [`trash restore --from` left another file's bytes at a path](restore-from-leaves-another-files-bytes-at-a-path.md)
- [`trash restore --from` missed the renames in an archived directory](restore-from-misses-renames-in-an-archived-directory.md)
- [A repeated mark said that it had not happened](repeated-mark-says-that-it-did-not-happen.md)
- [A late try at a change of administration undid a later change](a-late-try-of-an-admin-change-undoes-a-later-one.md)
- [A repeated commit landed after its lock was lost](a-repeated-commit-lands-after-its-lock-was-lost.md)
- [`AwaitStored` passed over a write that a recovery had undone](await-stored-of-seen-passes-over-a-lost-write.md)
- [A mark finished a file whose saves had been undone](mark-finishes-a-file-whose-saves-were-undone.md)
- [Pins ran out while a full tail refused their renewals](leases-ran-while-the-tail-was-full.md)
- [One token filled the bucket](one-token-fills-the-bucket.md)
- [The cushion outgrew a bucket that was kept empty](cushion-outgrows-an-emptied-bucket.md)
- [An upload that was already signed took the cushion](a-signed-upload-took-the-cushion.md)
- [Another's discard takes the cushion away](anothers-discard-takes-the-cushion-away.md)
- [Without a quorum, a read of a version in a segment hung](a-read-of-a-segment-hangs-without-quorum.md)
- [A change of administration was called denied, though it had happened](admin-change-is-denied-but-happened.md)
- [The guard of links missed a double slash](fsspec-gets-guard-of-links-misses-a-double-slash.md)
- [`get` wrote a file through its former link](fsspec-get-writes-a-file-through-its-former-link.md)
- [`get` wrote through a link that it had made](fsspec-get-writes-through-a-link-that-it-made.md)
- [fsspec's cache followed a link onto the local disk](fsspec-cache-follows-a-link-onto-the-local-disk.md)
- [A kept save went into a trial restore](a-kept-save-goes-into-a-trial-restore.md)
- [An older release's kept save went into a trial restore](an-older-releases-kept-save-goes-into-a-trial-restore.md)
- [A lock's holder could not repeat a commit](a-lock-holder-cannot-repeat-a-commit.md)
- [A revoked token got the notice of a waiting poll](a-revoked-token-got-a-polls-notice.md)
- [An open directory of `View.FS` took no pin](an-open-directory-took-no-pin.md)
- [A `Writer` of an old version pinned it late](a-writer-of-an-old-version-pinned-it-late.md)
- [A lagging read hung without a quorum](lagging-read-hangs-without-quorum.md)
- [Seven faults of the console](seven-faults-of-the-console.md)
- [A Python file made its moved private directory again](python-write-remakes-a-moved-private-directory.md)
- [fsspec's `put` split a run that was moved meanwhile](fsspec-put-splits-a-run-that-is-moved-meanwhile.md)
- [A copy by a pattern opened private directories](fsspec-copy-by-pattern-or-depth-opens-private-directories.md)
- [A new log was appended to the next run's](python-append-to-a-new-file-lands-in-another-run.md)
- [`sys.exit(0)` in a file's block dropped the file](python-exit-0-in-a-with-block-saves-nothing.md)
- [`sys.exit(0)` in a file's block saved a part](python-exit-0-saves-a-part.md)
- [A forked child uploaded a part through fsspec's cache](a-forked-child-uploads-a-part-through-a-cache.md)
- [A table that pandas wrote in UTF-16 lacked its byte order mark](pandas-utf-16-file-still-lacks-its-bom.md)
- [Python ignored a umask that was set later](python-ignores-a-umask-that-is-set-later.md)
- [`put` published the private target of a link](fsspec-put-uploads-what-a-link-points-at.md)
- [A copy of listed directories left them empty](fsspec-copy-of-listed-directories-leaves-them-empty.md)
- [A copy by two lists opened a private run](fsspec-list-copy-opens-a-private-run.md)
- [A zip archive that fsspec had closed was not saved](fsspec-closed-zip-is-not-saved.md)
- [A cache's writer lost the extension of its local name](fsspec-cache-drops-the-name-of-a-written-file.md)
- [pandas wrote an open file's parquet to the local disk](pandas-writes-an-open-files-parquet-to-the-local-disk.md)
- [A create-only `pipe` through a cache replaced a file](fsspec-cache-create-only-overwrites.md)
- [A write through a cache of fsspec emptied the copy that others were using](fsspec-cache-writes-into-its-shared-copy.md)
- [A read through `blockcache::` raised `AttributeError`](fsspec-block-cache-cannot-read.md)
- [A block of `fsspec.open("zip://...")` ended well, and saved nothing](fsspec-open-of-a-zip-member-saves-nothing.md)
- [A block that raised saved a zip archive with a part of its member](fsspec-zip-saves-a-part-of-a-member.md)
- [`rm` and `mv` of `*/` took files](fsspec-rm-of-a-pattern-of-directories-takes-files.md)
- [A copy by two lists left out a file that was also listed](fsspec-list-copy-leaves-out-a-listed-file.md)
- [A second `start_transaction` dropped the first one's changes](fsspec-second-start-drops-a-transaction.md)
- [An append through fsspec's cache dropped a file's bytes](fsspec-cache-puts-a-stale-copy-over-a-file.md)
- [A dataset lacked the rows of its linked files](parquet-dataset-drops-its-linked-files.md)
- [A compressed file was not saved through fsspec's caches](a-cached-compressed-file-is-not-saved.md)
- [UTF-16 text lacked its byte order mark](python-utf-16-file-lacks-its-bom.md)
- [`put` stored a linked directory as empty](fsspec-put-empties-a-linked-directory.md)
- [A `put` of a `pathlib` directory dropped files](fsspec-put-of-a-pathlib-directory-drops-files.md)
- [A block that raised saved a part, through fsspec's wrappers](fsspec-opened-text-block-saves-a-part.md)
- [A repeated `Commit` was a new transaction](a-repeated-commit-was-a-new-transaction.md)
- [A repeated `Client.Move` can move another client's newer file](a-repeated-single-call-is-a-second-write.md)
- [`log` lost a file that one transaction moved twice](log-loses-a-file-that-one-transaction-moves-twice.md)
- [A slow stream was committed after its lock was released](a-slow-stream-commits-after-its-lock-is-released.md)
- [A token could not be revoked after a restore with other keys](token-cannot-be-revoked-after-a-restore-with-other-keys.md)
- [One token filled the tree through its children](one-token-fills-the-tree-through-its-children.md)
- [A server that was cut off denied a renewed token](cut-off-server-denies-a-renewed-token.md)
- [A clock that leapt ended tokens until the next vote](a-clock-that-leaps-ends-tokens.md)
- [A lagging read went back after a refused listing](lagging-read-goes-back-after-a-listing.md)
- [An open file lost a version whose name was released](open-file-loses-a-version-whose-name-is-released.md)
- [A pin that had expired was not taken again](lost-pin-is-not-taken-again.md)
- [A dead holder's many locks outlasted it](a-dead-holders-many-locks-outlast-it.md)
- [`Lock.Close` outlasted its context](lock-close-outlasts-its-context.md)
- [Two mounts held one lock after a recovery](lock-is-held-twice-after-recover.md)
- [A denied client's call hung once the members were replaced](call-hangs-after-members-are-replaced.md)
- [A client failed over into another tree](client-fails-over-into-another-tree.md)
- [Damaged bytes of a large imported object were returned as data](damaged-range-of-an-import-is-returned.md)
- [A refused `WriteAt` was saved in part](failed-writeat-is-saved-in-part.md)
- [A kept `SaveTo` was resaved into its source](kept-saveto-is-resaved-into-its-source.md)
- [Python left a file out of a transaction, and took an outage for an empty directory](python-passed-over-failures.md)
- [A copy over the sender's own mark made a part whole](a-copy-over-ones-own-mark-made-a-part-whole.md)
- [A forgotten finish was judged by another file of its name](a-forgotten-finish-was-judged-by-another-file.md)
- [A mark's guarded finish made a rotated log whole without its last bytes](a-guarded-finish-followed-a-rotated-log.md)
- [A lost mark finished another's part](a-lost-mark-finished-anothers-part.md)
- [A lost mark finished for one who resumed it and died](a-lost-mark-finishes-for-one-who-resumed-it.md)
- [The version of a mark that changed nothing could show another file](a-mark-that-changed-nothing-shared-its-version.md)
- [A read's pin let a write that had been given up land after the next](a-reads-pin-let-an-abandoned-write-land-late.md)
- [A repeated finish could finish for a dead writer too](a-repeated-finish-counts-twice.md)
- [A save with `Replace` from an old base stays unfinished](a-replace-from-an-old-base-stays-unfinished.md)
- [A resave that came before its writer's claim had ended left the file unfinished](a-resave-came-before-its-writers-claim-ended.md)
- [A resave finished another's empty file](a-resave-finished-anothers-empty-file.md)
- [A resave left a whole file unfinished if its mark had been in doubt](a-resave-left-a-whole-file-unfinished.md)
- [A closed file that was resaved to a new path stayed unfinished](a-resave-to-a-new-path-stayed-unfinished.md)
- [The version of a resumed mark could show another file](a-resumed-mark-shared-its-version.md)
- [A token that may not read a file appended to it twice](a-token-that-may-not-read-appended-twice.md)
- [An edit of a dead writer's file was saved elsewhere as whole](an-edit-of-a-part-was-saved-as-whole.md)
- [An item of the trash that was built over a live writer's part passed for whole](an-item-hid-a-live-writer.md)
- [A downgrade whose answer was lost stayed exclusive for its owner](an-unanswered-downgrade-stayed-exclusive.md)
- [Appends that were kept twice could be made twice](appends-kept-twice.md)
- [A source that failed made a file](failing-source-made-a-file.md)
- [A pin that may exist was reported as not taken](pin-in-doubt-reported-as-refused.md)
- [resave saved to another name if the right one was not UTF-8](resave-changed-a-name.md)
- [A resave misjudged whether a file was whole](resave-misjudged-whether-a-file-was-whole.md)
- [A repeated `Sync` denied an append that had been saved](sync-denies-an-append-that-was-saved.md)
- [A Writer decided what to do before it knew what its last save had done](writer-decided-before-its-doubt.md)
- [A Writer read zeros where another had cut its file](writer-read-zeros-after-a-cut.md)
- [A file with 4,096 writers forgot an append, which then landed twice](a-full-file-forgot-an-append.md)
- [A `Writer`'s rewrite was no rewrite](writers-rewrite-is-no-rewrite.md)
- [An fsspec transaction ignored its own earlier steps](fsspec-transaction-plans-from-the-old-tree.md)
- [One fsspec call read several versions](fsspec-recursive-get-and-copy-mix-versions.md)
- [After an interrupt, Python's reads gave other bytes](python-read-after-an-interrupt-gives-other-bytes.md)
- [fsspec's checked cache missed a swap of two directories](fsspec-checked-cache-misses-a-swap.md)
- [fsspec's `du` gave 0 for hidden totals](fsspec-du-gives-zero-above-what-it-may-read.md)
- [A nested fsspec transaction committed a part of the outer one](fsspec-nested-transaction-commits-a-part.md)
- [A transaction's second mark dropped its first](second-mark-in-a-transaction-drops-the-first.md)
- [A finish with the last bytes made a moved part whole](a-finish-with-the-last-bytes-made-a-moved-part-whole.md)
- [A Python path lost its version](python-path-loses-its-version.md)
- [`Path.read_text` kept carriage returns, and `at` refused a time of pandas](python-differs-from-pathlib-and-pandas.md)
- [Python's `undelete` was silent about what stayed in the trash](python-undelete-is-silent-about-what-stays.md)
- [`Path.rglob` left out files](python-rglob-leaves-out-files.md)
- [A `put` of "." went into a subdirectory](fsspec-put-of-a-dot-goes-into-a-subdirectory.md)
- [The transaction of an fsspec wrapper committed a part](fsspec-wrappers-transaction-commits-a-part.md)
- [Python's download to `/dev/stdout` gave nothing](python-download-to-stdout-gives-nothing.md)
- [Python's `r+` read an unfinished file](python-rplus-reads-an-unfinished-file.md)
- [`View.FS` refused a closed file behind a symlink](fs-refuses-a-closed-file-through-a-symlink.md)
- [An abandoned mark spoiled another's rewrite](abandoned-mark-spoils-the-reruns-file.md)
- [A repeated finish denied its own commit](repeated-finish-denies-its-own-commit.md)
- [A repeated `Client.Mark` left its file unfinished](repeated-mark-leaves-the-file-unfinished.md)
- [A replacing save left its client's own mark as a dead writer](saveto-replace-kills-the-clients-own-mark.md)
- [fsspec's `put` refused the name of a descriptor](fsspec-put-of-a-descriptor-is-refused.md)
- [A guarded restore passed a removal of its path](restore-seen-ignores-a-removal.md)
- [fsspec hid our refusals, and its rsync dropped modes](fsspec-hides-refusals.md)

**Access**

- [A token that might only write read small files by their fingerprints](a-write-only-token-read-files-by-fingerprints.md)
- [A restore opened a private run that a job had made again](trash-restore-opens-a-private-run-that-a-job-has-remade.md)
- [A restore put a private job's output into an open directory](restore-puts-a-private-jobs-output-in-the-open.md)
- [A restore opened a private subdirectory of a run that was made again](restore-opens-a-private-subdirectory-of-a-remade-run.md)
- [A restore opened a private directory once the history had passed](restore-opens-a-private-subdirectory-after-a-day.md)
- [A restore to an expired version keeps renames in silence](restore-from-an-expired-version-keeps-renames-in-silence.md)
- [A token that might only write learnt a file's new name](a-write-only-token-learnt-a-new-name.md)
- [Two jobs with write-only tokens mixed their bytes](writers-who-could-not-read-mixed-their-bytes.md)
- [fsspec's `put` and `copy` opened private files](fsspec-put-opens-private-files.md)

**Waits, refusals and cost**

- [fsspec refused to remove what its own process had moved](fsspec-refused-to-remove-what-its-process-had-moved.md)
- [Many locks kept a run from being removed](many-locks-kept-a-run-from-being-removed.md)
- [A waiter for a removed lock file lost its other locks](a-waiter-for-a-removed-lock-file-lost-its-other-locks.md)
- [The unsaved bytes of many files passed the bound on memory](unsaved-bytes-of-many-files-passed-the-bound.md)
- [The disk cache dropped a chunk with room free](the-disk-cache-dropped-a-chunk-with-room-free.md)
- [Open inputs used up a token's leases](open-inputs-used-up-the-leases.md)
- [Many files being written wedged a mount](many-files-being-written-wedged-a-mount.md)
- [Many appenders were refused as expired](many-appenders-were-refused-as-expired.md)
- [An idle client's write was "unknown" after any failover](idle-clients-write-is-unknown-after-a-failover.md)
- [Idle clients and S3 endpoints never found new members](idle-client-never-hears-of-new-members.md)
- [A transaction of 3,400 files was refused](a-transaction-of-3400-files-was-refused.md)
- [A resumed undelete read the trash for each directory](a-resumed-undelete-read-the-trash-for-each-directory.md)
- [A deleted cache directory failed large writes](a-deleted-cache-directory-failed-writes.md)
- [One dead HTTP/2 connection hung every transfer of a mount](one-dead-http2-connection-hangs-a-mount.md)
- [A forced put lost its sender's own mark](a-forced-put-lost-its-own-mark.md)
- [A pin or write lease stopped being renewed after one refusal](a-pin-stopped-being-renewed.md)
- [A read failed as expired before it had pinned its version](a-read-expired-before-its-pin.md)
- [A transfer to or from the store was cut off after 2 minutes, however it progressed](a-slow-transfer-was-cut-off.md)
- [A kept file could not be saved after its token had expired](kept-file-outlived-its-token.md)
- [A kept file could not be saved once outcomes were forgotten](kept-file-stuck-after-an-outage.md)
- [Many uploads at once all stalled on a thin link behind a proxy](many-uploads-stall-behind-a-proxy.md)
- [No large file could be read over a thin link](no-large-read-on-a-thin-link.md)
- [A refused resave made the bytes unsavable](refused-resave-left-a-doubt.md)
- [`resave` takes the mount's own empty file for another's](resave-takes-the-mounts-empty-file-for-anothers.md)
- [A Writer kept a write lease that had ended](writer-kept-a-dead-lease.md)

**Faults of tests**

- [Two tests shared one wrapper among a client's streams](two-tests-shared-one-stream.md)

## The command line and the console

**Lost data**

- [A paused restore was taken for dead](a-paused-restore-was-taken-for-dead.md)
- [`sync` replaced or deleted files that it had not seen](sync-took-files-that-it-had-not-seen.md)
- [`sync` skipped a mapped edit of a fetched file on tmpfs](sync-skipped-a-mapped-edit-on-tmpfs.md)
- [A task lost what it wrote after a move by copying](a-task-loses-output-after-a-move-by-copying.md)
- [A task beside a dead mount wrote around its commit](a-task-beside-a-dead-mount-writes-around-its-commit.md)
- [A fetch replaced a local file that came meanwhile](a-fetch-replaced-a-local-file-that-came-meanwhile.md)
- [A follower's flags still emptied the trash of a tree from an older binary](a-servers-flags-empty-an-upgraded-trees-trash.md)
- [One server's flags emptied the trash](a-servers-flags-empty-the-trash.md)
- [A power cut after `get` could leave an empty file in place of a whole one](get-did-not-sync.md)
- [`get` to `/dev/stdout` replaced the file that its output was sent to](get-replaced-the-file-behind-its-output.md)
- [`rm FILE`, `put --replace` and `mv --replace` skipped the trash](removed-files-skipped-the-trash.md)
- [`rm FILE` took a file that was being written](rm-took-a-file-being-written.md)
- [Without a terminal, commands went on where they would have asked](scripts-were-not-asked.md)
- [Synced output vanished after `rm -rf` on the job's own machine](synced-output-of-an-unlinked-file-vanished.md)
- [`trash empty` discarded what others removed while it ran](trash-empty-took-what-came-later.md)
- [A local path was cleaned into another](local-path-is-cleaned-into-another.md)
- [A relative path acted on another directory than the working one](relative-path-acts-on-another-directory.md)
- [A task under `timeout` lost its background output](run-under-timeout-loses-background-output.md)
- [A signal to the job published a part, with exit 0](sigterm-publishes-a-part-with-exit-0.md)
- [A task published zeros after a write error on its disk](run-publishes-zeros-after-a-scratch-write-error.md)
- [A forced task gave a moved file another's bytes](forced-publish-gives-a-moved-file-other-bytes.md)
- [A refused `--force` took the checks from the next `--publish`](refused-force-disarms-the-next-publish.md)
- [A task was published twice after its directory was replaced](task-is-published-twice-after-a-large-task.md)
- [A large task replaced files that it never touched](large-task-takes-a-file-that-is-open.md)
- [A task took a restore's mount for one of its own tree](a-task-takes-a-restores-mount-for-its-own-tree.md)
- [A large task's move left a lock behind](a-large-tasks-move-leaves-a-lock-behind.md)
- [The stage of an abandoned task was never collected](stage-of-an-abandoned-task-is-never-collected.md)
- [A task whose mark was pushed out was published twice](forgotten-task-is-published-twice.md)
- [A user's task lost what it wrote after moving a directory](users-task-loses-output-after-moving-its-directory.md)
- [`--force` opened a file that another had made private](force-reopens-a-private-file-by-other-routes.md)

**Wrong answers**

- [The benchmark made an overload look like a collapse](the-benchmark-did-not-count-its-backlog.md)
- [Replacing a killed mount stopped every open of the benchmark](replacing-a-mount-stopped-the-benchmarks-opens.md)
- [An edited copy was opened to a setgid directory's group](an-edited-copy-was-opened-to-a-setgid-directorys-group.md)
- [An audit passed over the bytes of a deleted row](an-audit-passed-over-a-deleted-rows-bytes.md)
- [A restore filled a directory that was made again beyond its quota](a-restore-filled-a-remade-directory-beyond-its-quota.md)
- [A link told the path of its source](a-link-told-the-path-of-its-source.md)
- [A late pin succeeded, and held only somebody else's directory](a-late-pin-held-only-anothers-directory.md)
- [The first rank's part of a small file passed for whole](a-first-ranks-small-part-passed-for-whole.md)
- [`find --newer` missed an edit in a delayed commit](find-newer-missed-an-edit-in-a-delayed-commit.md)
- [The steps of erasure missed a displaced writer's output](erasure-missed-a-displaced-writers-output.md)
- [A wide task published a killed job's part as whole](wide-task-publishes-a-killed-jobs-part-as-whole.md)
- [Walks met a part of a task that was not published](walks-met-a-part-of-an-unpublished-task.md)
- [The console took a row of the trash for the whole removal](the-console-took-a-row-for-a-removal.md)
- [A task in a PID namespace published a part, with exit 0](task-in-a-pid-namespace-publishes-a-part.md)
- [A container hid its open files from the task](task-in-a-container-hides-its-open-files.md)
- [After a restore, `status` blamed checkpoints for the backup's age](status-blames-checkpoints-after-a-restore.md)
- [Kept work showed moved inputs as zeros](kept-work-shows-moved-inputs-as-zeros.md)
- [`find --newer` missed the files of a delayed commit](find-newer-missed-a-delayed-commit.md)
- [`ack --wait` waited through a recovery, and vouched for a write that it had lost](ack-wait-vouches-for-a-lost-write.md)
- [A task read a part through a mount beyond its token](a-task-reads-a-part-through-a-mount-beyond-its-token.md)
- [A task was published though its token had failed a read](a-task-is-published-though-its-token-failed-a-read.md)
- [A task beside a silent mount missed its inputs](a-task-beside-a-silent-mount-misses-its-inputs.md)
- [`find` dropped a repeated condition](a-repeated-flag-dropped-its-first-value.md)
- [`member remove` said that the removed server waits to be added](a-removed-member-waits-to-be-added.md)
- [A killed producer left its pipeline's output whole](a-killed-producer-leaves-its-pipelines-output-whole.md)
- [A job that handled its time limit left a part whole](a-job-that-handles-its-time-limit-leaves-a-part-whole.md)
- [`find --newer` missed the files of a long import](find-newer-misses-files-of-a-long-import.md)
- [A task made a dead writer's part pass for a whole file](a-task-finished-a-part.md)
- [A task that began just after a close had a false conflict](a-task-began-before-a-finish.md)
- [`find --unfinished` and `finish -r` missed files](find-missed-unfinished-files.md)
- [`get -r` showed more than a directory's name keeps](get-showed-more-than-a-name-keeps.md)
- [`rm` of a path in a mount took another entry](rm-in-a-mount-took-another-entry.md)
- [`mv FILE /archive/` made a file named `/archive`](a-file-took-the-name-of-a-directory.md)
- [A time in the future meant the present](a-future-time-meant-now.md)
- [`trash restore --since -2h` ran as if it had no `--since`](a-negative-since-was-passed-over.md)
- [`quota set --bytes 0` took the limit away](a-quota-of-zero-lifted-the-limit.md)
- [A resumed import said "skipped 0 keys", though the directory lacked objects](a-resumed-import-was-silent-about-what-it-left-out.md)
- [With several endpoints, an import took half of the objects and succeeded](an-import-passes-over-objects-at-another-endpoint.md)
- [An import exited with 0, though objects were left out](an-import-succeeded-without-some-objects.md)
- [An import exited 0 and had imported nothing](an-import-succeeds-with-nothing.md)
- [An import trusted the order of a listing](an-import-trusted-the-order-of-a-listing.md)
- [The console released a version that it had not shown](console-releases-a-version-that-it-did-not-show.md)
- [The console showed a part as if it were the whole](console-shows-a-part-as-the-whole.md)
- [A damaged imported object was returned, and cached](damaged-import-was-returned-and-cached.md)
- [`du` gave 0 for a directory that the token may not read](du-gave-zero-for-hidden-totals.md)
- [`get -r` could leave a mix of two versions](get-mixed-two-versions.md)
- [An interrupted `get -r` said "it did not happen"](get-said-that-nothing-happened.md)
- [Ctrl-C on `producer | coppice put - PATH` sometimes saved half a file](interrupted-pipeline-saved-half-a-file.md)
- [`--json` gave the wrong name for a path that is not UTF-8](json-mangled-a-name.md)
- [`put` of a local file that was cut while it was read made a whole file of the part](put-took-a-file-that-changed-as-it-was-read.md)
- [`status` says that all is well of a server that cannot read the newest commit](status-missed-a-stuck-replica.md)
- [`status` says that all is well while the store hangs](status-misses-a-store-that-hangs.md)
- [`status` says that all is well while servers are cut off or do not vote](status-said-all-is-well-of-a-split-cluster.md)
- [`trash restore` brought back an old file in place of the one that was lost](trash-restore-brought-back-a-stale-file.md)
- [`trash restore` brought back a draft, where another token had removed the result](trash-restore-brought-back-what-another-token-had-overtaken.md)
- [`trash restore` exited with 0, and left files in the trash without a word](trash-restore-left-items-in-silence.md)
- [`trash restore` brought back an older directory in place of the files that had followed it](trash-restore-preferred-an-older-directory.md)
- [`trash restore` still brought back an old file in place of one that went with a directory](trash-restore-still-brought-back-a-stale-file.md)
- [`trash restore` took a path in a mount for one of the tree](trash-restore-takes-a-mount-path-literally.md)
- [A task saw the top of the tree in a bind mount](run-shows-the-wrong-directory-in-a-bind-mount.md)
- [A task within a task published a part](task-within-a-task-publishes-a-part.md)
- [A killed task's half-written file was published as whole](publish-failed-makes-a-killed-writers-file-whole.md)
- [A task wrote around its commit, through a mount that it might not read](narrow-tokens-task-writes-around-its-commit.md)
- [`sync` took two files of one size and mtime for equal](sync-get-keeps-stale-bytes.md)
- [`put` took a mix of a file that changed through a mapping](put-takes-a-mix-of-a-mapped-file.md)
- [A copy went on in a second directory after a move](sync-splits-a-run-that-is-moved-meanwhile.md)
- [`sync` took a local file that was still being written](sync-takes-a-file-that-is-being-written.md)
- [`put` took a mix of a file that was rewritten with its mtime](put-takes-a-mix-of-a-file-rewritten-with-its-mtime.md)
- [A failed task made inputs unfinished that it had only moved](failed-users-task-makes-moved-inputs-unfinished.md)
- [A task failed for a helper that it had stopped itself](task-fails-for-a-helper-that-it-stopped.md)
- [Killed work of an earlier release was published as whole](killed-work-of-the-old-binary-is-published-as-whole.md)
- [A background writer was killed while the command ran, and its part passed for whole](orphan-killed-before-the-commands-end-is-published-whole.md)
- [A SIGTERM just before a user's task ended left a part as whole](a-sigterm-just-before-a-users-task-ends.md)
- [`cp` in a task made a whole file of a part](cp-in-a-task-makes-a-whole-file-of-a-part.md)
- [A restore to an expired version kept renames, and exited 0](restore-from-an-expired-version-keeps-renames.md)
- [An undo brought back another user's deletes](undo-brings-back-another-users-deletes.md)

**Access**

- [A user's task opened an edited file to its directory's group](users-task-opens-an-edited-file-to-the-directorys-group.md)
- [`sync` opened files of the caller's own group to the project](sync-opens-files-of-the-callers-own-group-to-the-project.md)
- [A fetch dropped the sticky and setgid bits](get-drops-sticky-and-setgid.md)
- [A sync back from `mktemp -d` shut the project](a-sync-back-from-mktemp-shuts-the-project.md)
- [A restore or a clone opened a group's run to the project](a-restore-or-clone-opens-a-groups-run-to-the-project.md)
- [An edit that was synced back made a 0644 file private](sync-back-makes-a-world-readable-file-private.md)
- [`sync` made an edited file private, or the caller's](an-edit-that-is-synced-back-keeps-its-owners.md)
- [`sync` opened a private file that was moved over a fetched one](sync-opens-a-private-file-moved-over-a-fetched-one.md)
- [A copy over a file showed its bytes to that file's group and owner](a-copy-over-a-file-opens-it-to-that-files-group.md)
- [`sync` showed a lab an edit that was shut to it](sync-shows-the-lab-an-edit-that-was-shut-to-it.md)
- [The part that a killed fetch left was synced as a whole file](killed-sync-leaves-a-part-that-is-synced-as-whole.md)
- [The console's restore opened a private directory, and was silent about parts](console-restore-opened-a-private-directory.md)
- [`get` over a private local file made it readable by all](get-opened-a-private-local-file.md)
- [`get -r` wrote through a local symlink](get-wrote-through-a-local-symlink.md)
- [A restore or a put opened up what was private](private-directories-were-opened-up.md)
- [A forced task opened a private directory](forced-publish-opens-a-private-directory.md)
- [A task gave an ACL's rights to the file's group](run-turns-an-acl-into-group-access.md)
- [A default ACL of the spool opened a task's files](spools-default-acl-opens-a-tasks-files.md)
- [A move in a user's task changed the owner and group](rename-in-a-users-task-changes-owner-and-group.md)
- [A user's task gave its new file to the owner of the old one](users-task-gives-its-private-file-to-another.md)
- [A user's task lost the group of a setgid directory](users-task-takes-groups-from-the-last-mode.md)
- [A task's output landed in another group's directory](run-joins-a-directory-of-another-group.md)
- [`sync` published a file that had been made private](sync-publishes-a-private-file.md)
- [`get` over a local file gave it to another group](get-over-a-file-changes-its-group.md)
- [Root's copy gave root's files to a user](roots-sync-gives-roots-files-to-a-user.md)
- [Root's copy gave its missing parents to a user](roots-sync-gives-the-parents-to-a-user.md)
- [A stream's file ignored the umask](put-of-a-stream-ignores-the-umask.md)
- [A user's `mkdir` made another's directory](users-mkdir-belongs-to-another.md)
- [A copy gave private bytes to the owner of the file that it replaced](sync-gives-a-private-file-to-the-former-owner.md)
- [Syncs in both directions locked a group out](sync-both-ways-locks-the-group-out.md)
- [`sync` shut other users' files](sync-shuts-other-users-files.md)
- [A sync took files out of a setgid directory's group](sync-back-takes-files-out-of-the-labs-group.md)
- [`sync` shut a file that was shared by `chgrp`](sync-shuts-a-groups-file-without-setgid.md)
- [Root's edit took a user's private file](roots-sync-back-takes-a-users-private-file.md)
- [A sync from a temporary directory took a colleague's file](sync-from-mktemp-takes-a-colleagues-file.md)
- [A file of a private directory was left open to a group](syncs-shield-leaves-a-private-file-open-to-the-group.md)
- [`sync --get` opened a group's files to the caller's own group](sync-get-opens-the-labs-files-to-the-primary-group.md)
- [Private bytes still went to the owner of the file that they replaced](sync-up-leaves-private-bytes-with-the-former-owner.md)
- [A user's task gave its private copy to the owner of the source](users-task-gives-its-private-copy-to-the-sources-owner.md)
- [A user's task opened an edited file to its own group](users-task-opens-an-edited-file-to-its-own-group.md)
- [A user's task gave its copy away if the source was removed](users-task-gives-its-copy-away-if-the-source-is-removed.md)
- [A worker that was terminated long after the command passed for a stopped helper](worker-terminated-after-the-command-is-published.md)
- [Three kinds of kill let a part pass for whole](unseen-kills-publish-a-part.md)
- [A task guessed who had sent a signal](an-orphans-sigterm-from-outside-goes-unseen.md)
- [An exit trap hid an operator's SIGTERM](an-exit-trap-hides-an-operators-sigterm.md)
- [The part of an orphan that SIGALRM had ended passed for whole](an-orphan-ended-by-sigalrm-passes-for-whole.md)
- [A task failed when its stopped helper stopped a child](task-fails-when-its-stopped-helper-stops-a-child.md)
- [A look dropped the files of a dying writer](a-look-drops-the-files-of-a-dying-writer.md)
- [A writer that had just been reaped passed for alive](a-reaped-writer-passed-for-alive.md)
- [An orphan was forgotten before its end was judged](an-orphan-was-forgotten-before-it-was-judged.md)
- [A task's process passed for a stranger](a-tasks-process-passed-for-a-stranger.md)
- [A look missed a descriptor that was being moved](a-look-missed-a-descriptor-that-moved.md)
- [A busy user's task missed its `mv`](a-busy-users-task-missed-its-mv.md)
- [A parent that was slow to die made a kill look unheeded](a-slow-parent-made-a-kill-look-unheeded.md)
- [A killed command's output passed for whole if its death was heard late](a-late-reaper-let-a-look-count-after-a-kill.md)
- [A user's task missed a SIGTERM from outside](users-task-misses-a-sigterm-from-outside.md)
- [A user's jobs conflicted over a directory that each had made](users-jobs-with-a-umask-conflict-over-their-directory.md)
- [A user's task failed after its own `timeout`](users-task-fails-after-its-own-timeout.md)
- [A trap with `pkill` hid an operator's SIGTERM](a-trap-with-pkill-hides-an-operators-sigterm.md)
- [A reload from outside failed root's task](a-reload-from-outside-fails-roots-task.md)
- [A helper's `read -t` failed the task](a-helpers-read-timeout-fails-the-task.md)
- [A spool that filled after the command let a part be published](a-spool-that-fills-after-the-command-publishes-a-part.md)
- [A failed task on a full spool published a part](a-failed-task-on-a-full-spool-publishes-a-part.md)
- [The part of a writer that was killed at once passed for whole](a-writer-that-is-killed-at-once-passes-for-whole.md)
- [A killed writer's part passed for whole if its parent never waited](killed-process-substitution-is-published-whole.md)
- [A user's task opened a moved and edited file to its own group](users-task-opens-a-moved-and-edited-file-to-its-own-group.md)
- [A user's copy went to a group that is not hers](users-copy-goes-to-a-group-that-is-not-hers.md)
- [A copy in a user's task was opened to the user's primary group](users-copy-gets-the-primary-group.md)
- [A changed copy by `tar` was opened to the user's primary group](users-changed-copy-by-tar-gets-the-primary-group.md)
- [What a large task had removed could not be restored by its path](large-tasks-removal-cannot-be-restored-by-path.md)
- [A task's removals of over 10,000 names could not be restored by path](many-removals-of-a-task-cannot-be-restored-by-path.md)
- [The restore of a part of an item stranded a live writer](part-restore-strands-a-live-writer.md)
- [A task that was killed as it started could never end](a-task-killed-as-it-starts-can-never-end.md)
- [A task was published though a read of its inputs had failed](a-task-publishes-after-its-timeout-failed-a-read.md)
- [Kept work was published in a trial restore of its tree](kept-work-goes-into-a-trial-restore.md)
- [A copy from a mount made an unfinished file whole](sync-from-a-mount-makes-an-unfinished-file-whole.md)
- [A path through a link to a mount was taken for one of the tree](sync-takes-a-linked-mount-path-literally.md)
- [A full spool let a task publish a part](a-full-spool-lets-a-task-publish-a-part.md)
- [A symlink with a last slash was taken for the link itself](cp-of-a-link-with-a-slash-copies-only-the-link.md)
- [`sync` shuts a file that an editor has replaced (open)](sync-shuts-a-file-that-an-editor-has-replaced.md)
- [A user's copy of a directory that the task had changed got the primary group](copy-of-a-changed-directory-gets-the-primary-group.md)
- [A task did not start beside its user's mount after `newgrp`](task-fails-beside-a-mount-after-newgrp.md)
- [A killed writer's part was whole once it was moved](a-killed-writers-part-is-whole-once-it-is-moved.md)
- [A killed worker's shared output passed for whole](a-killed-workers-shared-output-passes-for-whole.md)
- [A task failed for a stopped helper under `timeout`](task-fails-for-a-stopped-helper-under-timeout.md)
- [A task failed for a stopped helper that had a log](task-fails-for-a-stopped-helper-that-has-a-log.md)
- [Guesses at a file's source leaked, or locked people out](guesses-at-a-files-source.md)
- [`sync` dropped ACLs in silence](sync-drops-acls-in-silence.md)

**Waits, refusals and cost**

- [The rows of restores were never collected](the-rows-of-restores-were-never-collected.md)
- [Checkpoints waited for a commit that had been collected](checkpoints-waited-for-a-collected-commit.md)
- [A writer that ended within its first look counted as killed](a-writer-that-ended-in-its-first-look-counted-as-killed.md)
- [`sync --delete` took an upload with its directory](sync-took-an-upload-with-its-directory.md)
- [Overlapping syncs of one source all failed](overlapping-syncs-of-one-source-all-failed.md)
- [A task failed on a late mount that had said it was ready](a-task-failed-on-a-late-mount-that-was-ready.md)
- [The console compared only a token's first directory with a name](the-console-compared-only-a-tokens-first-directory.md)
- [Tasks that only queried a database conflicted](tasks-that-only-query-a-database-conflict.md)
- [`sync` took a running S3 upload for files](sync-took-an-s3-upload-for-files.md)
- [`@now` was refused by some flags, and could be a name](now-was-refused-and-could-be-a-name.md)
- [An instrument's `sync` stopped at a file that had grown](an-instruments-sync-stopped-at-a-file-that-grew.md)
- [A task cut off git's maintenance](a-task-cuts-off-gits-maintenance.md)
- [`put` of a command that printed nothing emptied a file](a-silent-command-emptied-a-file.md)
- [A rolling restart failed `fsck` and `gc`](a-rolling-restart-fails-fsck-and-gc.md)
- [A stall of the servers failed `fsck` and `gc`](a-stall-fails-fsck-and-gc.md)
- [`fsck` hung before an upgrade under `replicated`](fsck-hangs-before-upgrade-under-replicated.md)
- [A hung mount kept every task on the machine from ending](a-hung-mount-held-every-task.md)
- [A cancelled import could begin one more commit](a-cancelled-import-begins-a-commit.md)
- [`watch` ended in an outage of over 30 s](a-watch-ended-in-an-outage.md)
- [An import went on in a full bucket, and used up its reserve](an-import-fills-the-reserve.md)
- [Busy appenders starved the replacement of their file](appenders-starved-a-replacement.md)
- [The console denied a project's token its first click](console-denies-a-projects-first-click.md)
- [Stalled downloads from the console took a server's memory](console-downloads-take-a-servers-memory.md)
- [The console offered a restore that could not work](console-offers-a-restore-that-fails.md)
- [`put` denied a token that may only write](put-needed-the-right-to-read.md)
- [`status` took a stall of its own machine for an outage](status-took-its-own-stall-for-an-outage.md)
- [`status` was silent while the bucket had no room for a chunk](status-was-silent-while-no-chunk-fitted.md)
- [`trash empty` ended in a refusal, without a word of what it had discarded](trash-empty-was-refused-half-done.md)
- [Three small faults of tasks](small-faults-of-tasks.md)
- [A user's task deadlocked on older kernels](a-users-task-deadlocked-on-older-kernels.md)

## Servers

**Lost data**

- [A holder that had gone back to the last release let an old disk vote](a-holder-that-went-back-let-an-old-disk-vote.md)
- [Old disks went unnoticed behind eight empty epochs](old-disks-pass-beyond-eight-empty-epochs.md)
- [A transaction's name of an old version kept nothing, and one that released its source never ended](a-transactions-names-were-resolved-before-it.md)
- [A slow probe of the store left uploads' URLs able to replace committed chunks](a-slow-probe-left-uploads-replaceable.md)
- [A directory's name was acknowledged and kept nothing](a-directorys-name-kept-nothing.md)
- [Two old disks lost writes in silence](two-old-disks-lose-writes.md)
- [Old disks that lacked one batch served an older tree](old-disks-that-lack-one-batch-serve-an-older-tree.md)
- [A slow read or a full bucket dropped the last batch](a-fault-of-the-store-drops-the-last-batch.md)
- [A crash in a burst of writes shut a cluster on a thin link](a-crash-in-a-burst-shuts-a-thin-link.md)
- [`recover` took an abandoned branch](recover-takes-an-abandoned-branch.md)
- [`recover` took a branch that nobody had written](recover-takes-a-branch-that-nobody-wrote.md)
- [The guard against old disks passed a start that nobody had written to](the-guard-passes-a-branch-that-nobody-wrote.md)
- [The guard against old disks took expiry for a write](guard-takes-expiry-for-a-write.md)
- [The guard against old disks misses a branch in an earlier epoch](guard-misses-a-branch-in-the-parents-epoch.md)
- [`recover` took a false start in silence](recover-takes-a-false-start-in-silence.md)
- [A second recovery dropped all that was done since the first](second-recovery-drops-all-since-the-first.md)
- [`recover` cut a long epoch short after a fork, or missed the fork](recover-cuts-a-long-epoch-after-a-fork.md)
- [`recover` missed a fork whose commit the store refused](recover-misses-a-fork-whose-commit-is-refused.md)
- [`recover` took expiry for a write](recover-takes-expiry-for-a-write.md)
- [`recover` took a gap for a write](recover-takes-a-gap-for-a-write.md)
- [`recover` took a commit beyond a gap for a write](recover-takes-a-commit-beyond-a-gap-for-a-write.md)
- [`recover` took the middle one of three branches](recover-takes-the-middle-of-three-branches.md)
- [`relocate` refuses a tree that had a false start](relocate-refuses-a-tree-that-had-a-false-start.md)
- [`recover` took a backup's own commit for the newest](recover-takes-a-backups-own-commit.md)
- [A second recovery took the first one's disks](second-recovery-takes-the-first-ones-disks.md)
- [A time after the backup read the backup](a-time-after-the-backup-reads-the-backup.md)
- [A recovery that lost nothing refused past times](a-lossless-recovery-refuses-past-times.md)
- [One passing 400 turned the check of uploads off](one-passing-400-turns-the-upload-check-off.md)
- [One unreadable object made an import drop every object's version](import-drops-versions-for-one-unreadable-object.md)
- [`recover` dropped the writes that were made without a block](recover-dropped-the-writes-made-without-a-block.md)

**Wrong answers**

- [Old disks served old bytes while the store was down](old-disks-serve-old-bytes-while-the-store-is-down.md)
- [An erased file stayed on every member's disk](erased-file-stays-on-the-members-disks.md)
- [A quota kept a damaged directory from being mended, and a restore cleared one](a-quota-kept-a-damaged-directory-from-being-mended.md)
- [A past time showed a later write](a-past-time-shows-a-later-write.md)
- [An import used versions that it might not read](import-uses-versions-that-it-may-not-read.md)
- [Files that had just been imported looked years old to `find`](imported-files-look-years-old-to-find.md)
- [An import from SeaweedFS brought back deleted objects](import-brings-back-a-deleted-object.md)
- [An import from MinIO omits a key that lies beneath another](an-import-from-minio-omits-a-key-beneath-another.md)
- [After a failover, a part could reach the trash as a whole file](a-repeated-patch-forgot-that-its-start-was-a-part.md)
- [A final record outlives an operator's word, and forks the root](a-final-record-outlives-a-vouch.md)
- [An interrupted `init` said "it did not happen"](an-interrupted-init-said-that-nothing-happened.md)
- [An append whose outcome was forgotten before its swing landed twice](forgotten-append-landed-twice.md)
- [A write that was answered as forgotten was applied by the next committer](forgotten-write-was-applied-by-the-next-committer.md)
- [`status` says that all is well when only a follower answers](status-misses-that-no-member-answers.md)
- [A restore took a directory's quota away](restore-drops-the-quota.md)
- [find went by the mtime after an upgrade](find-goes-by-mtime-after-upgrade.md)
- [A command that was refused halfway said that nothing had happened](import-over-quota-says-nothing-happened.md)
- [sync left directories behind, and exited 12](sync-over-quota-leaves-directories-with-exit-12.md)
- [A POSIX time zone was taken for UTC](posix-time-zone-is-taken-for-utc.md)
- [A restore to a version left a file in the directory that it went with](restore-from-misplaces-what-went-with-an-old-directory.md)
- [An older client shortened the trash without consent](older-client-shortens-the-trash-unasked.md)
- [A rename over an empty directory dropped its quota](rename-over-an-empty-directory-drops-its-quota.md)
- [A restore brought back a quota that had been cleared](restore-brings-back-a-cleared-quota.md)
- [A parent's restore brings back old quotas](a-parents-restore-brings-back-old-quotas.md)

**Access**

- [A token that was made during its maker's revocation stayed valid](child-token-outlives-a-revoke.md)
- [Any token could fill the catalog, and a revoked token's child could be confirmed](tokens-made-by-tokens-had-no-bound.md)
- [A denied restore takes write leases, and stores packs](a-denied-restore-takes-leases.md)

**Waits, refusals and cost**

- [A failover waits for a checkpoint that was not fed](a-failover-waits-for-an-unfed-checkpoint.md)
- [Followers missed a checkpoint between two feeders](followers-missed-a-checkpoint-between-two-feeders.md)
- [A mount that came late to a new committer waited for two commits, or lapsed](a-late-mount-waited-for-two-commits.md)
- [A dead mount held up every move for as long as failovers went on](a-dead-mount-outlived-repeated-failovers.md)
- [A holder with a slow disk never gave a final record back](a-slow-holder-never-gave-a-record-back.md)
- [Two sound members of three served nothing until an operator came](two-sound-members-serve-nothing.md)
- [Replaced keys of the store failed reads for a minute](replaced-keys-fail-reads-for-a-minute.md)
- [Reads of old versions doubled a server's memory](old-versions-doubled-a-servers-memory.md)
- [Failovers 5 s apart kept a dead mount's lock](failovers-five-seconds-apart-keep-a-dead-mounts-lock.md)
- [An outage of over ten minutes made writes "unknown"](an-outage-ages-the-reply-cache.md)
- [A transaction of many restores never ended](a-transaction-of-many-restores-never-ended.md)
- [A hung disk kept a restarted member out](a-hung-disk-keeps-a-restarted-member-out.md)
- [A proxy's limit on bodies went unseen](proxys-limit-on-bodies-goes-unseen.md)
- [`status` missed a proxy's limit on bodies](status-misses-a-proxys-limit-on-bodies.md)
- [`status` missed the loss of the newest commit](status-misses-the-loss-of-the-newest-commit.md)
- [`chown -R` failed on many long paths](chown-fails-on-many-long-paths.md)
- [One member that was cut off stopped `fsck`, `gc` and `import`](one-cut-off-member-stops-fsck-gc-and-import.md)
- [An old server that `upgrade` had missed stopped all writes](old-server-missed-by-upgrade-stops-writes.md)
- [A renewed file of credentials was not read again](rotated-credentials-file-is-not-read-again.md)
- [The probe never passed a store that takes one write a second to a key](probe-never-passes-one-write-a-second.md)
- [A proxy's own page for 404 stopped `init`, `recover` and `prune`](proxys-own-404-page-stops-the-tree.md)
- [One slow disk kept the register from forming](one-slow-disk-keeps-the-register-from-forming.md)
- [A committer whose log could not be written stopped all writes](a-committer-whose-log-blocks-stops-all-writes.md)
- [An endpoint that named its usual port spoiled every signed URL](endpoint-with-its-default-port-breaks-large-files.md)
- [Credentials that were renewed late failed a read at once](late-credentials-fail-a-mount-at-once.md)
- [No server could start behind a gateway that sends chunks](chunked-get-stops-every-start.md)
- [A new committer crashed on a create, while it waited for the mounts](a-new-committer-crashed-on-a-busy-mounts-create.md)
- [A chain of moves keeps every server from starting](a-chain-of-moves-keeps-servers-from-starting.md)
- [A change of members blamed healthy disks](a-change-of-members-blamed-healthy-disks.md)
- [A checkpoint compacts every clone of a large directory](a-checkpoint-compacts-every-clone.md)
- [A clean stop counts as a crash if the other survivor is slow](a-clean-stop-counts-as-a-crash.md)
- [A damaged block that the tail changes stops a start](a-damaged-block-that-the-tail-changes-stops-a-start.md)
- [A server whose peers are slow believes the store's clock](a-first-vote-believes-the-store.md)
- [A follower takes minutes over a patch at a deep path](a-follower-takes-minutes-over-a-deep-patch.md)
- [`recover` and `backup restore` could not finish the register that they had begun](a-half-founded-register-could-not-be-finished.md)
- [A large answer is charged for a larger one before it](a-large-answer-is-charged-for-a-larger-one.md)
- [A lock stores whatever unknown fields its ranges carry](a-lock-stores-unknown-fields.md)
- [A lost node of the trash stops every checkpoint](a-lost-node-of-the-trash-stops-checkpoints.md)
- [A member that is added under another name stops the cluster](a-member-is-added-under-another-name.md)
- [A message holds more memory than its token is charged for](a-message-holds-more-than-its-bytes.md)
- [A replay on a checkpoint of another shape meets a damaged node](a-replay-on-another-shape-meets-a-damaged-node.md)
- [The restore of a directory with many locks in it times out](a-restore-over-many-locks-times-out.md)
- [A server with another store became a member](a-server-with-another-store-became-a-member.md)
- [A listing that is not read keeps its tail alive](a-stalled-listing-keeps-its-tail.md)
- [A write beside a damaged leaf cannot be replayed](a-write-beside-a-damaged-leaf-cannot-be-replayed.md)
- [One member's wrong clock fails large reads and writes](a-wrong-clock-signs-useless-urls.md)
- [`member add` blames another register for a newcomer's full disk](add-blamed-another-register-for-a-full-disk.md)
- [A waiter with short deadlines never leaves a server that is behind](an-impatient-waiter-stays-with-a-server-that-is-behind.md)
- [A copy that the store never answered for stopped a start](an-unanswered-copy-stopped-a-start.md)
- [An unlock costs the square of its waiters](an-unlock-costs-the-square-of-its-waiters.md)
- [Calls that are given up keep their charge](calls-that-are-given-up-keep-their-charge.md)
- [`init` said that its own new register was somebody else's](init-took-its-own-register-for-another.md)
- [One lost object stopped every start](one-lost-object-stopped-every-start.md)
- [Packs were repeated on a link full of commits](packs-were-repeated-on-a-link-full-of-commits.md)
- [A change of members counts on a disk that hangs](removal-counted-a-hung-disk.md)
- [`status --wait` passed a disk that hung in a quiet cluster](status-wait-passes-an-idle-hung-disk.md)
- [Repeats of one write fill the tail for good](repeats-of-one-write-fill-the-tail.md)
- [Requests that wait hold seven times their charge](requests-that-wait-outgrow-their-token.md)
- [Small writes beneath clones exhaust every server's memory](small-writes-beneath-clones-exhaust-memory.md)
- [Stats, diffs and listings hold more than their token is charged for](stats-diffs-and-listings-outgrow-their-token.md)
- [`status` counts a member that is of no help to the leader](status-counted-a-member-that-was-of-no-help.md)
- [`status` passed over a member that had just been added](status-passed-over-a-new-member.md)
- [`status` said that failing checkpoints catch up by themselves](status-said-failing-checkpoints-catch-up.md)
- [The end of many leases holds the committer](the-end-of-many-leases-holds-the-committer.md)
- [The path of a finishing mark kills or holds the committer](the-path-of-a-finishing-mark-kills-the-committer.md)
- [The tail keeps what a refused write had made](the-tail-keeps-what-a-refused-write-made.md)
- [Three cut-off servers keep a client from a spared one](three-cut-off-servers-keep-a-client-from-a-spared-one.md)
- [Two servers that are cut off pass a client back and forth](two-cut-off-servers-pass-a-client-back-and-forth.md)
- [The unread answers of calls that have ended are charged to nobody](unread-answers-outlast-their-calls.md)
- [Watchers exhaust a server's memory](watchers-exhaust-a-servers-memory.md)
- [Writes that wait for the store exhaust the committer's memory](writes-that-wait-for-the-store-exhaust-memory.md)
- [Repeated failovers keep a dead holder's lock](failovers-keep-a-dead-holders-lock.md)
- [The brake against storms throttled the pipeline](brake-slowed-the-victim.md)
- [A part that was slow, but not dead, slowed everybody for good](slow-parts-were-kept.md)
- [The brake held a steady job back on a busy machine](brake-held-a-steady-job-on-a-busy-machine.md)
- [A server with a fast clock deleted probes that were awaited](a-fast-clock-deleted-awaited-probes.md)

**Faults of tests**

- [The test of a flood of new clients failed when the replica lagged](a-flood-dated-by-a-lagging-replica.md)
- [A test waited for a checkpoint that never comes](a-test-waited-for-a-checkpoint-that-never-comes.md)
- [Tests of orphans failed if the command was slow](tests-of-orphans-needed-a-fast-command.md)
- [The benchmark's audit excused an unfinished file, and then wanted to read it](the-audit-read-a-file-that-it-had-excused.md)
- [`recover` waited for a salvaged commit that had been deleted](recover-waited-for-a-commit-that-had-been-deleted.md)
