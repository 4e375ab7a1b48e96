package gc

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

var seeds = flag.Uint64("seeds", 4, "how many random histories to collect")

// churn is a random history, and what each of its versions held.
type churn struct {
	*world
	versions []snapshot
	names    []string
	saving   *api.Lease   // Patches upload under this, until it is dropped or expires.
	other    func() error // If it is set, it takes the place of step.
}

func TestEveryKeptVersionReadsBack(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			every := []time.Duration{checkpointEvery, checkpointEvery, time.Second, time.Millisecond}[seed%4]
			inWorldWith(t, options{seed, every}, func(w *world) {
				c := &churn{world: w}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for range 8 {
					c.steps(15)
					c.collectAmidSteps()
					w.readsBack(c.kept()...)
				}
				if w.leaksNothing(); w.gc.DeletedObjects.Load() == 0 {
					t.Error("nothing was collected")
				}
			})
		})
	}
}

// collectAmidSteps makes a collection in which the history goes on at every point, and which may die at any.
func (c *churn) collectAmidSteps() {
	ctx, kill := context.WithCancel(c.ctx)
	defer kill()
	quiet := c.gc.cfg.AtPoint
	defer func() { c.gc.cfg.AtPoint = quiet }()
	c.gc.maxUnsaved = c.rand.IntN(6)
	c.gc.saveEvery = time.Duration(c.rand.IntN(4)) * 50 * time.Millisecond
	c.gc.cfg.AtPoint = func(context.Context, Point) {
		if c.steps(c.rand.IntN(3)); c.rand.IntN(30) == 0 {
			kill()
		}
	}
	if _, err := c.gc.Collect(ctx, Request{Routine: c.rand.IntN(4) > 0}); ctx.Err() == nil {
		c.must(err)
	}
}

func (c *churn) kept() []snapshot {
	b := c.log.Catalog(c.ctx, c.latest())
	c.versions = slices.DeleteFunc(c.versions, func(s snapshot) bool { return b.CheckKept(s.version) != nil })
	return c.versions
}

func (c *churn) path() string { return fmt.Sprintf("/%d/%d", c.rand.IntN(3), c.rand.IntN(4)) }

func (c *churn) steps(n int) {
	step := c.step
	if c.other != nil {
		step = c.other
	}
	for range n {
		switch err := step(); api.CodeOf(err) {
		case api.Code_OK, api.Code_NOT_FOUND, api.Code_EXISTS, api.Code_EXPIRED, api.Code_UNAVAILABLE:
		default:
			c.must(err)
		}
		c.versions = append(c.versions, c.snapshot())
		time.Sleep(time.Duration(c.rand.ExpFloat64()*1500+1) * time.Millisecond)
	}
}

func (c *churn) step() (err error) {
	dir, other := c.path(), c.path()
	var old snapshot
	if kept := c.kept(); len(kept) > 0 {
		old = kept[c.rand.IntN(1+c.rand.IntN(len(kept)))] // the oldest are the most at risk
	}
	switch c.rand.IntN(21) {
	case 0, 1, 2:
		c.fill(1+c.rand.IntN(1+c.rand.IntN(150)), dir, other)
	case 3:
		_, large := c.upload(dir+"/large", time.Minute)
		_, err = c.try(large)
	case 4:
		_, err = c.try(remove(dir))
	case 5:
		_, err = c.try(&api.Op{Op: &api.Op_Move{Move: &api.Move{From: dir, To: other}}})
	case 6:
		_, err = c.try(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: dir, To: other, Replace: true, Force: true}}})
	case 7, 8:
		if _, had := old.contents[dir+"/"]; had {
			err = c.restore(old.version, dir, other)()
		}
	case 9:
		c.names = append(c.names, fmt.Sprint("v", c.rand.Uint32()))
		_, err = c.try(name(c.names[len(c.names)-1], old.version))
	case 10:
		if len(c.names) > 0 {
			_, err = c.try(release(c.names[0]))
			c.names = c.names[1:]
		}
	case 11:
		c.lease(&api.TakeLease{Pin: true, Version: old.version, Seconds: 1 + c.rand.Uint32N(200)})
	case 12:
		err = c.useTrash(other)
	case 13:
		c.depose()
	case 14:
		err = c.newCollector(nil).writeNames(c.ctx)
	case 15:
		err = c.newCollector(nil).tendTrash(c.ctx)
	case 16, 17, 18:
		err = c.save(c.sharedPath())
	case 19, 20:
		if from := c.sharedPath(); old.contents[from] != (block.Hash{}) {
			err = c.copyRange(old.version, from, c.sharedPath())()
		}
	}
	return err
}

func (c *churn) sharedPath() string { return fmt.Sprintf("/%d/patched", c.rand.IntN(2)) }

// save patches a file with a few chunks, under a lease that may have served other saves.
func (c *churn) save(path string) error {
	if c.saving == nil {
		c.saving = c.lease(&api.TakeLease{Seconds: 1 + c.rand.Uint32N(60)})
	}
	var edits []*api.Edit
	offset := c.rand.Uint64N(4 * chunkSize)
	for i := range 1 + c.rand.Uint64N(4) {
		_, edit := c.chunkAt(c.saving, offset+i*chunkSize)
		edits = append(edits, edit)
	}
	ops := []*api.Op{patch(path, edits...)}
	ops[0].GetPatch().Trash = c.rand.IntN(4) == 0
	last := c.rand.IntN(3) == 0
	if last {
		ops = append(ops, dropLease(c.saving))
	}
	_, err := c.try(ops...)
	if last || err != nil {
		c.saving = nil
	}
	return err
}

// useTrash restores one item, or else empties the trash.
func (c *churn) useTrash(to string) error {
	restore := c.rand.IntN(2) == 0
	for item, err := range c.trashed() {
		if c.must(err); restore {
			if !item.Entry.IsDir() {
				to = c.sharedPath()
			}
			return c.untrash(item.ID.String(), to)
		}
		c.do(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: item.ID.String()}}})
	}
	return nil
}
