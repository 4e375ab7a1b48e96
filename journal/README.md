# The journal

One file for each decision: the problem, the options with their numbers and commits, and what went wrong on the way.
A figure here is as it was measured that day, often on a busy machine. The current ones are in [docs/performance.md](../docs/performance.md).

**The tree and its commits**

- [prior-art.md](prior-art.md): what was taken from ZFS, WAFL, Dolt, lakeFS, Icechunk and Hyder
- [baseline.md](baseline.md): the first version that did the whole job, and its figures
- [when-to-fold.md](when-to-fold.md): in every commit, or every few seconds
- [costs.md](costs.md): what each operation costs, in blocks and bytes
- [register.md](register.md): Raft that never resumes from a disk
- [garbage.md](garbage.md), [fsck.md](fsck.md), [recover.md](recover.md): reclaiming, checking and rebuilding

**Speed**

- [benchmark.md](benchmark.md): how the load is offered, and every answer checked
- [hedging.md](hedging.md): repeated PUTs, and the cadence of commits
- [parallel-apply.md](parallel-apply.md): one apply loop, or several
- [bare-sessions.md](bare-sessions.md): sessions without HTTP/2
- [memory.md](memory.md): page faults, and Go's collector
- [store-client.md](store-client.md), [client-failover.md](client-failover.md): the two clients

**Size**

- [import.md](import.md): a billion entries, node size and compression
- [cold-reads.md](cold-reads.md), [scale-out.md](scale-out.md): trees beyond memory, and more servers

**Ways in**

- [mount.md](mount.md), [s3.md](s3.md), [access.md](access.md), [console.md](console.md)

**Evidence**

- [torture.md](torture.md), [simulation.md](simulation.md), [separate-machines.md](separate-machines.md): faults, and how the answers are checked
- [independent-check.md](independent-check.md): the promises, checked by someone who wrote none of the code
- [bugs.md](bugs.md): every bug that these found, with its test
