//go:build linux

package mount

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// No server knows of a file that is open but neither locked nor written. Expiry must ask, and a removal by force lose nothing.
func TestAFileThatIsOpenForWritingDoesNotExpire(t *testing.T) {
	for name, old := range map[string]string{"small": "old", "large": strings.Repeat("old", 1<<20)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
				cfg.History, cfg.Commit.CheckpointEvery = 10*time.Second, time.Second
			})
			m, ctx := r.mount(Config{}), t.Context()
			for _, path := range []string{"/scratch/run/read", "/scratch/run/edited", "/scratch/log"} {
				r.replace(path, old)
			}
			read := r.openToRead(m.at("scratch/run/read"))
			edited, log := r.open(m.at("scratch/run/edited"), 0, ""), r.open(m.at("scratch/log"), os.O_APPEND, "")

			r.replace("/elsewhere/table", old)
			moved := r.open(m.at("elsewhere/table"), 0, "")
			r.moves("/elsewhere", "/scratch/moved")
			before, err := r.other.Stat(ctx, "/scratch/moved/table")
			r.ok(err)

			r.replace("/scratch/back/table", old)
			defer r.open(m.at("scratch/back/table"), 0, "").Close()
			r.committed(r.other.RemoveAll(ctx, "/scratch/back", client.Guarded{Force: true}))
			_, err = r.other.RestorePath(ctx, "/scratch/back", client.RestoreOptions{})
			r.ok(err)
			r.replace("/scratch/keep/table", old)
			defer r.open(m.at("scratch/keep/table"), 0, "").Close()
			r.ok(admin.Of(r.other).SetExpiry(ctx, "/scratch/keep", time.Hour))
			kept, err := r.other.Stat(ctx, "/scratch/keep")
			r.ok(err)

			r.ok(admin.Of(r.other).SetExpiry(ctx, "/scratch", time.Second))
			for _, path := range []string{"/scratch/run/read", "/scratch/later"} {
				r.await(path+" has expired", func() bool {
					_, err := r.other.Stat(ctx, path)
					return client.Absent(err)
				})
				r.replace("/scratch/later", "")
			}
			if now, err := r.other.Stat(ctx, "/scratch/moved/table"); err != nil || now.Unfinished || now.CtimeNs != before.CtimeNs {
				t.Fatalf("the open file is %v: %v", now.Entry, err)
			}
			if _, err := r.other.Stat(ctx, "/scratch/back/table"); err != nil {
				t.Error("the file that was restored while open:", err)
			}
			if now, err := r.other.Stat(ctx, "/scratch/keep"); now.GetChanged() != kept.Changed {
				t.Error("a file has been stamped, though no rule would take it:", err)
			}
			r.more(moved, "new")
			r.ok(moved.Close())
			for _, path := range []string{"/scratch/run", "/scratch/log"} {
				r.committed(r.other.RemoveAll(ctx, path, client.Guarded{Force: true}))
			}
			r.unseenBy(m, func() {})

			r.reads(read, old)
			r.more(edited, "new")
			r.reads(edited, "new"+old[3:])
			r.more(log, "more")
			if err, errLog := edited.Close(), log.Close(); !errors.Is(err, syscall.ESTALE) || !errors.Is(errLog, syscall.ESTALE) {
				t.Error("the closes gave", err, "and", errLog)
			}
			r.awaitReleases(m)
			r.trashed("/scratch/run/edited", "new"+old[3:])
			r.trashed("/scratch/log", old+"more")
		})
	}
}
