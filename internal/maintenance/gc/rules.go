package gc

// A rule sends to the trash whatever beneath its path has not changed for some time.
//
// Age is told by versions, since an entry's times are its writer's choice, and a move or a clone leaves them as they
// were on all but its top. From time to time a rule notes the newest version. The last note that is old enough is its
// cutoff, and an entry is old if neither it nor its path has changed since then. That is just what Remove.seen asks,
// so the committer checks it again, and it refuses whatever is in use too. A pass decides nothing by itself.
// Only its mount knows of a file that is open for writing and idle, so all mounts are first asked to stamp those.
//
// A directory that is all old goes as one item, after a short search for uploads. One that is all new is skipped unread.
// Any other entry is read about passesPerLifetime times after each change to it, and then expires.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// BeforeRules is no part of a collection. A pass of the rules has its snapshot, and has not acted on it.
const BeforeRules Point = "before-rules"

const (
	passesPerLifetime = 32
	maxRules          = 4096
	maxCleared        = 1 << 16
	rulesGrace        = 3 * grace // A pass may have millions of files to remove.
	parallelRemovals  = 256
)

// clearedMs is the time of a row that stands for a rule which has been cleared. Its one note says when. The rule above
// leaves that path alone until its own cutoff has reached the note, and then removes the row.
const clearedMs = int64(api.MaxRuleLifetime/time.Millisecond) + 1

type rule = catalog.Item[*catalog.ExpiryRule]

func isCleared(r *catalog.ExpiryRule) bool { return r.GetAfterMs() == clearedMs }

// overrides reports whether a row keeps the rule above it, which has that cutoff, from its path.
func overrides(r *catalog.ExpiryRule, cutoff uint64) bool {
	return !isCleared(r) || slices.ContainsFunc(r.GetNotes(), func(n *catalog.ExpiryNote) bool { return n.GetVersion() > cutoff })
}

// rulebook is the rules of one snapshot.
type rulebook struct {
	*collection
	rules   []rule         // They are in order of path, and some may have been cleared.
	edition catalog.Change // This row changes whenever a rule is set or cleared.
	tree    namespace.Reader
}

func (c *collection) readRules(ctx context.Context) (*rulebook, error) {
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	b := &rulebook{collection: c, tree: namespace.NewReader(c.catalog.Reader.Source)}
	for r, err := range catalog.ExpiryRules.Scan(c.catalog, "") {
		if err != nil {
			return nil, err
		}
		b.rules = append(b.rules, r)
	}
	edition, err := catalog.Settings.Get(c.catalog, catalog.RulesKey)
	b.edition = catalog.Settings.AsIs(catalog.RulesKey, edition)
	return b, err
}

// commit makes an edit and some operations, unless the rules have changed.
func (b *rulebook) commit(ctx context.Context, e edit, ops ...*api.Op) error {
	expect := commit.RowsOf(append(slices.Clip(e.expect), b.edition)...)
	_, err := b.cfg.Commit(ctx, &commit.Amendment{Expect: expect, Change: commit.RowsOf(e.change...)}, ops...)
	return err
}

// from returns the first rule at or after a path, or one without a Key.
func (b *rulebook) from(path string) rule {
	i, _ := slices.BinarySearchFunc(b.rules, path, func(r rule, path string) int { return cmp.Compare(r.Key, path) })
	if i == len(b.rules) {
		return rule{}
	}
	return b.rules[i]
}

func (b *rulebook) note() *catalog.ExpiryNote {
	return &catalog.ExpiryNote{Version: b.state.Number, TimeMs: b.state.TimeMs}
}

// rulesAsOfNow is readRules after a commit, whose time then stands for the present. This server's clock may be wrong.
func (g *Collector) rulesAsOfNow(ctx context.Context) (*rulebook, error) {
	if _, err := g.cfg.Commit(ctx, new(commit.Amendment)); err != nil {
		return nil, err
	}
	return (&collection{Collector: g}).readRules(ctx)
}

