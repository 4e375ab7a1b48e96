//go:build linux

package mount

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/recovery/recoverytest"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// undo has a recovery undo what change does. The mounts go on running.
func (r *rig) undo(change func()) {
	r.Helper()
	r.settle()
	recoverytest.Undo(r, r.cluster, change)
	r.other = r.cluster.Client()
}

func TestNothingOnAMountGoesOnFromBytesThatARecoveryHasUndone(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{NoLeases: true})
	r.replace("/counter", "100")
	r.replace("/read", "AAAA")
	written, closed := r.openSynced(m, "written", "A"), r.openSynced(m, "closed", "A")
	var counter, reader *os.File
	r.undo(func() {
		for _, file := range []*os.File{written, closed} {
			r.more(file, "B")
			r.ok(file.Sync())
		}
		r.replace("/counter", "200")
		r.replace("/read", "BB")
		counter, reader = r.open(m.at("counter"), 0, ""), r.openToRead(m.at("read"))
		r.reads(counter, "200")
		_, err := io.ReadAll(reader)
		r.ok(err)
	})
	r.replace("/counter", "500")
	r.replace("/read", "CCCC")

	r.shows(m.at("counter"), "500")
	m.fs.calls.lookForAppends(t.Context(), m.node("read"))
	if rest, _ := io.ReadAll(reader); len(rest) > 0 {
		t.Errorf("the reader of BB goes on with %q", rest)
	}
	r.more(written, "C")
	r.fails(written.Close(), syscall.EIO)
	_ = closed.Close() // It fails only if its lease has ended meanwhile.
	r.holdsUnfinished("/written", "A\x00C")
	r.holdsUnfinished("/closed", "A")
	r.ok(flock(counter, syscall.LOCK_EX))
	r.reads(counter, "500")
}

func TestAWriterReadsNoOtherBytesInPlaceOfThoseThatARecoveryHasUndone(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{NoLeases: true})
	r.replace("/f", "A")
	var target write.Target
	r.undo(func() {
		r.ok(appendTo(m.at("f"), []byte("B")))
		info, err := r.other.Stat(t.Context(), "/f")
		r.ok(err)
		target = write.Target{Path: "/f", Version: info.Version, Entry: info.Entry}
	})
	r.ok(appendTo(m.at("f"), []byte("C")))
	h := r.other.Internal().Files.Open(target, write.Options{Settle: true})
	defer h.Close()
	_, err := h.ReadAt(t.Context(), make([]byte, 2), 0)
	r.fails(err, api.Code_EXPIRED)
}

func TestAFinishThatAnOlderMountNotedLeavesAnUndoneFileUnfinished(t *testing.T) {
	r, spool := newRig(t), t.TempDir()
	r.replace("/f", "A")
	h := servertest.LiveWriter(t, r.cluster.Client(), "/f")
	r.undo(func() {
		_, err := h.Append(t.Context(), []byte("B"))
		r.ok(err)
		_, err = h.Save(t.Context(), write.SaveOptions{})
		r.ok(err)
	})
	finish := h.PlainFinish()
	save := finish.GetPatch().Save
	save.EditedIn = 0
	encoded, err := proto.Marshal(finish)
	r.ok(err)
	note, err := json.Marshal(map[string]any{"tree": r.other.Internal().Conn.Tree(), "finish": encoded})
	r.ok(err)
	r.ok(os.WriteFile(filepath.Join(spool, "1.finishes"), note, 0o600))
	_, err = r.other.Internal().Files.FinishNoted(t.Context(), spool)
	r.ok(err)
	r.holdsUnfinished("/f", "A")
}
