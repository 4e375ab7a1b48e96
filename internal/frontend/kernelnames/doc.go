// Package kernelnames lets the kernel keep the names of a live mount that are looked up often, for a second at a time.
//
// Linux starts the timeout of an answer when the thread that asked next runs, which for a program of low priority may
// be seconds later. So no program is ever given a timeout. The mount has a helper process, the walker, look the busy
// names up, and only its answers have one. The kernel then uses those for everybody.
//
//	a program's lookups ──▶ Note ──▶ a round of paths ──▶ the walker's lookups ──▶ Give
//	a recall ──▶ Lingering ──▶ is acknowledged once the last round with such a path has expired
//
// Invariants:
//   - A name is given only while the lease will last for its timeout and a margin. fusedev.Deadline sees to that
//     even if the mount is stopped just before it answers.
//   - A round counts as expired a timeout after the walker has said that it is through, or else after the margin too.
//
// So an answer can be stale only if the walker, or the mount inside its write, gets no processor for the margin.
//
// The walker is a process since a thread that waits for its own process's answer can keep that from being killed.
// Names are never invalidated instead: that waits for the directory's lock, which a write that waits for this very
// recall may hold.
package kernelnames
