package gc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// orphans is a random history in which files are also saved straight to the trash.
type orphans struct {
	*churn
	prepared func() error // It commits a save that was prepared a step earlier, so a collection may come in between.
	saves    int
}

// Such an item is in no version of the tree. It starts from a file of an old version, or from a draft that it takes out of the trash.
func TestWhatIsSavedStraightToTheTrashReadsBack(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			every := []time.Duration{checkpointEvery, checkpointEvery, time.Second, time.Millisecond}[seed%4]
			inWorldWith(t, options{seed, every}, func(w *world) {
				o := &orphans{churn: &churn{world: w}}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for range 6 {
					for range 6 {
						o.steps(2)
						o.advance()
					}
					w.gc.cfg.AtPoint = func(context.Context, Point) { o.advance() }
					w.collect(Request{Routine: w.rand.IntN(4) > 0})
					w.gc.cfg.AtPoint = func(context.Context, Point) {}
					w.readsBack(o.kept()...)
				}
				// A held version keeps the chunks of every commit that it replays, even of one that changed only the trash.
				for _, held := range o.names {
					_, _ = w.try(release(held))
				}
				w.leaksNothing()
				if o.saves == 0 {
					t.Error("nothing was saved to the trash")
				}
			})
		})
	}
}

// advance commits the save that is prepared, and prepares the next.
func (o *orphans) advance() {
	if o.prepared != nil {
		switch err := o.prepared(); api.CodeOf(err) {
		case api.Code_OK:
			o.saves++
		case api.Code_NOT_FOUND, api.Code_EXPIRED, api.Code_UNAVAILABLE:
		default:
			o.must(err)
		}
		o.versions = append(o.versions, o.snapshot())
	}
	o.prepared = o.prepare()
}

func (o *orphans) prepare() func() error {
	writeLease := o.lease(&api.TakeLease{Seconds: 1 + o.rand.Uint32N(120)})
	var edits []*api.Edit
	for range 1 + o.rand.IntN(40) {
		edits = append(edits, &api.Edit{Offset: o.rand.Uint64N(8 * chunkSize), Content: &api.Edit_Data{Data: o.noise(1 + o.rand.IntN(200))}})
	}
	_, chunk := o.chunkAt(writeLease, o.rand.Uint64N(8*chunkSize))
	op := patch("/gone", append(edits, chunk)...)
	save := op.GetPatch()
	save.ToTrash = true
	save.Draft = o.rand.IntN(2) == 0

	s := o.latest()
	for item, err := range o.trashed() {
		o.must(err)
		if item.Entry.IsDraft() && o.rand.IntN(3) == 0 {
			save.Start = &api.Patch_FromDraft{FromDraft: item.ID.String()}
			return o.external(op, item.Entry, &s.Version)
		}
	}
	kept := o.kept()
	if len(kept) == 0 {
		return nil
	}
	old := kept[o.rand.IntN(1+o.rand.IntN(len(kept)))]
	for _, path := range []string{o.sharedPath(), o.path() + "/large", o.path() + "/0"} {
		if _, had := old.contents[path]; !had {
			continue
		}
		save.Start = &api.Patch_FromFile{FromFile: &api.FileAt{Path: path, Version: old.version}}
		v, err := o.replica.Resolve(o.ctx, save.StartVersion())
		o.must(err)
		found, err := namespace.NewReader(o.log.BlockStore.Source(o.ctx)).Lookup(v.Root, path)
		o.must(err)
		return o.external(op, found.Entry, v)
	}
	return func() error {
		_, err := o.try(op)
		return err
	}
}
