// Package recovery rebuilds the root from the bucket, when the register is lost for good.
//
// A commit is stored before it is acknowledged, and an epoch builds on the root
// that it took over. So the longest unbroken log of the highest epoch has every
// acknowledged write, and beyond them only writes whose outcome was unknown.
// Under the rule "replicated" it may lack the last few, which are on the members' disks: see salvage.go.
//
//	leave the marker ─▶ wait until the log stands still ─▶ find its end ─▶ check ─▶ a new root
//
// The marker stops the old servers, if any are left: see package stopmarker.
//
// This is the one place where Coppice takes a missing object to be absent, which is why it waits,
// and why the root that it returns has collection turned off: if a commit was missed,
// nothing is deleted until someone has looked. docs/design/guarantees.md says what it assumes.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// Defaults for Config.
const (
	DefaultSettle   = time.Minute
	DefaultCheckFor = time.Minute
)

const (
	// maxOutlines is how often the log may change before it is clear that someone is writing to it.
	maxOutlines = 6
	// watchedEpochs is how many of the highest epochs must stand still.
	watchedEpochs = 8
)

// ErrLoss means that the bucket lacks more than a crash can explain.
var ErrLoss = api.Errorf(api.Code_CORRUPT, "", "acknowledged writes are missing or damaged")

// Config describes a recovery.
type Config struct {
	Store objstore.Store
	Tree  block.Layout // It may be empty if the bucket holds only one.
	// Disks is what is left of the old members' disks. Under the rule "replicated" they have the last commits.
	Disks []register.Remains
	// Settle is how long the log must stand still. It should outlast the store's delays.
	Settle time.Duration
	// CheckFor limits the check of the recovered tree.
	CheckFor time.Duration
	// AcceptLoss goes on even if the bucket shows that acknowledged writes are missing.
	AcceptLoss bool
	// DryRun leaves no marker, and so stops nobody. Its Plan is only good for showing.
	DryRun   bool
	Progress func(step string) // It may be nil.
	Damage   func(*api.Damage) // It is told of each thing that is lost, and may be nil.
}

func (c Config) withDefaults() Config {
	c.Settle = cmp.Or(c.Settle, DefaultSettle)
	c.CheckFor = cmp.Or(c.CheckFor, DefaultCheckFor)
	c.Store = segment.Unpack(patient(c.Store))
	if c.Progress == nil {
		c.Progress = func(string) {}
	}
	if c.Damage == nil {
		c.Damage = func(*api.Damage) {}
	}
	return c
}

// check returns the parts that it has not covered. An object that cuts one short may hide a loss, so that takes AcceptLoss.
func (c Config) check(ctx context.Context, log commitlog.Log, state *commitlog.State, found func(*api.Damage)) ([]string, error) {
	unchecked, err := fsck.CheckOffline(ctx, c.Store, log, state, c.CheckFor, found)
	if c.AcceptLoss && errors.Is(err, objstore.ErrUnanswered) {
		return unchecked, nil
	}
	return unchecked, err
}

// patient bounds the wait for a store that keeps failing, or never answers.
func patient(store objstore.Store) objstore.Store { return objstore.Limit(store, objstore.Patience) }

// Plan is where a tree would carry on from.
type Plan struct {
	Tree   block.Layout
	Head   commitlog.ID
	TimeMs int64 // of Head
	// Stranded counts the later commits, which cannot be used since something before them is missing.
	// A crash leaves a few, none of them acknowledged.
	Stranded int
	// Damaged counts the calls of Config.Damage, but for what has a good spare copy.
	Damaged int
	// LostWrites is set if acknowledged versions are left out. One may have revoked a token, so all are suspended.
	LostWrites bool
	// Replicated is set if writes were answered before the bucket had them.
	// Some may follow Head, unless a disk was current.
	Replicated bool
	// Growing is set if a dry run has found servers still writing. Head is then a version of a little earlier.
	Growing bool
	// Unchecked names the parts of the tree whose check ran out of time.
	Unchecked []string

	checkpoint *commitlog.Checkpoint
	era        uint32           // The new register starts this one.
	restoreID  uint64           // The tree keeps its catalog.RestoreID.
	highest    uint64           // The bucket shows no commit with a higher number.
	newest     []commitlog.ID   // These commits may lack a copy.
	rows       []catalog.Change // These go with a checkpoint that has been rebuilt.
	rebuilds   bool             // The newest checkpoint lacks its root, and the log can make up for that.
}