// SetRule gives a directory a rule, or with no time takes that away. Ages count from when a path got its present time.
func (g *Collector) SetRule(ctx context.Context, wanted *api.ExpiryRule) error {
	if err := wanted.Check(); err != nil {
		return err
	}
	for {
		b, err := g.rulesAsOfNow(ctx)
		if err != nil {
			return err
		}
		row, err := b.rowFor(wanted)
		if err != nil {
			return err
		}
		next := catalog.Settings.Set(catalog.RulesKey, &catalog.Setting{Value: commitlog.Nonce()})
		if err := b.commit(ctx, changing(row, next)); !errors.Is(err, api.Code_CONFLICT) {
			return err
		}
	}
}

func (b *rulebook) rowFor(wanted *api.ExpiryRule) (catalog.Change, error) {
	path := wanted.GetPath()
	if wanted.GetAfterMs() == 0 {
		return b.rowToClear(path)
	}
	row := &catalog.ExpiryRule{AfterMs: wanted.GetAfterMs(), Who: wanted.GetWho()}
	dir, err := b.tree.Lookup(b.state.Root, path)
	switch old := b.from(path); {
	case err != nil:
		return catalog.Change{}, err
	case !dir.IsDir():
		return catalog.Change{}, api.Errorf(api.Code_NOT_DIRECTORY, path, "")
	case old.Key == path && old.Value.GetAfterMs() == row.AfterMs:
		row.Notes = old.Value.GetNotes()
	case old.Key != path && len(b.rules)-b.cleared() >= maxRules:
		return catalog.Change{}, api.Errorf(api.Code_OVER_QUOTA, path, "a tree can have up to %d rules", maxRules)
	default:
		row.Notes = []*catalog.ExpiryNote{b.note()}
	}
	return catalog.ExpiryRules.Set(path, row), nil
}

// rowToClear leaves a row only if there is something to keep from a rule above.
func (b *rulebook) rowToClear(path string) (catalog.Change, error) {
	_, err := b.tree.Lookup(b.state.Root, path)
	if b.from(path).Key != path || b.above(path).Key == "" || namespace.Absent(err) {
		return catalog.ExpiryRules.Delete(path), nil
	}
	if b.cleared() >= maxCleared {
		return catalog.Change{}, api.Errorf(api.Code_OVER_QUOTA, path, "up to %d rules can be cleared within the time of the rules above them", maxCleared)
	}
	return catalog.ExpiryRules.Set(path, &catalog.ExpiryRule{AfterMs: clearedMs, Notes: []*catalog.ExpiryNote{b.note()}}), nil
}

func (b *rulebook) cleared() (count int) {
	for _, r := range b.rules {
		if isCleared(r.Value) {
			count++
		}
	}
	return count
}

// above returns the nearest rule above a path, or one without a Key.
func (b *rulebook) above(path string) rule {
	for strings.Count(path, "/") > 1 {
		path = path[:strings.LastIndexByte(path, '/')]
		if r := b.from(path); r.Key == path && !isCleared(r.Value) {
			return r
		}
	}
	return rule{}
}

// concerning returns the rules that hold somewhere at or beneath a path.
func (b *rulebook) concerning(path string) (rules []rule) {
	for _, r := range b.rules {
		switch {
		case isCleared(r.Value):
		case api.Within(path, r.Key):
			rules = []rule{r}
		case api.Within(r.Key, path):
			rules = append(rules, r)
		}
	}
	return rules
}

// Rules returns the rules that hold somewhere at or beneath a path.
func (g *Collector) Rules(ctx context.Context, path string) (*api.ExpiryRules, error) {
	b, err := (&collection{Collector: g}).readRules(ctx)
	if err != nil {
		return nil, err
	}
	all := new(api.ExpiryRules)
	for _, r := range b.concerning(path) {
		one := &api.ExpiryRule{Path: r.Key, AfterMs: r.Value.GetAfterMs(), Who: r.Value.GetWho()}
		all.Rules = append(all.Rules, one)
	}
	return all, nil
}

