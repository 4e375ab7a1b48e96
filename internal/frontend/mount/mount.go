//go:build linux

package mount

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// tendEvery is how often open files are located.
	tendEvery = 5 * time.Second
	// pinnedCache is how long the kernel may remember a version that cannot change.
	pinnedCache = time.Hour
	maxRequest  = 1 << 20
)

// Config says what to mount, and how. Only Client is required.
type Config struct {
	Client *client.Client
	// Root is the directory to show, by default "/". The mount follows it if it is moved.
	Root string
	// ReadOnly has the kernel refuse every change.
	ReadOnly bool
	// Source is what the table of mounts shows as the device, by default "coppice".
	Source string
	// Pin, if set, is the version to show, read-only.
	Pin *client.Pin
	// Cache is how long the answer to a lookup may be remembered, and so be stale (recheck.go).
	Cache time.Duration
	// AllowOther lets all users in, and has the kernel check their permissions.
	AllowOther bool
	// Spool is the local directory for files being written, and for those that could not be saved.
	Spool  string
	Logger *slog.Logger

	// Only tests set these.
	timing    timing
	maxUnkept int
	blind     bool // The mount does not look at its callers.
}

// Mount is a mounted tree.
type Mount struct {
	dir  string
	fs   *fileSystem
	done chan struct{}
}

// fileSystem answers the kernel. A signal ends a wait for a lock, and a fatal one ends a lookup (killable.go).
// Other requests ignore signals: a write that has been sent cannot be called back,
// and the client's Timeout bounds every wait.
type fileSystem struct {
	fuse.RawFileSystem // ENOSYS, for all that is not supported
	Config

	ctx        context.Context // ends with the mount
	kernel     *fuse.Server
	device     atomic.Uint64 // It is how the kernel tells this mount from others.
	view       client.View
	owner      fuse.Owner // of entries that name none
	dir        string     // This is the mount point, as an absolute path.
	kept       string     // This is where failed saves go, unless the mount is read-only.
	nodes      *table
	walks      walkTable
	locks      lockTable
	lastHandle atomic.Uint64
	keptMore   chan struct{} // It wakes reportFailedSaves.
	unkept     sync.Map      // These wait for room in the spool, by Writer.
	listings   sync.Map      // by handle
	// lookingAgain has a secondOpen for each thread whose open was told to look the file up again.
	lookingAgain sync.Map
	seesCallers  bool
}

// Start mounts the tree on dir, and returns once it can be used. The context bounds only that.
func Start(ctx context.Context, dir string, config Config) (*Mount, error) {
	f, err := newFileSystem(ctx, config)
	if err != nil {
		return nil, err
	}
	f.dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := clearDead(f.dir); err != nil {
		return nil, err
	}
	if f.kernel, err = fuse.NewServer(f, dir, f.options()); err != nil {
		return nil, fmt.Errorf("mount %s: %w", dir, err)
	}
	f.device.Store(deviceOf(f.dir))
	f.seesCallers = !f.blind && maySeeCallers(f.kernel.KernelSettings().Minor)
	f.walks.enabled = f.Cache == 0 && f.seesCallers
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
	m := &Mount{dir: f.dir, fs: f, done: make(chan struct{})}
	go func() {
		defer close(m.done)
		var tending sync.WaitGroup
		tending.Go(f.tend)
		tending.Go(f.reportFailedSaves)
		f.kernel.Serve()
		cancel()
		tending.Wait()
		f.abandon()
		f.walks.dropAll()
		f.keepAtLast()
	}()
	if err := f.kernel.WaitMount(); err != nil {
		_ = m.Stop() // err says more
		return nil, fmt.Errorf("mount %s: %w", dir, err)
	}
	return m, nil
}

// Done is closed once the tree is unmounted, by whatever means, no file in it is open, and the spool has all that could not be saved.
func (m *Mount) Done() <-chan struct{} { return m.done }

// Stop unmounts. If the mount is in use it is detached: files that are open
// can still be written and saved, and Done waits for them.
//
// Linux unmounts by path. So a mount that its directory no longer shows, since it has been detached or covered, is left as it is.
func (m *Mount) Stop() error {
	if m.fs.ctx.Err() != nil {
		<-m.done
		return nil // Its device number may be another's by now.
	}
	if deviceOf(m.dir) != m.fs.device.Load() {
		m.fs.Logger.Warn("the directory no longer shows this mount, which ends when it is unmounted and its files are closed", "dir", m.dir)
		return nil
	}
	if err := m.fs.kernel.Unmount(); err != nil {
		return detach(m.dir)
	}
	<-m.done
	return nil
}