// Survey stops the old servers, finds the newest version that the bucket can rebuild, and checks it.
// If that has lost its root, Survey stores another, which may take long.
func Survey(ctx context.Context, cfg Config) (*Plan, error) {
	cfg = cfg.withDefaults()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := backup.WantNoBackups(ctx, cfg.Store); err != nil {
		return nil, err
	}
	log, err := findTree(ctx, cfg)
	if err != nil {
		return nil, err
	}
	_, highest, err := log.listEpochs(ctx)
	if err != nil {
		return nil, err
	}
	salvaged, err := salvage(log.tree, highest/commitlog.EraEpochs, cfg.Disks)
	if err != nil {
		return nil, err
	}
	era, err := log.currentEra(ctx, highest)
	if err != nil {
		return nil, err
	}
	var stopping time.Duration
	if !cfg.DryRun {
		cfg.Progress("leaving the marker that stops the old servers")
		stopping, err = log.stopEras(ctx, era)
		if err != nil {
			return nil, err
		}
	}
	log.store, err = log.withSalvaged(ctx, cfg, salvaged)
	if err != nil {
		return nil, err
	}
	epochs, growing, err := settled(ctx, cfg, log, era, stopping)
	if err != nil {
		return nil, err
	}
	_, err = findTree(ctx, cfg) // By now the listing may show a second one.
	if err != nil {
		return nil, err
	}
	if epochs[0].Era() > era && !epochs[0].StartsEra() {
		return nil, api.Errorf(api.Code_CONFLICT, "", "epoch %d has appeared, whose servers have not been stopped: try again", epochs[0].Number)
	}

	cfg.Progress("reading the newest commits")
	s := newSearch(ctx, cfg, log)
	chosen, err := chooseBranch(ctx, bucketLog{objstore.Limit(log.store, s.timeout), log.tree}, epochs)
	if err != nil {
		return nil, err
	}
	state, err := s.newest(ctx, chosen.epochs)
	if err != nil {
		return nil, err
	}
	plan := &Plan{
		Tree: log.tree, Head: state.Head, TimeMs: state.TimeMs, Stranded: s.stranded, checkpoint: state.Checkpoint,
		newest: commitlog.IDsOf(state.Since(state.Checkpoint.Number)), era: era + 1,
		Replicated: segment.Marked(state.Head.Epoch.Nonce), Growing: growing,
	}
	for _, e := range epochs {
		plan.highest = max(plan.highest, e.last)
	}
	if s.rebuilt != nil {
		plan.rebuilds = true
		cfg.Progress(fmt.Sprintf("the root's top block is lost: the tree will be rebuilt from version %d and the commits since", s.rebuilt.base.Number))
	}
	if s.unrebuilt != nil {
		cfg.Progress("the root's top block is lost, and cannot be rebuilt: " + api.AsError(s.unrebuilt).GetDetail())
	}
	report := func(d *api.Damage) {
		if !d.GetSpared() {
			plan.Damaged++
		}
		cfg.Damage(d)
	}
	if s.rebuilt != nil {
		report(&api.Damage{Holder: fmt.Sprintf("the checkpoint of version %d", state.Checkpoint.Number), Detail: "it lacks the root's top block, and can be rebuilt"})
	}
	if chosen.falseStart {
		report(&api.Damage{
			Holder: "the last start on old disks",
			Detail: "it changed no file, so it is left out, with any change of tokens, names or settings that was made then",
		})
		plan.LostWrites = true
	}
	if chosen.left != nil {
		plan.LostWrites = true
		report(&api.Damage{
			Holder: fmt.Sprintf("the branch with epoch %d", chosen.left.Number),
			Detail: "the tree left it by starting on old disks, and has been written since",
		})
	}
	if s.confirmed > state.Number {
		report(&api.Damage{
			Holder: fmt.Sprintf("versions %d to %d", state.Number+1, s.confirmed),
			Detail: cmp.Or(s.obstacle, log.key(state.Head.Epoch, state.Number+1)+" is missing"),
		})
		plan.LostWrites = true
	}
	if state.Damage != nil {
		report(&api.Damage{Holder: fmt.Sprintf("the changes since version %d", state.Base), Detail: api.AsError(state.Damage).GetDetail()})
	}

	cfg.Progress(fmt.Sprintf("checking version %d, for at most %v", state.Number, cfg.CheckFor))
	cfg.Store = log.store
	plan.Unchecked, err = cfg.check(ctx, s.loader, state, report)
	if err != nil {
		return nil, err
	}
	if plan.Damaged > 0 && !cfg.AcceptLoss {
		return nil, fmt.Errorf("%w: version %d is the newest that can be rebuilt", ErrLoss, state.Number)
	}
	plan.restoreID, err = s.loader.Catalog(ctx, state).RestoreID()
	if err != nil && !errors.Is(err, api.Code_CORRUPT) { // Damage is for the check to report.
		return nil, err
	}
	if s.rebuilt != nil && !cfg.DryRun {
		cfg.Progress("storing the rebuilt tree")
		plan.checkpoint, plan.rows, err = s.rebuilt.write(ctx, s.loader)
		if err != nil {
			return nil, err
		}
	}
	return plan, nil
}