// Preview visits what is old enough to expire at or beneath a path, or will be within some time.
func (g *Collector) Preview(ctx context.Context, req *api.PreviewRequest, visit func(*api.Expiring) error) error {
	b, err := (&collection{Collector: g}).readRules(ctx)
	if err != nil {
		return err
	}
	for _, r := range b.concerning(req.GetPath()) {
		now := b.note()
		now.TimeMs = max(now.TimeMs, b.nowMs())
		r.Value.Notes = append(r.Value.Notes, now)
		s := search{rulebook: b, rule: r.Key, cutoff: cutoff(r.Value, now.GetTimeMs()+req.GetWithinMs())}
		s.found = func(path string, e *namespace.Entry) error {
			return visit(&api.Expiring{Path: path, Entry: e.Describe("")})
		}
		if err := s.start(max(r.Key, req.GetPath())); err != nil { // One is within the other, so this is the deeper.
			return err
		}
	}
	return nil
}

// cutoff returns the newest version that a rule knows to be old at some time, or 0.
func cutoff(r *catalog.ExpiryRule, nowMs int64) (version uint64) {
	for _, note := range r.GetNotes() {
		if nowMs-note.GetTimeMs() >= r.GetAfterMs() {
			version = note.GetVersion()
		}
	}
	return version
}

// applyRules makes a pass for each rule that is due one. One that fails does not stop the others.
func (g *Collector) applyRules(ctx context.Context) error {
	b, err := (&collection{Collector: g}).readRules(ctx)
	if err != nil {
		return err
	}
	// A tree that was recovered or restored is left as it is until an operator has looked at it.
	if off, err := catalog.Settings.Has(b.catalog, catalog.CollectionOffKey); err != nil || off {
		return err
	}
	if slices.ContainsFunc(b.rules, func(r rule) bool { return dueMs(r.Value) <= b.nowMs() }) {
		if b, err = g.rulesAsOfNow(ctx); err != nil {
			return err
		}
	}
	g.cfg.AtPoint(ctx, BeforeRules)
	var failure error
	for _, r := range b.rules {
		failure = cmp.Or(failure, b.pass(ctx, r))
	}
	return failure
}

// dueMs returns when a rule's next pass is due.
func dueMs(r *catalog.ExpiryRule) (ms int64) {
	if isCleared(r) {
		return math.MaxInt64
	}
	for _, note := range r.GetNotes() {
		ms = max(ms, note.GetTimeMs())
	}
	return ms + r.GetAfterMs()/passesPerLifetime
}

// rulesDueMs returns when the first pass of any rule is due.
func (c *collection) rulesDueMs() (int64, error) {
	first := int64(math.MaxInt64)
	for r, err := range catalog.ExpiryRules.Scan(c.catalog, "") {
		if err != nil {
			return 0, err
		}
		first = min(first, dueMs(r.Value))
	}
	return first, nil
}

func (b *rulebook) pass(ctx context.Context, r rule) error {
	now := b.note()
	if above := b.above(r.Key); isCleared(r.Value) && (above.Key == "" || !overrides(r.Value, cutoff(above.Value, now.GetTimeMs()))) {
		return unlessOvertaken(b.commit(ctx, changing(catalog.ExpiryRules.Delete(r.Key))))
	}
	if now.GetTimeMs() < dueMs(r.Value) {
		return nil
	}
	removals, failed := errgroup.WithContext(ctx)
	removals.SetLimit(parallelRemovals)
	s := search{rulebook: b, rule: r.Key, cutoff: cutoff(r.Value, now.GetTimeMs())}
	warn := sync.OnceValue(func() error { return s.warnMounts(ctx) })
	s.found = func(path string, _ *namespace.Entry) error {
		if err := warn(); err != nil {
			return err
		}
		remove := &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, Recursive: true, Seen: s.cutoff}}}
		on := edit{expect: []catalog.Change{catalog.Settings.Delete(catalog.CollectionOffKey)}}
		removals.Go(func() error { return unlessOvertaken(b.commit(ctx, on, remove)) })
		return failed.Err()
	}
	err := s.start(r.Key)
	if err := cmp.Or(removals.Wait(), unlessDamage(err)); err != nil {
		return err
	}
	next := proto.CloneOf(r.Value)
	spent := func(n *catalog.ExpiryNote) bool { return n.GetVersion() < s.cutoff }
	next.Notes = append(slices.DeleteFunc(next.Notes, spent), now)
	noted := changing(catalog.ExpiryRules.Set(r.Key, next))
	noted.expect = []catalog.Change{catalog.ExpiryRules.AsIs(r.Key, r)}
	return cmp.Or(unlessOvertaken(b.commit(ctx, noted)), err)
}

