// Package ingest adopts the objects of an existing bucket as files, without copying them.
//
// The keys are divided into spans, which are listed side by side. A span is
// committed a piece at a time: directories that lie wholly within a piece are
// written straight out as blocks and cost the committer one entry each, and
// only what is left at its edges goes in file by file.
//
// The spans still to do are rows of the catalog, and a piece changes its row in
// the same transaction. So every key is taken exactly once, whatever is
// interrupted, and any server can go on where another stopped. Only an import of
// the same source changes those rows, for as long as their directory stays where
// it is. So an import whose rows have gone, and whose directory has not, is done.
//
// What an earlier call reported may never have arrived, and the bucket or the directory may have changed since.
// So a call first reviews the keys that others have passed, and names each that the directory lacks.
package ingest

import (
	"context"
	"errors"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// maxSpans is how many spans an import divides its keys into. Each holds one piece in memory.
	maxSpans = 32
	maxTries = 3
)

// Config is what an import needs of its server.
type Config struct {
	Log    commitlog.Log
	Latest func(context.Context) (*commitlog.State, error)
	// Commit makes one transaction, exactly once, and returns its version.
	Commit func(ctx context.Context, req *commit.Request, ops ...*api.Op) (uint64, error)
	// Source is the bucket that is imported.
	objstore.Source
	// Owned reports whether an object is one of the tree's own.
	Owned func(key string) bool
	// Owner, unless it is nil, owns a directory that the import makes, and so all that is imported into it.
	Owner *api.TokenOwner
	// Full says whether the bucket is full. It may be nil.
	Full func() bool
	// Report is called with the keys that a piece leaves out, and again once it is committed, one call at a time.
	Report func(*api.ImportProgress)
}

// job is one call of Run.
type job struct {
	Config
	req   *api.ImportRequest
	base  string // the part of every key that is not in its path
	seen  uint64
	take  func(ctx context.Context, p *piece, was span, rest []span) error // It is commit, or review.
	spans *errgroup.Group
	slots chan struct{} // one for each span under way

	mu    sync.Mutex
	total api.ImportProgress
}

// Run carries out a request, or what is left of it.
func Run(ctx context.Context, cfg Config, req *api.ImportRequest) error {
	prefix := req.GetPrefix()
	j := &job{Config: cfg, req: req, base: prefix[:strings.LastIndexByte(prefix, '/')+1]}
	for try := 1; ; try++ {
		if j.Unordered {
			j.List = j.Sorted
		}
		spans, err := j.open(ctx)
		if err == nil {
			err = j.finish(ctx, spans)
		}
		if _, ok := errors.AsType[disorderError](err); ok && !j.Unordered && j.Sorted != nil {
			j.Unordered = true // The next try's review names any key that this one has passed over.
			continue
		}
		// A piece that an interrupted call had sent may land after its row was read here.
		if !errors.Is(err, api.Code_CONFLICT) || try >= maxTries {
			return err
		}
	}
}

// finish reviews the keys outside some spans, and then imports those inside. The review comes first, since a finished import cannot be run again.
func (j *job) finish(ctx context.Context, left []span) error {
	j.total.Skipped = 0 // The review names again what an earlier try has named.
	j.take = j.review
	if err := j.workAll(ctx, outside(left)); err != nil {
		return err
	}
	j.take = j.commit
	return j.workAll(ctx, left)
}

func (j *job) workAll(ctx context.Context, spans []span) error {
	j.slots = make(chan struct{}, maxSpans)
	j.spans, ctx = errgroup.WithContext(ctx)
	for _, s := range spans {
		j.slots <- struct{}{}
		j.start(ctx, s, firstPiece)
	}
	return j.spans.Wait()
}

// start works through a span, and then gives up the slot that the caller took for it.
func (j *job) start(ctx context.Context, s span, size int) {
	j.spans.Go(func() error {
		defer func() { <-j.slots }()
		return j.work(ctx, s, size)
	})
}

func (j *job) source() string { return j.req.GetBucket() + "/" + j.req.GetPrefix() }

func (j *job) rowKey(last string) string { return j.req.GetPath() + "\x00" + last }

