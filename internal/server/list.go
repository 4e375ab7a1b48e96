package server

import (
	"cmp"
	"context"
	"iter"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/readahead"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

// pageBytes is about the size of one message of a long answer.
var pageBytes = 128 << 10

// entryBytes estimates what an entry adds to a page.
func entryBytes(name string, e *namespace.Entry) int {
	size := 80 + len(name)
	if e != nil && e.Form != namespace.Small {
		size += len(e.Data)
	}
	if e != nil && e.Extra != nil {
		size += len(e.Extra.Attrs)
	}
	return size
}

// streamingReader limits the wait for each block, in a call that has no limit as a whole.
func (t *core) streamingReader(ctx context.Context) namespace.Reader {
	return namespace.NewReader(t.log.BlockStore.Scan(ctx, readTimeout))
}

func (t *core) resolve(ctx context.Context, at *api.At, dir string) (*commitlog.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	v, err := t.replica.ResolveFor(ctx, at, dir)
	if err != nil {
		return nil, api.AsError(err)
	}
	return v, nil
}

// tellVersion ends each stream with api.VersionTrailer. A refusal tells of the tree too, and has no other place for it.
func (n *Node) tellVersion(service any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	err := handle(service, s)
	if t, notReady := n.ready(); notReady == nil {
		s.SetTrailer(metadata.Pairs(api.VersionTrailer, strconv.FormatUint(t.replica.Current().Number, 10)))
	}
	return err
}

// List implements api.TreeServer.
func (s *Server) List(req *api.ListRequest, stream api.Tree_ListServer) error {
	t, err := s.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath()), checkCursor(req)); err != nil {
		return err
	}
	ctx := stream.Context()
	within := req.GetPath()
	if req.GetBase() != nil {
		within = replica.AnyPath
	}
	v, latest, err := t.resolveWithState(ctx, req.GetAt(), within)
	if err != nil {
		return err
	}
	if latest != nil && !req.GetAsIs() && latest.Root.Totals().Open > 0 {
		latest, err = t.askHolders(ctx, latest, func(search *leases.Search) { t.findListed(ctx, v, req, search) })
		if err != nil {
			return err
		}
		v = &latest.Version
	}
	req.Path, err = t.awaitFullPath(ctx, v, req.GetBase(), req.GetPath())
	if err != nil {
		return api.AsError(t.explain(ctx, req.GetAt(), v.Number, err))
	}
	if err := v.Scope.Check(req.GetPath()); err != nil {
		return err
	}
	dir, err := t.streamingReader(ctx).Identify(v.Root, req.GetPath())
	if err != nil {
		return t.explain(ctx, req.GetAt(), v.Number, err)
	}
	if !dir.IsDir() {
		return &api.Error{Code: api.Code_NOT_DIRECTORY, Path: req.GetPath()}
	}
	of := v.Part(dir.Entry)
	of.Catalog = catalogOf(latest)
	memory, kept := access.From(ctx).NewHolding(), access.From(ctx).NewHolding()
	defer memory.Close()
	defer kept.Close()
	keep := keeper(kept, of)
	listing := namespace.Listing{After: req.GetAfter(), Recursive: req.GetRecursive(), Budget: memory, Seed: dir.Seed}
	pace, done := s.newPagePacer(ctx)
	defer done()
	// Sending a page, which encodes it, takes as long as filling one.
	for page, err := range readahead.By(ctx, 2, func(ctx context.Context) iter.Seq2[*api.Page, error] {
		return func(yield func(*api.Page, error) bool) {
			send := func(page *api.Page) bool {
				pace(ctx, len(page.GetEntries()))
				return yield(page, nil)
			}
			if err := list(t.streamingReader(ctx), of, req, listing, keep, send); err != nil {
				yield(nil, err)
			}
		}
	}) {
		if err != nil {
			return t.explain(ctx, req.GetAt(), of.Number, err)
		}
		if err := stream.Send(page); err != nil {
			return err
		}
	}
	return nil
}

func checkCursor(req *api.ListRequest) error {
	after := req.GetAfter()
	if after == "" {
		return nil
	}
	for name := range strings.SplitSeq(after, "/") {
		if api.CheckName(name) != nil || name != after && !req.GetRecursive() {
			return api.Errorf(api.Code_INVALID, req.GetPath(), "the cursor is not a name that this listing could have")
		}
	}
	return nil
}

// keeper returns what a call must do before it may have to wait for its caller, who can take any time.
// The first time, that charges for the parts that the call keeps. Most calls have one page, and so are neither weighed nor refused.
func keeper(memory *access.Holding, parts ...commitlog.Part) func() error {
	return sync.OnceValue(func() error {
		for _, part := range parts {
			if err := memory.KeepTail(part.Weight); err != nil {
				return err
			}
		}
		return nil
	})
}

