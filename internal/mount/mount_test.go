//go:build linux

package mount

import (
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
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// bench is a cluster, and a client of it that stands for everyone elsewhere.
type bench struct {
	*testing.T
	cluster *servertest.Cluster
	other   *client.Client
}

// mounted is one mount of the tree.
type mounted struct {
	dir, spool string
	fs         *fileSystem
}

func (m mounted) at(path string) string { return filepath.Join(m.dir, path) }

func newBench(t *testing.T) *bench {
	t.Parallel()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip("no FUSE here:", err)
	}
	device.Close()
	cluster := servertest.Start(t, 3, func(_ int, cfg *server.NodeConfig) { cfg.Commit.FoldEvery = 4 * time.Second })
	return &bench{T: t, cluster: cluster, other: cluster.Client()}
}

func (b *bench) mount(config Config) mounted {
	m := mounted{dir: b.TempDir(), spool: b.TempDir()}
	if config.Client == nil {
		config.Client = b.cluster.Client()
	}
	config.Spool, config.Logger = m.spool, slog.New(slog.NewTextHandler(b.Output(), nil))
	running, err := Start(b.Context(), m.dir, config)
	if err != nil && !mayMount() {
		b.Skip("this user may not mount:", err)
	}
	b.ok(err)
	b.Cleanup(func() { b.ok(running.Stop()); <-running.Done() })
	m.fs = running.fs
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

func (b *bench) ok(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) committed(_ uint64, err error) { b.Helper(); b.ok(err) }

func (b *bench) fails(err, want error) {
	b.Helper()
	if !errors.Is(err, want) {
		b.Fatalf("got %v, want %v", err, want)
	}
}

func (b *bench) write(path, text string) { b.Helper(); b.ok(os.WriteFile(path, []byte(text), 0o644)) }

// open opens a file to write, and writes to it.
func (b *bench) open(path string, flags int, text string) *os.File {
	b.Helper()
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o644)
	b.ok(err)
	b.Cleanup(func() { file.Close() })
	_, err = file.WriteString(text)
	b.ok(err)
	return file
}

func (b *bench) same(what string, got []byte, err error, want string) {
	b.Helper()
	if err != nil || string(got) != want {
		b.Fatalf("%s: got %d bytes, %.40q, and %v; want %d bytes, %.40q", what, len(got), got, err, len(want), want)
	}
}

// shows checks a file through a mount.
func (b *bench) shows(path, want string) {
	b.Helper()
	got, err := os.ReadFile(path)
	b.same(path, got, err, want)
}

// holds checks a file in the tree.
func (b *bench) holds(path, want string) {
	b.Helper()
	got, _, err := b.other.ReadFile(b.Context(), path)
	b.same(path, got, err, want)
}

func (b *bench) lacks(path string) {
	b.Helper()
	_, err := b.other.Stat(b.Context(), path)
	b.fails(err, client.ErrNotFound)
}

func (b *bench) lists(dir string, want ...string) {
	b.Helper()
	entries, err := os.ReadDir(dir)
	b.ok(err)
	var got []string
	for _, e := range entries {
		got = append(got, e.Name())
	}
	if !slices.Equal(got, want) {
		b.Fatalf("%s has %q, want %q", dir, got, want)
	}
}

// trash returns the sizes of what has been trashed, by path.
func (b *bench) trash() map[string][]uint64 {
	b.Helper()
	sizes := map[string][]uint64{}
	for item, err := range b.other.Trash(b.Context()) {
		b.ok(err)
		sizes[item.Path] = append(sizes[item.Path], item.Entry.Size)
	}
	return sizes
}

// kept checks the one copy that a failed save has left.
func (b *bench) kept(m mounted, want string) {
	b.Helper()
	copies, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"))
	if len(copies) != 1 {
		b.Fatalf("kept %q, want one file", copies)
	}
	b.shows(copies[0], want)
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}
