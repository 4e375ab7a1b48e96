// Package mount shows the tree as a Linux file system, through FUSE and the SDK alone.
//
// The kernel speaks of inodes; the tree knows only paths. So every node that
// the kernel holds carries a place: a path, and a version at which that path
// led to it. Every request checks the place, as a guard on a write or against
// the stamps of a read, and follows the node if it has been moved (locate.go).
//
// Invariants:
//   - A request acts on the entry that its node stands for, or fails. It never
//     acts on whatever has since come to lie at the same path. The exception is the save of a
//     file that is new or has been replaced, which goes by its name and its openers' rights (successor.go).
//   - A file that has changed from elsewhere is a new node at the next lookup, so
//     the page cache cannot be stale, and a reader keeps the bytes that it opened.
//     It may come to see what is appended to them (tail.go).
//   - The exception is a file that is open for writing here, or unfinished. Its node catches up
//     and is called shared, and each handle opened on it from then on bypasses the
//     kernel's pages and its idea of the size. So no read depends on a notification,
//     which can make Linux drop the answer that tells it the size. A lock also makes
//     a node catch up, and has to reach the older handles too (refresh.go).
//   - A file that is open for writing here keeps its node when it is moved from elsewhere (moved.go).
//   - Writes gather in a client.Writer. A close or fsync saves what has changed in
//     one commit, or fails and keeps the bytes on this machine.
//   - A file is unfinished until its last close, and is saved now and then meanwhile (marks.go).
//   - Whatever is unlinked or overwritten goes to the trash, and so does what is written to it afterwards.
//
// A system call costs one linearizable read at any depth, and the kernel remembers nothing of it (walk.go).
//
// To follow one file: Lookup (names.go) finds no such name, Create (file.go) checks
// the rights and the quota (allowance.go) and makes a pending node, Write (write.go)
// hands the bytes to its Writer, and Flush commits them (save.go).
//
// Mutexes are taken in this order: a node's refreshing, following or split.gate, its mu, then the table's. A rename takes two nodes' mu, by id.
package mount