func list(r namespace.Reader, of commitlog.Part, req *api.ListRequest, listing namespace.Listing, keep func() error, send func(*api.Page) bool) error {
	page, size, count := &api.Page{Version: of.Number}, 0, uint64(0)
	if req.GetBase() != nil {
		page.Path = req.GetPath()
	}
	for e, err := range r.List(of.Entry, listing) {
		if err != nil {
			return err
		}
		if size >= pageBytes {
			next := &api.Page{Version: of.Number, Entries: make([]*api.Entry, 0, len(page.Entries))}
			if !send(page) {
				return nil
			}
			// The first page never waits for the caller. With that sent, one that is refused here and resumes always gets further.
			if err := keep(); err != nil {
				return err
			}
			page, size = next, 0
		}
		entry := e.Describe(e.Name)
		if entry.GetUnfinished() {
			file := namespace.Named{Name: api.Join(req.GetPath(), e.Name), Entry: e.Entry, ID: e.ID}
			if err := addWriter(r.Source, of.Catalog, file, entry); err != nil {
				return err
			}
		}
		page.Entries = append(page.Entries, entry)
		size += entryBytes(e.Name, e.Entry) + attrsBytes(entry)
		if count++; count == req.GetLimit() {
			break
		}
	}
	send(page)
	return nil
}

// Diff implements api.TreeServer.
func (s *Server) Diff(req *api.DiffRequest, stream api.Tree_DiffServer) error {
	t, err := s.ready()
	path := cmp.Or(req.GetPath(), "/")
	if err = cmp.Or(err, api.CheckPath(path)); err != nil {
		return err
	}
	ctx := stream.Context()
	var from *commitlog.Version
	var resolving errgroup.Group
	resolving.Go(func() (err error) {
		from, err = t.resolve(ctx, req.GetFrom(), path)
		return err
	})
	to, err := t.resolve(ctx, req.GetTo(), path)
	err = cmp.Or(resolving.Wait(), err)
	if err != nil {
		return err
	}
	fromNumber, toNumber := from.Number, to.Number // Like a listing, a diff keeps only its directories.
	pace, done := s.newPagePacer(ctx)
	defer done()
	err = diff(t.streamingReader(ctx), from, to, path, pace, stream)
	if fromErr := t.explain(ctx, req.GetFrom(), fromNumber, err); api.CodeOf(fromErr) == api.Code_EXPIRED {
		return fromErr
	}
	return t.explain(ctx, req.GetTo(), toNumber, err)
}

func diff(r namespace.Reader, from, to *commitlog.Version, path string, pace pagePacer, stream api.Tree_DiffServer) error {
	before, absent, beforeErr := find(r, from, path)
	after, _, afterErr := find(r, to, path)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return err
	}
	if before.Entry == nil && after.Entry == nil {
		return absent
	}
	page, size := &api.Differences{From: from.Number, To: to.Number}, 0
	pass := access.From(stream.Context())
	memory, kept := pass.NewHolding(), pass.NewHolding()
	defer memory.Close()
	defer kept.Close()
	keep := keeper(kept, from.Part(before.Entry), to.Part(after.Entry))
	for d, err := range r.DiffWithin(memory, path, before.Entry, after.Entry) {
		if err != nil {
			return err
		}
		if size >= pageBytes || d.Pulse() { // even an empty page finds out that its caller has gone, or its token
			if err := keep(); err != nil { // A diff resumes from its start, so a first page would get it no further.
				return err
			}
			pace(stream.Context(), 2*len(page.GetDifferences()))
			if err := stream.Send(page); err != nil {
				return err
			}
			page.Differences, size = nil, 0
		}
		if d.Pulse() {
			continue
		}
		difference := &api.Difference{Path: d.Path, Before: describe(d.Path, d.Before), After: describe(d.Path, d.After)}
		page.Differences = append(page.Differences, difference)
		size += attrsBytes(difference.GetBefore()) + attrsBytes(difference.GetAfter())
		size += entryBytes(d.Path, d.Before) + entryBytes(d.Path, d.After)
	}
	return stream.Send(page)
}

func describe(path string, e *namespace.Entry) *api.Entry {
	if e == nil {
		return nil
	}
	return e.Describe(nameOf(path))
}

func nameOf(path string) string { return cmp.Or(path[strings.LastIndexByte(path, '/')+1:], "/") }

// latestCatalog returns the catalog as of now.
func (s *Server) latestCatalog(ctx context.Context) (catalog.Catalog, error) {
	t, err := s.ready()
	if err != nil {
		return catalog.Catalog{}, err
	}
	state, err := t.replica.Latest(ctx)
	if err != nil {
		return catalog.Catalog{}, err
	}
	return catalog.Open(t.streamingReader(ctx).Source, state.Catalog), nil
}

// ListVersions implements api.TreeServer.
func (s *Server) ListVersions(_ *api.ListVersionsRequest, stream api.Tree_ListVersionsServer) error {
	b, err := s.latestCatalog(stream.Context())
	if err != nil {
		return err
	}
	for name, err := range catalog.Names.Scan(b, "") {
		if err == nil {
			n := name.Value
			err = stream.Send(&api.NamedVersion{
				Name: name.Key, Version: n.GetVersion(), TimeMs: n.GetTimeMs(), Who: n.GetWho(),
				Path: cmp.Or(n.GetPath(), "/"),
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
