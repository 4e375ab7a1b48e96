// Package mount shows the tree as a Linux file system, through FUSE.
//
// Its parts, and what each may ask of the others, are in filesystem.go.
//
// # Names
//
// Every entry has an id. Requests name entries by an api.Ref, and the servers find them wherever they have been
// moved. By default the kernel keeps no name of a live mount, so it looks up each element of every path.
// Directories, and all that is in a quiet one, are answered from memory under a lease, and the rest by a server
// (lookup.go). Every change of a name, a plain create too, commits before its call returns (names.go, create.go).
//
// # Reading
//
// One kernel inode, a node, is one state of one file (node.go). A file that another client has changed is a new
// node at the next lookup, with the same inode number. So the page cache is never stale, and a reader keeps the
// bytes that it opened. A node moves on to newer bytes in four cases: they were only appended, the file is open
// for writing on this mount, a lock is taken through the node (refresh.go), or it is reached with no lookup while
// nobody has it open (fresh.go).
//
// # Writing, and what happens at each close
//
// All descriptors that write one file on this mount share one openFile, whose states are in one table (state.go).
// Two that come to one content are made one, and a lookup gives the node that is being written (unite.go).
// Writes gather in the spool. A save commits them, and puts this writer's name in the file's entry. A file is
// unfinished while its entry has a name.
//
// Linux sends FLUSH at every close, and waits for the answer, but does not say whether it is the last. After the
// last it sends RELEASE, for which it does not wait. So:
//
//   - Every close saves all that has been written, and leaves the name on. If the save fails, the bytes are kept
//     on the local disk and the close fails. If the file has been removed they go to the trash, and the close
//     gives ESTALE if it was another client that removed it. So it does if another client has emptied it (role.go).
//   - A close that has only appended to a file that was not empty puts no name on, so a shared log stays readable.
//   - A close that leaves the name on succeeds only if the writer is live, so that servers will ask about it.
//   - Only the RELEASE of the last writing descriptor takes the name off (release.go). No program waits for that,
//     so it goes on through any outage, whatever the timeout. Files that are closed together share a write (finish.go).
//
// The time between the last close and that commit is hidden in three ways. This mount's later writes are ordered
// after it. A server that meets the name asks this mount, which answers once it has read and carried out every
// RELEASE that the kernel has sent. And a record in the spool has the next mount finish the file if this one dies.
//
// # Mutexes
//
// A node's publishing comes before an openFile's mu, and that before the table's. The kernel is never notified
// under the last two, since a notification waits for the reads and writes that are under way.
package mount
