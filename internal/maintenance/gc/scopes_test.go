package gc

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Directories are named, writers save to files that have been removed or replaced, and a rule expires a directory.
// Whatever takes from an old version is prepared at one time, and committed any number of collections later.
func TestKeptDirectoriesAndDisplacedSavesReadBack(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			every := []time.Duration{checkpointEvery, time.Second, time.Millisecond}[seed%3]
			inWorldWith(t, options{seed, every}, func(w *world) {
				c := &scopedChurn{churn: churn{world: w}}
				c.other = c.step
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				w.must(w.gc.SetRule(w.ctx, &api.ExpiryRule{Path: "/2", AfterMs: time.Minute.Milliseconds()}))
				for range 10 {
					c.steps(20)
					c.collectAmidSteps()
					w.readsBack(c.keptParts()...)
				}
				w.leaksNothing()
				w.readsBack(c.keptParts()...)
			})
		})
	}
}

type scopedChurn struct {
	churn
	prepared []func() error // Each commits a write, or takes it one stage on.
}

func (c *scopedChurn) step() (err error) {
	dir, other := c.path(), c.path()
	var old snapshot
	if kept := c.kept(); len(kept) > 0 {
		old = kept[c.rand.IntN(1+c.rand.IntN(len(kept)))]
	}
	switch c.rand.IntN(20) {
	case 0, 1, 2, 3:
		c.fill(1+c.rand.IntN(40), dir)
		_, put := c.upload(dir+"/large", time.Minute)
		_, err = c.try(put)
	case 4:
		c.do(mkdir(dir))
		c.destroy(dir)
	case 5:
		_, err = c.try(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: dir, To: other, Replace: true, Force: true}}})
	case 6, 7, 8:
		c.names = append(c.names, fmt.Sprint("v", c.rand.Uint32()))
		_, err = c.try(nameOf(c.names[len(c.names)-1], dir[:2+2*c.rand.IntN(2)], old.version))
	case 9:
		if len(c.names) > 0 {
			_, err = c.try(release(c.names[c.rand.IntN(len(c.names))]))
		}
	case 10:
		c.lease(&api.TakeLease{Pin: true, Version: old.version, Seconds: 1 + c.rand.Uint32N(100)})
	case 11:
		err = cmp.Or(c.newCollector(nil).writeNames(c.ctx), c.newCollector(nil).applyRules(c.ctx))
	case 12, 13:
		var found namespace.Found
		var v *commitlog.Version
		if found, v, err = c.find(old.version, dir); err == nil {
			back := &api.Copy{From: dir, To: other, At: atNumber(v.Number), Replace: true, Force: true}
			c.prepared = append(c.prepared, c.external(&api.Op{Op: &api.Op_Copy{Copy: back}}, found.Entry, v))
		}
	case 14, 15, 16:
		err = c.open(dir + "/large")
	default:
		if len(c.prepared) > 0 {
			i := c.rand.IntN(len(c.prepared))
			next := c.prepared[i]
			c.prepared = slices.Delete(c.prepared, i, i+1)
			err = next()
		}
	}
	return err
}

func atNumber(version uint64) *api.At { return &api.At{Which: &api.At_Number{Number: version}} }

func (w *world) find(version uint64, path string) (namespace.Found, *commitlog.Version, error) {
	v, err := w.replica.ResolveFor(w.ctx, atNumber(cmp.Or(version, w.latest().Number)), path)
	if err != nil {
		return namespace.Found{}, nil, err
	}
	found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Identify(v.Root, path)
	return found, v, err
}

// open has a writer open a file. At a later step the start of its save is prepared, and at another that is committed.
func (c *scopedChurn) open(path string) error {
	file, v, err := c.find(0, path)
	if err != nil {
		return err
	}
	c.prepared = append(c.prepared, func() error {
		start := &commit.ExternalSubtree{}
		if file, v, err := c.find(v.Number, path); err != nil {
			start.Refusal = api.AsError(err)
		} else {
			start = c.prepare(path, file.Entry, v)
		}
		_, edit := c.chunkAt(c.lease(&api.TakeLease{Seconds: 600}), chunkSize)
		op := &api.Op{Base: &api.Ref{Id: file.ID[:], Path: path}, Op: &api.Op_Patch{Patch: &api.Patch{
			Path: "/", Edits: []*api.Edit{edit}, Base: v.Number, Save: &api.Save{
				Writer: commitlog.Nonce(), Number: 1, Stage: api.Save_FINISHED, Settle: true, Born: file.Born(),
				Start: &api.FileAt{Path: path, Version: v.Number},
			},
		}}}
		c.prepared = append(c.prepared, func() error {
			op.Base.Version = c.latest().Number // Nothing here is moved.
			_, err := c.submit(c.ctx, &commit.Request{Starts: []*commit.ExternalSubtree{start}}, op)
			return err
		})
		return nil
	})
	return nil
}

// keptParts returns what the tree of each kept version should have, and requires that to be all that is kept of it.
func (c *scopedChurn) keptParts() (parts []snapshot) {
	b := c.log.Catalog(c.ctx, c.latest())
	for _, s := range c.kept() {
		scope, scopeErr := b.KeptScope(s.version)
		tree, err := catalog.NamedTrees.Get(b, catalog.Ascending(s.version))
		c.must(cmp.Or(scopeErr, err))
		left := catalog.Scope(tree.Value.GetPaths())
		lacks := func(dir string) bool { return !left.Covers(dir) }
		if len(scope) == 0 && len(left) > 0 || slices.ContainsFunc(scope, lacks) {
			c.t.Fatalf("version %d keeps %q, and its tree has only %q", s.version, scope, left)
		}
		parts = append(parts, s.only(left...))
	}
	return parts
}
