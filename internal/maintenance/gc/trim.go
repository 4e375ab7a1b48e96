package gc

// A name for one directory starts as any other name does. Once only such names hold a version that the horizon has
// passed, its row in catalog.NamedTrees is replaced by a tree of just those directories (see catalog.Scope).
// To the counts, the audit, fsck and backups that is a named tree like any other.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// trimTimeout is how long one version may hold a collection up. One that takes longer to replay is left to writeNames.
const trimTimeout = time.Minute

// untrimmed is a version of which less is kept than its tree has.
type untrimmed struct {
	version uint64
	scope   catalog.Scope
	row     catalog.Change // This is its row in NamedTrees, or the lack of one.
}

// trimNames trims all the versions that are due. One that fails only keeps too much, until the next collection.
func (g *Collector) trimNames(ctx context.Context) {
	c := &collection{Collector: g}
	due, failure := c.dueForTrimming(ctx)
	for round := range slices.Chunk(due, maxRoundNames) {
		failure = cmp.Or(failure, c.trimRound(ctx, round))
	}
	if failure != nil {
		g.cfg.Logger.Warn("the names of some directories still keep their whole versions", "error", failure)
	}
}

func (c *collection) dueForTrimming(ctx context.Context) (due []untrimmed, err error) {
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	var last uint64
	for hold, err := range catalog.Holds.Scan(c.catalog, "") {
		if err != nil {
			return nil, err
		}
		version := catalog.Number(hold.Key)
		if version == last || len(hold.Value.GetPaths()) == 0 {
			continue
		}
		last = version
		key := catalog.Ascending(version)
		scope, scopeErr := c.catalog.KeptScope(version)
		tree, treeErr := catalog.NamedTrees.Get(c.catalog, key)
		if err := cmp.Or(scopeErr, treeErr); err != nil {
			return nil, err
		}
		if len(scope) > 0 && !slices.Equal(scope, tree.Value.GetPaths()) {
			due = append(due, untrimmed{version, scope, catalog.NamedTrees.AsIs(key, tree)})
		}
	}
	return due, nil
}

func (c *collection) trimRound(ctx context.Context, round []untrimmed) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	if err := c.lease(ctx, commitlog.Nonce(), edit{}); err != nil {
		return err
	}
	defer c.writeLease.keepAlive(ctx, c.renewEvery, abandon)()

	packer := c.cfg.Log.NewPacker(ctx, c.writeLease.WriteLease)
	var done edit
	var failure error
	for _, u := range round {
		tree, err := c.writeTrimmed(ctx, packer, u)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("version %d: %w", u.version, err))
			continue
		}
		done.change = append(done.change, catalog.NamedTrees.Set(catalog.Ascending(u.version), tree))
		done.expect = append(done.expect, u.row)
	}
	return cmp.Or(c.commitRound(ctx, packer, done), failure)
}

func (c *collection) writeTrimmed(ctx context.Context, p *commitlog.Packer, u untrimmed) (*catalog.NamedTree, error) {
	ctx, cancel := context.WithTimeout(ctx, trimTimeout)
	defer cancel()
	v, err := c.cfg.Log.Open(ctx, c.state, u.version, nil, "/")
	if err != nil {
		return nil, err
	}
	trimmed, err := namespace.NewReader(c.cfg.Log.BlockStore.Source(ctx)).Trim(v.Root, u.scope)
	if err != nil {
		return nil, err
	}
	root, err := p.Append(nil, trimmed)
	return &catalog.NamedTree{Root: root, TimeMs: v.TimeMs, Written: c.writeLease.Number, Paths: u.scope}, err
}
