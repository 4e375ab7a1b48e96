//go:build linux

package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func newForgetfulRig(t *testing.T) *rig {
	return newRig(t, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
}

// openMarked leaves a file open, saved and marked.
func (r *rig) openMarked(m mounted, path, text string) (*os.File, *node) {
	r.Helper()
	file, err := os.OpenFile(m.at(path), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	r.ok(err)
	r.Cleanup(func() { file.Close() })
	r.more(file, text)
	r.ok(file.Sync())
	return file, m.fs.nodes.beingWritten()[0]
}

// unseenBy keeps the mount from looking for n until what change does has left the history.
func (r *rig) unseenBy(n *node, change func()) {
	r.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	version := r.version()
	r.await("the history has passed", func() bool {
		r.replace("/clock", "tick")
		_, err := r.other.At(version).Stat(r.Context(), "/")
		return errors.Is(err, client.ErrExpired)
	})
}

// comesToHold reads a file again if the history passes in the middle of the read, or the release has yet to finish it.
func (r *rig) comesToHold(path, want string) {
	r.Helper()
	r.await(path+" is whole", func() bool {
		got, _, _ := r.other.ReadFile(r.Context(), path)
		return string(got) == want
	})
}

func TestAFileBeingWrittenFollowsAMoveThatHasLeftTheHistory(t *testing.T) {
	for name, c := range map[string]struct{ from, after string }{
		"the file":      {"/run/out", "/moved"},
		"its directory": {"/run", "/moved/out"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newForgetfulRig(t)
			m := r.mount(Config{})
			r.ok(os.Mkdir(m.at("run"), 0o755))
			file, n := r.openMarked(m, "run/out", "first ")
			r.unseenBy(n, func() { r.moves(c.from, "/moved") })
			r.more(file, "second")
			r.ok(file.Close())
			r.comesToHold(c.after, "first second")
			r.lacks("/run/out")
		})
	}
}

func TestAMarkDoesNotLeadAnOpenFileToAnotherThatHasReplacedIt(t *testing.T) {
	r := newForgetfulRig(t)
	own := r.cluster.Client()
	m := r.mount(Config{Client: own})
	file, n := r.openMarked(m, "out", "first ")
	r.unseenBy(n, func() {
		r.committed(own.Put(t.Context(), "/out", []byte("another file"), client.PutOptions{Replace: true}))
		r.moves("/out", "/moved")
	})
	_, err := file.WriteString("second")
	r.fails(errors.Join(err, file.Close()), syscall.ESTALE)
	r.await("the other file is read", func() bool {
		got, _, _ := r.other.WithUnfinished().ReadFile(t.Context(), "/moved")
		return string(got) == "another file"
	})
}
