# An input that was opened again gave old bytes

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** Another mount rewrote a shell's input. A new open of `/dev/stdin` then gave the old bytes.

**Cause.** [An exception](open-without-lookup-reads-old-bytes.md) gave them on purpose, since such a name has one inode and the old descriptor keeps that.

**Mend.** The open gives `ESTALE`, as that of a bound file does. A handle with bytes of its own would not do: `fstat`, `sendfile` and mappings go by the inode.

**Test.** `mount.TestAnInputThatIsOpenedAgainAfterARewriteIsRefused`.