var errNoCommits = api.Errorf(api.Code_NOT_FOUND, "", "the bucket has no commits")

// findTree waits once for the listing, if that shows no tree.
func findTree(ctx context.Context, cfg Config) (bucketLog, error) {
	if cfg.Tree != "" {
		return bucketLog{cfg.Store, cfg.Tree}, nil
	}
	for _, wait := range []time.Duration{0, cfg.Settle} {
		if !retry.Sleep(ctx, wait) {
			return bucketLog{}, ctx.Err()
		}
		cfg.Progress("listing the bucket")
		tree, err := onlyTree(ctx, cfg.Store)
		if err != nil || tree != "" {
			return bucketLog{cfg.Store, tree}, err
		}
	}
	return bucketLog{}, errNoCommits
}

// settled returns the epochs, the highest first, once the highest few have stayed the same
// for cfg.Settle. The first wait lasts at least as long as the old servers need to stop.
// A dry run stops nobody. If the log is still growing after that first wait, it takes the epochs as they were one wait ago.
func settled(ctx context.Context, cfg Config, log bucketLog, era uint32, stopping time.Duration) (_ []*epoch, growing bool, _ error) {
	var before []commitlog.ID
	var earlier []*epoch
	wait := max(cfg.Settle, stopping)
	for round := range maxOutlines {
		epochs, ends, err := outline(ctx, log, era)
		switch same := round > 0 && slices.Equal(ends, before); {
		case err != nil:
			return nil, false, err
		case same && len(epochs) == 0:
			return nil, false, errNoCommits
		case same:
			return epochs, false, nil
		case cfg.DryRun && round > 1 && len(earlier) > 0:
			return earlier, true, nil
		}
		if round == 0 && len(epochs) > 0 && segment.Marked(epochs[0].Nonce) {
			wait += commit.MaxExposure // Old servers may store a commit so long after they have published it.
		}
		cfg.Progress(fmt.Sprintf("waiting %v to see whether the log stands still", wait.Round(time.Millisecond)))
		if !retry.Sleep(ctx, wait) {
			return nil, false, ctx.Err()
		}
		before, earlier = ends, epochs
		wait = cfg.Settle
	}
	return nil, false, api.Errorf(api.Code_CONFLICT, "", "the bucket keeps changing: stop every server of the old register first")
}

