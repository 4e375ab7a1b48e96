# A mount ignored conditions that a local disk heeds

**Found by** a review of the design, and by trying public bug reports and exports.

| how it showed | cause | fix | test in `mount` |
|---|---|---|---|
| Two mounts had a file open, and both succeeded with `XATTR_CREATE`, one after the other. | Each tested its own copy of the attributes. | The committer tests `Update.if_lacks` and `if_has`. The mount never refuses by its copy either, so a refusal costs a request. | `TestTheConditionsOfAnXattrHoldBetweenMounts` |
| Without `--allow-other`, `test -w` was true of mode 444, and `>` emptied the file. Workflows protect outputs in that way. | Nobody checked modes there. | `access`, `open` and `truncate` heed the write bits that the lookup has brought. Only a call that would be refused has its capabilities read in /proc. | `TestAMountForOneUserHeedsTheWriteBits` |
| NFS-Ganesha still served a file's old bytes 90 s after a rewrite. | A file handle names a node, which is one state of a file. | `FUSE_NO_EXPORT_SUPPORT`, from Linux 6.9. The manual forbids exports. | `TestNoFileCanBeOpenedByAHandle` |

**Rejected for modes.** The kernel's `default_permissions` asks for the attributes of each directory on a path. It would also shut a user out of files that she has made on a machine where she has another user id,
which the manual has always allowed. For that reason any write bit opens another owner's file.

**Left.** Older kernels give out handles whatever a FUSE file system says. The layer beneath a task keeps them, for overlayfs.
