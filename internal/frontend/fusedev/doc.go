// Package fusedev mounts a FUSE file system on Linux, and reads the kernel's requests in the order in which they were
// queued.
//
// A program's close returns before the kernel's RELEASE has been read. So a mount that is asked whether a file is
// still open must first read all that the kernel has queued. The server of go-fuse cannot say when it has: its several
// readers overtake one another. Here one goroutine reads, and notes each RELEASE and READ before it reads on.
// Requests are still parsed by go-fuse, and handled side by side.
package fusedev
