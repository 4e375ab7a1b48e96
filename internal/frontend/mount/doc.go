// Package mount shows the tree as a Linux file system, through FUSE and the SDK alone.
//
// The kernel speaks of inodes; the tree knows only paths. So every node that
// the kernel holds carries a place: a path, and a version at which that path
// led to it. Every request checks the place, as a guard on a write or against
// the stamps of a read, and follows the node if it has been moved (locate.go).
//
// Invariants:
//   - A request acts on the entry that its node stands for, or fails. It never
//     acts on whatever has since come to lie at the same path.
//   - A file's node changes content only by this mount's own writes. A file
//     replaced from elsewhere is a new node, so the page cache cannot be stale.
//   - Writes gather in a spool. A close or fsync saves them in one commit, or
//     fails and keeps a copy of the bytes.
//   - Whatever is unlinked or overwritten goes to the trash.
//
// To follow one file: Lookup (names.go) finds no such name, Create (file.go)
// makes a pending node, Write (write.go) fills its spool and sends whole chunks
// ahead (upload.go), and Flush commits it (save.go).
//
// Locks are taken in this order: a node's mu, then the table's.
package mount
