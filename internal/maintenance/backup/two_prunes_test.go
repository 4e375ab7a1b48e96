package backup_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// heldUp is a store that calls do before its nth read.
type heldUp struct {
	objstore.Store
	n  *atomic.Int64
	do func()
}

func (s heldUp) count() {
	if s.n.Add(-1) == 0 {
		s.do()
	}
}

func (s heldUp) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	s.count()
	return s.Store.Get(ctx, key, r)
}

func (s heldUp) Head(ctx context.Context, key string) (objstore.Object, error) {
	s.count()
	return s.Store.Head(ctx, key)
}

func (s heldUp) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	s.count()
	return s.Store.List(ctx, prefix, after)
}

// A prune is held up at each of its reads in turn, while another deletes backups that it would keep.
func TestAPruneThatAnotherOvertakesReportsNoDamage(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
	for _, backsUp := range []bool{false, true} {
		for step, reached := int64(1), true; reached; step++ {
			reached = false
			t.Run(fmt.Sprint(backsUp, step), func(t *testing.T) {
				withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
					again := func() {
						w.fill("/7")
						Checkpoint()
						_, _, err := w.take(vault)
						w.must(err)
					}
					again()
					again()
					left := new(atomic.Int64)
					left.Store(step)
					_, err := w.prune(heldUp{vault, left, func() {
						reached = true
						if backsUp {
							again()
						}
						_, err := w.prune(vault, 1)
						w.must(err)
					}}, 2)
					if err != nil && !errors.Is(err, api.Code_CONFLICT) {
						t.Errorf("the prune gave %v", err)
					}
					time.Sleep(time.Minute)
					w.restore(vault, "").wantSound(w.Paths())
				})
			})
		}
	}
}

// The listing still has a manifest that a prune has just deleted.
func TestAListingDuringAPruneReportsNoDamage(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		_, _, err := w.take(vault)
		w.must(err)
		time.Sleep(time.Minute)
		left := new(atomic.Int64)
		left.Store(3)
		listed, err := backup.List(w.t.Context(), heldUp{vault, left, func() {
			_, err := w.prune(vault, 1)
			w.must(err)
		}})
		if err != nil || len(listed) != 1 {
			t.Errorf("%d backups are listed: %v", len(listed), err)
		}
	})
}