func newFileSystem(ctx context.Context, config Config) (*fileSystem, error) {
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		Config:        config,
		locks:         lockTable{files: map[uint64]*lockedFile{}},
		walks:         walkTable{byThread: map[uint32]*walk{}},
		keptMore:      make(chan struct{}, 1),
		view:          config.Client.View,
		owner:         *fuse.CurrentOwner(),
	}
	f.Logger = cmp.Or(f.Logger, slog.Default())
	f.timing = cmp.Or(f.timing, defaultTiming)
	if f.Pin != nil {
		f.view, f.Cache = f.Pin.View, pinnedCache
		f.ReadOnly = true
	}
	if f.Spool == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("no directory for the spool: %w", err)
		}
		f.Spool = filepath.Join(cache, "coppice")
	}
	if !f.ReadOnly {
		if err := os.MkdirAll(f.Spool, 0o700); err != nil {
			return nil, err
		}
		kept, err := makeKeptDir(f.Spool)
		if err != nil {
			return nil, err
		}
		f.kept = kept
	}
	f.Root = cmp.Or(f.Root, "/")
	root, err := f.view.Stat(ctx, f.Root)
	if err != nil {
		return nil, err
	}
	if !root.IsDir() {
		return nil, api.Errorf(api.Code_NOT_DIRECTORY, f.Root, "only a directory can be mounted")
	}
	f.nodes = newTable(f.sighting(f.Root, root))
	return f, nil
}

func (f *fileSystem) options() *fuse.MountOptions {
	o := &fuse.MountOptions{
		FsName: cmp.Or(f.Source, "coppice"), Name: "coppice",
		DirectMount: true, AllowOther: f.AllowOther,
		DirectMountStrict: os.Geteuid() == 0, // The fusermount program can do nothing that root cannot.
		EnableLocks:       f.Pin == nil,      // The kernel keeps the locks of a version, which nobody can change.
		MaxWrite:          maxRequest, MaxBackground: 256,
		DisableSplice:      true,
		DisableReadDirPlus: f.Cache == 0, // The kernel could not keep the attributes that a listing brings.
		// Without the first, opening to overwrite would save an empty file. The second lets any handle be mapped.
		// The third leaves the set-id bits to the mount. Without it, the kernel asks for security.capability before every write.
		// The fourth has the kernel ask for a file's attributes before it reads from its cache, unless those that it has are fresh (bystanders.go).
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_AUTO_INVAL_DATA,
		Logger:            slog.NewLogLogger(f.Logger.Handler(), slog.LevelWarn),
	}
	if f.AllowOther {
		o.Options = append(o.Options, "default_permissions")
	}
	if f.ReadOnly {
		o.Options = append(o.Options, "ro")
		o.DirectMountFlags = syscall.MS_RDONLY | syscall.MS_NOSUID | syscall.MS_NODEV
	}
	return o
}

// tend keeps the places of the root and of files being written fresh, since a move can be
// followed only while it is in the history, and a file may stay open for days.
func (f *fileSystem) tend() {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-ticker.C:
			for _, n := range f.nodes.beingWritten() {
				f.keepTrack(n)
			}
			if f.Root != "/" && f.Pin == nil {
				_, _ = f.locate(f.nodes.get(fuse.FUSE_ROOT_ID)) // If that fails, the next system call will say so.
			}
		}
	}
}

// abandon lets go of all files. Some are still open only if the kernel's connection was cut.
func (f *fileSystem) abandon() {
	for _, n := range f.nodes.beingWritten() {
		n.mu.Lock()
		if at := f.nodes.stateOf(n); at.unsaved != nil && n.writer != nil && !n.inTrash && (at.gone != errUnlinked || n.wouldBeLost()) {
			f.keep(n, api.Errorf(api.Code_UNAVAILABLE, "", "the mount ended while the file was open"))
			n.failed = true
		}
		f.abandonMark(n)
		n.handles = 0
		f.unlockIdle(n)
	}
}