func unlessDamage(err error) error {
	if errors.Is(err, api.Code_CORRUPT) {
		return nil
	}
	return err
}

// unlessOvertaken drops a refusal which says only that a writer, or a change of the rules, came first.
func unlessOvertaken(err error) error {
	if err == nil || errors.Is(err, api.Code_CONFLICT) || errors.Is(err, api.Code_BUSY) || namespace.Absent(err) {
		return nil
	}
	return err
}

// search finds what one rule would take.
type search struct {
	*rulebook
	rule   string
	cutoff uint64
	found  func(path string, e *namespace.Entry) error
}

func (s search) warnMounts(ctx context.Context) error {
	if s.cfg.AskMounts == nil {
		return nil
	}
	return s.cfg.AskMounts(ctx, &api.Question{Expiring: map[uint64]uint64{api.RuleKey(s.rule): s.cutoff}})
}

// isHeld reports whether a lock or an upload keeps an old entry from going whole.
func (s search) isHeld(path string, e *namespace.Entry) (bool, error) {
	if locked, err := claims.Any(s.catalog, path); err != nil || locked {
		return locked, err
	}
	return s.mayHaveLiveUpload(e)
}

func (s search) start(path string) error {
	shields := func(r rule) bool {
		return len(r.Key) > len(s.rule) && api.Within(path, r.Key) && overrides(r.Value, s.cutoff)
	}
	if path != s.rule && slices.ContainsFunc(s.rules, shields) {
		return nil
	}
	top, err := s.tree.Lookup(s.state.Root, path)
	if err != nil || top.PathAttached > s.cutoff {
		return unlessOvertaken(err)
	}
	if inTask, err := claims.InTask(s.catalog, s.tree, s.state.Root, path); err != nil || inTask {
		return err
	}
	return s.visit(path, top.Entry)
}

func (s search) visit(path string, e *namespace.Entry) error {
	if deeper := s.from(path); e.Attached > s.cutoff || path != s.rule && deeper.Key == path && overrides(deeper.Value, s.cutoff) {
		return nil
	}
	if len(path) > api.MaxPath { // Moves can lead there, and no removal can. It goes with a directory above.
		return nil
	}
	if underWay, err := s.isLiveUpload(path); err != nil || underWay {
		return err
	}
	if inUse, err := claims.HasLiveWriter(s.catalog, e); err != nil || inUse {
		return err
	}
	hasQuota := e.Extra != nil && e.Extra.QuotaBytes|e.Extra.QuotaEntries != 0
	stays := path == s.rule || hasQuota || e.Open > 0 || api.Within(s.from(path+"/").Key, path)
	if e.Changed <= s.cutoff && !stays {
		if held, err := s.isHeld(path, e); err != nil {
			return err
		} else if !held {
			return s.found(path, e)
		}
	}
	if !e.HasEntries() {
		return nil
	}
	var damage error // It is reported once all the rest has been searched.
	for child, err := range s.tree.List(e, namespace.Listing{}) {
		if err != nil {
			return err
		}
		err := s.visit(api.Join(path, child.Name), child.Entry)
		if unlessDamage(err) != nil {
			return err
		}
		damage = cmp.Or(damage, err)
	}
	return damage
}
