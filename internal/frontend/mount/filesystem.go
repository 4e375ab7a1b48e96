//go:build linux

package mount

// A mount is five parts, which all rest on common. Each may ask those above it in this list, and has no field that
// leads to those below:
//
//	fileNames   lookups, listings, attributes, and changes of names
//	openFiles   the files that are being written: their states, saves, closes and kept saves
//	fileLocks   flock(2) and fcntl(2)
//	fileCalls   the system calls that make or use a descriptor
//	handover    one process's take-over from another
//
// Three small interfaces point the other way: writers, lockers and host.

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/frontend/kernelnames"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
	"github.com/coppicefs/coppice/internal/sdk/read"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// fileSystem is what go-fuse calls. It starts and ends the parts, and passes each request to one of them.
// It answers only GETATTR itself, which is a matter of names for a directory, and of bytes for a file.
type fileSystem struct {
	*common
	nameRequests
	lockRequests
	fileRequests
	unsupported

	cancel   context.CancelFunc // It ends ctx.
	names    *fileNames
	files    *openFiles
	locks    *fileLocks
	calls    *fileCalls
	handover *handover
}

// unsupported gives ENOSYS for all other requests. It lies a level deeper than the parts' methods, so those win.
type unsupported struct{ fuse.RawFileSystem }

// assemble makes the parts, and connects them.
func assemble(config Config) *fileSystem {
	sdk := config.Client.Internal()
	c := &common{
		Config: config, mounted: make(chan struct{}), conn: sdk.Conn, owner: *fuse.CurrentOwner(),
		deletes: sweep.NewMemory(lineageOf),
	}
	names := &fileNames{common: c}
	files := &openFiles{common: c, names: names, writes: sdk.Files, keeper: keeper{wake: make(chan struct{}, 1)}}
	locks := &fileLocks{
		common: c, names: names, files: files,
		holders: lockTable{files: map[entryID]*lockedFile{}, left: map[lockKind]*leftLock{}, places: map[uint64]uint64{}},
	}
	calls := &fileCalls{common: c, names: names, files: files, locks: locks, reader: sdk.Reader}
	f := &fileSystem{
		common: c, names: names, files: files, locks: locks, calls: calls,
		nameRequests: names, lockRequests: locks, fileRequests: calls, unsupported: unsupported{fuse.NewDefaultRawFileSystem()},
	}
	f.handover = &handover{common: c, names: names, files: files, locks: locks, calls: calls, host: f}
	names.writers = files
	files.locks = locks
	return f
}

// common is what every request needs: its context and its errno (call.go), the kernel, the servers, and the table
// of nodes. It asks nothing of the parts. Its fields are all set by the time that mounted is closed.
type common struct {
	Config

	dir     string          // This is the mount point.
	ctx     context.Context // It ends with the mount.
	mounted chan struct{}   // It is closed once device is set.
	device  *fusedev.Device
	conn    *conn.Conn
	at      *api.At    // It is nil unless the mount is pinned.
	owner   fuse.Owner // It owns the entries that name no owner.

	table    *table
	deletes  *sweep.Memory // Every request tells it how long it has waited.
	failures failures
	syscalls syscallFiles
}

// fileNames finds entries, lists directories, and changes names and attributes. It alone asks the read lease.
//
// Invariants:
//   - A lookup is linearizable, and each node that it gives to the kernel is counted once.
//   - A change commits before it returns, and after the finishes of the files that this mount has closed.
//   - It takes no openFile's mutex, and reads or saves no bytes. For those it asks its writers.
type fileNames struct {
	*common
	writers writers

	leases      *lease.Cache       // A pinned mount has none.
	kernelNames *kernelnames.Names // It is nil without KernelNames.
	deadline    *fusedev.Deadline  // So is this.
	recent      recentBodies       // These came with lookups, for the reads that follow.
	known       knownNames
	listings    sync.Map     // These are by handle.
	batching    atomic.Int64 // So many listings hold a batch of entries.
	submounts   submounts
}

// writers is all that names ask of the files that this mount is writing.
type writers interface {
	// A lookup calls catchUp for the file that it has found, and then join for the node that it answers with.
	catchUp(ctx context.Context, s sight) error
	join(n *node)
	// It calls renewInPlace for a node that must keep its name.
	renewInPlace(ctx context.Context, n *node, s sight) error
	// awaitFinishes comes before every change, saveForOthers before a rename, and nameLost after a removal.
	awaitFinishes(ctx context.Context) error
	saveForOthers(ctx context.Context, id entryID) error
	nameLost(ctx context.Context, victim *node, unlinking bool)
}

// openFiles takes each file that is being written from its first open to its finish, by the table in state.go.
// Of names it asks only where an entry is now, and what its attributes are.
//
// Invariants:
//   - A file's state changes only under its mu.
//   - Bytes that cannot be saved are kept in the spool (kept.go).
//   - At the last RELEASE a file is finished before its locks end, so the next holder finds it whole.
type openFiles struct {
	*common
	names *fileNames
	locks lockers

	writes *write.Files
	keeper keeper
}

// lockers is all that open files ask of locks.
type lockers interface {
	// A save asks which locks it depends on, and has them follow its file back from the trash.
	anyLock() bool
	locksOf(file *openFile) write.Locks
	relock(ctx context.Context, file *openFile, restored *api.Ref) (write.Locks, bool, error)
	// A RELEASE asks which owners end with its handle, and later ends their locks.
	endingWith(h *handle) []*owner
	unlockAtRelease(ctx context.Context, n *node, owners []*owner)
}

// fileLocks grants and releases locks. It has open files refreshed after a grant, saved before a release, and set
// aside when a lock is lost. Its invariants are at the head of locks.go.
type fileLocks struct {
	*common
	names *fileNames
	files *openFiles

	holders lockTable
}

// fileCalls opens, creates, reads, writes, truncates and closes for a program, and keeps the kernel's pages in step.
// It holds nothing of any file: that is in the handle, the node and the openFile. It leaves every save to openFiles,
// and every new name to fileNames. No part that answers requests asks it.
type fileCalls struct {
	*common
	names *fileNames
	files *openFiles
	locks *fileLocks

	reader *read.Reader
}

// handover copies the state of all the other parts from one process to the next. So it alone reaches into their
// tables, and only while the device is paused. Its invariants are at the head of takeover.go.
type handover struct {
	*common
	names *fileNames
	files *openFiles
	locks *fileLocks
	calls *fileCalls
	host  host

	handedOver atomic.Bool // Another process has the device, and the open files.
}

// host is all that a take-over asks of the mount as a whole.
type host interface {
	startLeases()
	adoptDevice(dir string, device int, paused fusedev.Paused)
	close()
}
