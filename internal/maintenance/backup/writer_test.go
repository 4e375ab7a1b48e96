package backup_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
)

// Whoever may write to one directory can do these things. They may be refused, and a backup
// may report them, but the files of everybody else must still be backed up.
func TestNoWriterCanStopBackups(t *testing.T) {
	known.Bug(t)
	for name, mischief := range map[string]func(*world){
		"a file whose chunk was never uploaded": func(w *world) {
			lease := &api.Lease{Nonce: commitlog.Nonce()}
			lease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: lease.GetNonce(), Seconds: 600}}})
			hash := block.Sum([]byte("never sent"))
			upload := &api.Upload{WriteLease: lease, Chunks: []*api.Chunk{{Sha256: hash[:], Size: 10}}}
			_, _ = w.commit(w.t.Context(), nil, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/scratch/f", Content: &api.Put_Upload{Upload: upload}}}})
		},
		"directories nested by moves": func(w *world) {
			const step = 4000
			deep := "/scratch/next" + strings.Repeat("/d", step)
			w.Do("mkdir /scratch/top")
			for range api.MaxPath/step + 1 {
				write := Write("mkdir -p %s; mv /scratch/top %s/d; mv /scratch/next /scratch/top", deep, deep)
				if _, err := w.commit(w.t.Context(), nil, write.GetOps()...); err != nil {
					w.t.Log(err)
					return
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				w.fill("/results")
				w.Do("mkdir /scratch")
				mischief(w)
				Checkpoint()

				var found []string
				_, err := backup.NewCopier(w.Store, vault).Take(t.Context(), w.Register.Root(), func(d *api.Damage) { found = append(found, d.GetDetail()) })
				Pass(time.Minute)
				if all, listErr := backup.List(t.Context(), vault); listErr != nil || len(all) == 0 {
					t.Fatalf("there is no backup: %v: %q", err, slices.Compact(found))
				}
				restored := w.restore(vault, "")
				if _, err := restored.Reader().Lookup(restored.Latest().Root, "/results/large"); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