// outline returns the epochs, and where each of the highest few ends.
func outline(ctx context.Context, log bucketLog, era uint32) ([]*epoch, []commitlog.ID, error) {
	epochs, err := log.epochs(ctx, era)
	if err != nil {
		return nil, nil, err
	}
	ends := make([]commitlog.ID, min(len(epochs), watchedEpochs))
	g, ctx := errgroup.WithContext(ctx)
	for i, e := range epochs[:len(ends)] {
		g.Go(func() error {
			err := log.findEnd(ctx, e)
			ends[i] = commitlog.ID{Number: e.last, Epoch: e.Epoch}
			return err
		})
	}
	return epochs, ends, g.Wait()
}

// Root stores one more commit, which skips version numbers and turns collection off. It returns the root for
// a new register once the store shows it. If no register takes it, it is an orphan like any other.
func (p *Plan) Root(ctx context.Context, store objstore.Store) (commitlog.Root, error) {
	store = patient(store)
	marked, err := exists(ctx, store, p.Tree.StopMarker(p.era))
	if err != nil {
		return commitlog.Root{}, err
	}
	if marked {
		return commitlog.Root{}, api.Errorf(api.Code_CONFLICT, "", "another recovery of this tree has begun meanwhile")
	}
	if err := p.completeCopies(ctx, store); err != nil {
		return commitlog.Root{}, err
	}
	c := commitlog.Resume(p.Head, commitlog.NumberAfterGap(p.highest, time.Now()), p.era, commitlog.Nonce())
	c.TimeMs, c.Checkpoint = p.TimeMs, p.checkpoint
	c.Rows = append(c.Rows, catalog.Settings.Set(catalog.CollectionOffKey, &catalog.Setting{Value: 1}))
	if p.LostWrites {
		c.Rows = append(c.Rows, access.SuspendAll(c.Number))
	}
	if p.LostWrites || p.Replicated {
		c.Rows = append(c.Rows, catalog.UndoneUntilRow(c.Number, time.Now().UnixMilli()))
	}
	if p.restoreID != 0 {
		c.Rows = append(c.Rows, catalog.RestoreIDRow(p.restoreID))
	}
	c.Rows = append(c.Rows, p.rows...)
	for _, id := range p.checkpoint.Unremoved {
		c.Untrashed = append(c.Untrashed, trash.Removal{ID: id})
	}
	canonical := c.Seal(0)
	err = blockstore.PutCopies(ctx, store, p.Tree, c.Pack(), commitlog.PackCommit(c.Hash, canonical))
	if err == nil {
		_, err = stored.Reader{Store: store, Delay: objstore.Patience}.Read(ctx,
			stored.Object{Keys: p.Tree.Copies(c.Pack())})
	}
	return commitlog.Root{Tree: p.Tree, Epoch: c.Epoch, Head: c.ID}, err
}

// completeCopies gives both keys to the commits of the tail. A crash may have come between their two PUTs.
func (p *Plan) completeCopies(ctx context.Context, store objstore.Store) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return bucketLog{store, p.Tree}.loader(ctx).CompleteCopies(ctx, p.newest)
}

// madeByRecovery recognises what Root stores. The commit of a restore starts an era too, but says where it came from.
func madeByRecovery(c *commitlog.Commit) bool { return c.Epoch.StartsEra() && !namesBackup(c) }

// closesBackup recognises the commit with which a backup ends.
func closesBackup(c *commitlog.Commit) bool { return !c.Epoch.StartsEra() && namesBackup(c) }

func namesBackup(c *commitlog.Commit) bool {
	return slices.ContainsFunc(c.Rows, func(row catalog.Change) bool { return row.Key == catalog.Settings.Key(catalog.RestoredFromKey) })
}
