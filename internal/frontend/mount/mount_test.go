//go:build linux

package mount

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// chunkSize is that of the SDK.
const chunkSize = 8 << 20

// rig is a cluster, and a client of it that stands for everyone elsewhere.
type rig struct {
	testing.TB
	cluster *servertest.Cluster
	other   *client.Client
}

// mounted is one mount of the tree.
type mounted struct {
	dir, spool string
	fs         *fileSystem
	done       <-chan struct{}
}

func (m mounted) at(path string) string { return filepath.Join(m.dir, path) }

func newRig(t *testing.T, options ...servertest.Option) *rig {
	t.Parallel()
	return newRigOn(t, fakestore.Calm(), options...)
}

func newRigOn(t testing.TB, faults fakestore.Faults, options ...servertest.Option) *rig {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip("no FUSE here:", err)
	}
	device.Close()
	cluster := servertest.StartOn(t, faults, 3, options...)
	return &rig{TB: t, cluster: cluster, other: cluster.Client()}
}

func (r *rig) mount(config Config) mounted {
	m := mounted{dir: r.TempDir(), spool: r.TempDir()}
	if config.Client == nil {
		config.Client = r.cluster.Client()
	}
	// Unless a test asks, no timer marks or saves an open file, however slow the machine is.
	config.timing = cmp.Or(config.timing, timing{mark: time.Hour, release: time.Hour, save: time.Hour})
	config.timing.look = time.Minute
	config.timing.tail = cmp.Or(config.timing.tail, time.Hour)
	config.timing.split = cmp.Or(config.timing.split, defaultTiming.split)
	config.timing.signal = cmp.Or(config.timing.signal, defaultTiming.signal)
	config.Spool, config.Logger = m.spool, slog.New(slog.NewTextHandler(r.Output(), nil))
	running, err := Start(r.Context(), m.dir, config)
	if err != nil && !mayMount() {
		r.Skip("this user may not mount:", err)
	}
	r.ok(err)
	r.Cleanup(func() { r.ok(running.Stop()); <-running.Done() })
	m.fs, m.done = running.fs, running.Done()
	return m
}

// mayMount asks by other means than the code under test, so that a broken Start fails rather than skips.
func mayMount() bool {
	dir, err := os.MkdirTemp("", "fuse")
	if err != nil {
		return false
	}
	defer os.Remove(dir)
	s, err := fuse.NewServer(fuse.NewDefaultRawFileSystem(), dir, &fuse.MountOptions{DirectMount: true})
	if err != nil {
		return false
	}
	go s.Serve()
	return s.Unmount() == nil
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) committed(_ uint64, err error) { r.Helper(); r.ok(err) }

func (r *rig) fails(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func (r *rig) write(path, text string) { r.Helper(); r.ok(os.WriteFile(path, []byte(text), 0o644)) }

// open opens a file to write, and writes to it.
func (r *rig) open(path string, flags int, text string) *os.File {
	r.Helper()
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o644)
	r.ok(err)
	r.Cleanup(func() { file.Close() })
	_, err = file.WriteString(text)
	r.ok(err)
	return file
}

func (r *rig) same(what string, got []byte, err error, want string) {
	r.Helper()
	if err != nil || string(got) != want {
		r.Fatalf("%s: got %d bytes, %.40q, and %v; want %d bytes, %.40q", what, len(got), got, err, len(want), want)
	}
}

// shows checks a file through a mount.
func (r *rig) shows(path, want string) {
	r.Helper()
	got, err := os.ReadFile(path)
	r.same(path, got, err, want)
}

// holds checks a file in the tree.
func (r *rig) holds(path, want string) {
	r.Helper()
	got, _, err := r.other.ReadFile(r.Context(), path)
	r.same(path, got, err, want)
}

// holdsUnfinished checks a file in the tree that is still open for writing.
func (r *rig) holdsUnfinished(path, want string) {
	r.Helper()
	got, info, err := r.other.WithUnfinished().ReadFile(r.Context(), path)
	r.same(path, got, err, want)
	if !info.Unfinished {
		r.Fatal(path, "passes for whole")
	}
}

func (r *rig) lacks(path string) {
	r.Helper()
	_, err := r.other.Stat(r.Context(), path)
	r.fails(err, client.ErrNotFound)
}

func (r *rig) lists(dir string, want ...string) {
	r.Helper()
	entries, err := os.ReadDir(dir)
	r.ok(err)
	var got []string
	for _, e := range entries {
		got = append(got, e.Name())
	}
	if !slices.Equal(got, want) {
		r.Fatalf("%s has %q, want %q", dir, got, want)
	}
}

// trash returns the sizes of what has been trashed, by path.
func (r *rig) trash() map[string][]uint64 {
	r.Helper()
	sizes := map[string][]uint64{}
	for item, err := range r.other.Trash(r.Context()) {
		r.ok(err)
		sizes[item.Path] = append(sizes[item.Path], item.Entry.Size)
	}
	return sizes
}

// trashed checks the item that was last removed from a path, by restoring it elsewhere.
func (r *rig) trashed(path, want string) {
	r.Helper()
	_, err := r.other.RestorePath(r.Context(), path, client.RestoreOptions{To: "/restored"})
	r.ok(err)
	r.holds("/restored", want)
	r.committed(r.other.Remove(r.Context(), "/restored", client.RemoveOptions{}))
}

// kept checks the one copy that a failed save has left.
func (r *rig) kept(m mounted, want string) {
	r.Helper()
	copies, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"))
	if len(copies) != 2 || copies[1] != copies[0]+client.RecordSuffix {
		r.Fatalf("kept %q, want one file and its record", copies)
	}
	r.shows(copies[0], want)
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}