func (j *job) row(s span) catalog.Change {
	return catalog.Imports.Set(j.rowKey(s.last), &catalog.Import{Source: j.source(), After: s.after, Seen: j.seen})
}

func (j *job) noRow(s span) catalog.Change { return catalog.Imports.Delete(j.rowKey(s.last)) }

// open returns the spans that an earlier call left, or else begins.
func (j *job) open(ctx context.Context) (left []span, err error) {
	s, err := retry.ThroughFailover(ctx, j.Latest)
	if err != nil {
		return nil, err
	}
	dir, err := namespace.NewReader(j.Log.BlockStore.Source(ctx)).Lookup(s.Root, j.req.GetPath())
	if err != nil && !namespace.Absent(err) {
		return nil, err
	}
	var stale []catalog.Item[*catalog.Import]
	for row, err := range catalog.Imports.Scan(j.Log.Catalog(ctx, s), j.rowKey("")) {
		if err != nil {
			return nil, err
		}
		last, ours := strings.CutPrefix(row.Key, j.rowKey(""))
		if !ours {
			break
		}
		switch {
		case dir.Entry == nil || dir.PathAttached > row.Value.GetSeen():
			stale = append(stale, row)
		case row.Value.GetSource() != j.source():
			return nil, api.Errorf(api.Code_EXISTS, j.req.GetPath(),
				"an import of s3://%s into it is not finished: finish that, or remove the directory", row.Value.GetSource())
		default:
			left = append(left, span{row.Value.GetAfter(), last})
			j.seen = row.Value.GetSeen()
		}
	}
	switch {
	case len(left) > 0:
		return left, nil
	case j.seen != 0 && dir.Entry != nil && dir.PathAttached <= j.seen:
		return nil, nil // another call has finished it
	case j.seen != 0:
		return nil, api.Errorf(api.Code_CONFLICT, j.req.GetPath(), "it was replaced during the import")
	case dir.Entry != nil && (!dir.IsDir() || dir.HasEntries()):
		return nil, api.Errorf(api.Code_EXISTS, j.req.GetPath(), "an import needs a new or empty directory")
	}
	return j.begin(ctx, stale)
}

// begin makes the directory, and a row for all the keys in place of any stale ones. It conflicts with another import that has just begun.
func (j *job) begin(ctx context.Context, stale []catalog.Item[*catalog.Import]) ([]span, error) {
	if _, _, err := j.firstAfter(ctx, ""); err != nil {
		return nil, err // a bucket that cannot be listed should leave nothing behind
	}
	var expect, change []catalog.Change
	for _, row := range stale {
		expect = append(expect, catalog.Imports.Set(row.Key, row.Value))
		change = append(change, catalog.Imports.Delete(row.Key))
	}
	clearing := &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(change...)}
	top := mkdirAll(j.req.GetPath())
	if o := j.Owner; o != nil {
		top.GetMkdir().Metadata = &api.Metadata{Defaults: &api.Defaults{Uid: new(o.GetUid()), Gid: new(o.GetGid())}}
	}
	seen, err := j.Commit(ctx, &commit.Request{Amendment: clearing}, top)
	if err != nil {
		return nil, err
	}
	j.seen = seen
	all := span{last: end}
	claim := &commit.Amendment{Expect: commit.RowsOf(j.noRow(all)), Change: commit.RowsOf(j.row(all))}
	if _, err := j.Commit(ctx, &commit.Request{Amendment: claim}); err != nil {
		j.seen = 0 // It has not begun.
		return nil, err
	}
	return []span{all}, nil
}

func mkdirAll(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: true}}}
}

// report adds to the totals, and passes on the keys that have been left out.
func (j *job) report(more *api.ImportProgress) {
	j.mu.Lock()
	defer j.mu.Unlock()
	t := &j.total
	t.Files += more.GetFiles()
	t.Bytes += more.GetBytes()
	t.Archived += more.GetArchived()
	t.Version = max(t.Version, more.GetVersion())
	t.Skips = more.GetSkips()
	t.Skipped += uint64(len(t.Skips))
	j.Report(t)
}
