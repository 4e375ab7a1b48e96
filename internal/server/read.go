package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

const (
	// readTimeout is how long a read waits for the store before the client is told to try again.
	readTimeout = 20 * time.Second
	// quickPaths is the most paths that a Stat looks up while other readers wait behind it.
	quickPaths = 16
	// maxStats bounds the memory of a Stat's answer. One that overran a frame would end the session for all who share it.
	maxStats = api.MaxFrame / 2
	// attrOverhead is about what an attribute takes in a map, beside its bytes.
	attrOverhead = 96
)

// attrsBytes returns about what the attributes of an entry take in memory, beside their bytes.
func attrsBytes(e *api.Entry) int { return attrOverhead * len(e.GetAttrs()) }

// view is what a read looks at.
type view struct {
	namespace.Reader
	*commitlog.Version
	ctx     context.Context
	mayWait bool             // if not, whatever would have to fails with block.ErrCold
	latest  *commitlog.State // It is set for a linearizable read alone, and holds the version.
}

// A lookup fills in a call's response from one version.
type lookup func(view) error

func (t *core) reader(ctx context.Context) namespace.Reader {
	return namespace.NewReader(t.log.BlockStore.Source(ctx))
}

// quickLookup is a linearizable read that is first tried on what is in memory.
type quickLookup struct {
	call *call
	look lookup
}

// serve answers a read, and is for the session's receiver alone. Most reads are linearizable and
// find all that they need in memory; those take no goroutine, timer or context of their own.
func (c *call) serve(at *api.At, quick bool, look lookup) {
	if at.GetWhich() == nil && quick {
		c.session.lookups = append(c.session.lookups, quickLookup{c, look})
		return
	}
	c.session.server.reads.Add(1)
	c.spawn(func() { c.serveSlowly(at, nil, look) })
}

// awaitReadIndex has the quick lookups that have been received made together, once there is a state for them.
func (se *session) awaitReadIndex() {
	lookups := se.lookups
	if len(lookups) == 0 {
		return
	}
	se.lookups = nil
	se.server.reads.Add(uint64(len(lookups)))
	se.tree.replica.WithLatest(len(lookups), func(s *commitlog.State, err error) {
		se.server.pool.Run(&se.user.lane, func() {
			se.gather(func() {
				for _, l := range lookups {
					l.call.serveQuickly(s, err, l.look)
				}
			})
		})
	})
}

func (c *call) serveQuickly(s *commitlog.State, err error, look lookup) {
	if err == nil {
		err = look(view{namespace.NewReader(c.session.tree.log.BlockStore.Resident()), &s.Version, c.session.ctx, false, s})
	}
	switch {
	case err == nil:
		c.finishRead(look)
	case errors.Is(err, block.ErrCold):
		c.spawn(func() { c.serveSlowly(nil, s, look) })
	default:
		c.fail(err)
	}
}

func (c *call) serveSlowly(at *api.At, latest *commitlog.State, look lookup) {
	t := c.session.tree
	ctx, cancel := context.WithTimeout(c.session.ctx, readTimeout)
	defer cancel()
	c.search = nil
	var err error
	var v *commitlog.Version
	if latest == nil {
		v, latest, err = t.resolveWithState(ctx, at, replica.AnyPath)
	} else {
		v = &latest.Version
	}
	if err == nil {
		err = t.explain(c.session.ctx, at, v.Number, look(view{t.reader(ctx), v, ctx, true, latest}))
	}
	if err != nil {
		c.fail(err)
		return
	}
	c.finishRead(look)
}

// explain is Replica.Explain, except that the newest version cannot expire: there is always another.
func (t *core) explain(ctx context.Context, at *api.At, version uint64, err error) error {
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err = t.replica.Explain(ctx, version, err)
	if _, lagging := at.GetWhich().(*api.At_AtLeast); (lagging || at.GetWhich() == nil) && errors.Is(err, api.Code_EXPIRED) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the read was overtaken by the collector")
	}
	return err
}

func (c *call) stat(req *api.Stat) {
	if req.GetOldMount() {
		c.fail(errOldMount)
		return
	}
	paths := req.GetPaths()
	if len(paths) > api.MaxOps {
		c.fail(api.Errorf(api.Code_INVALID, "", "a stat cannot have over %d paths", api.MaxOps))
		return
	}
	if len(req.GetDirectories()) > api.MaxDirectories {
		c.fail(api.Errorf(api.Code_INVALID, "", "a stat cannot have over %d directories", api.MaxDirectories))
		return
	}
	c.serve(req.GetAt(), len(paths) <= quickPaths, func(v view) error {
		if v.latest != nil {
			if err := leases.Check(catalog.Open(v.Source, v.latest.Catalog), req.GetReadLease()); err != nil {
				return err
			}
		}
		start, paths, err := c.session.tree.fullPaths(v, req.GetBase(), plan.Read|plan.Pass, paths...)
		if err != nil {
			return err
		}
		stats := &api.Stats{Version: v.Number, Found: make([]*api.Found, len(paths)), NowS: c.session.server.clock.Now().Unix()}
		stats.Undone, err = c.session.tree.undoneVersions(v)
		if err != nil && api.CodeOf(err) != api.Code_CORRUPT { // A damaged catalog must not keep the tree from being read.
			return err
		}
		if req.GetAt().GetTimeMs() != 0 {
			stats.TimeMs = v.TimeMs
		}
		if req.GetDating() {
			if err := v.tellDating(stats); err != nil {
				return err
			}
		}
		voucher := c.session.tree.voucherFor(v, req)
		stats.Expired = voucher.expired()
		ahead := warmer{log: c.session.tree.log, cold: v.Version, paths: paths}
		if v.mayWait && len(paths) > 1 {
			ahead.memory = c.session.pass.NewHolding()
			defer ahead.memory.Close()
		} else {
			ahead.next = len(paths)
		}
		size, last := 0, start // A path often lies beneath the one before it.
		for i, path := range paths {
			if i == ahead.next {
				v.Version = ahead.warm(v.Source)
				if start, err = v.StartAt(v.Version.Root, "/"); err != nil {
					return err
				}
				last = start
			}
			if i > 0 && (api.CheckPath(path) != nil || !api.Within(path, last.Path)) {
				last = start
			}
			found, refusal, err := findFrom(v.Reader, v.Version, last, path)
			if err != nil {
				return err
			}
			if refusal == nil && v.Scope.Covers(path) {
				last = namespace.Start{Found: found, Path: path}
			}
			stats.Found[i] = &api.Found{Error: refusal, PathMovedS: int64(found.PathMoved), PathAttached: found.PathAttached}
			if refusal == nil {
				stats.Found[i].Entry = found.Describe(nameOf(path))
				stats.Found[i].Vouched = voucher.vouches(path, found)
			}
			if refusal == nil && asksWriters(req, found.Entry) {
				if err := c.noteWriters(v, path, found.Entry); err != nil {
					return err
				}
			}
			if refusal == nil && req.GetLinkSources() && c.session.pass.MayRead(path) {
				stats.Found[i].Unlinked, err = c.session.tree.isUnlinked(v, found.Entry)
				if err != nil {
					return err
				}
			}
			if req.GetBase() != nil {
				stats.Found[i].Path = path
			}
			if refusal := c.chargeAttrs(stats.Found[i].GetEntry()); refusal != nil {
				return refusal
			}
			if req.GetAllowances() && api.CheckPath(path) == nil {
				stats.Found[i].Allowance, err = c.allowance(v, start, path)
				if err != nil {
					return err
				}
			}
			if err := addWriter(v.Source, catalogOf(v.latest), found.At(path), stats.Found[i].GetEntry()); err != nil {
				return err
			}
			if req.GetLastBody() && i == len(paths)-1 && refusal == nil && bringsBody(found.Entry) {
				data, err := readSmall(v.Reader, found.Entry, 0, found.Size)
				if err != nil {
					return err
				}
				stats.Found[i].Body = &api.Content{Data: data}
			}
			if len(paths) > quickPaths {
				size += proto.Size(stats.Found[i]) + attrsBytes(stats.Found[i].GetEntry())
			}
			if size > maxStats {
				return api.Errorf(api.Code_INVALID, "", "the answer is too large: ask for fewer paths at a time")
			}
		}
		stats.Directories = c.directories(v, req.GetDirectories())
		if len(paths) > 0 && last.Path == paths[len(paths)-1] {
			stats.Directories = append(stats.Directories, c.nearby(v, last, req.GetNearby(), voucher)...)
		}
		c.session.pass.Screen(paths, stats)
		c.response.Response = &api.Response_Stats{Stats: stats}
		return nil
	})
}

// bringsBody reports whether a lookup gets a file's bytes too. A file that has just been closed is often still
// unfinished. So is a growing log, whose readers look it up again and again, so only a short one is sent.
func bringsBody(file *namespace.Entry) bool {
	const short = 4 << 10
	return file.Form == namespace.Small && (!file.Unfinished() || file.Size <= short)
}

// allowance tells of quotas only to a caller who could learn as much by writing.
func (c *call) allowance(v view, start namespace.Start, path string) (a *api.Allowance, err error) {
	a = c.session.pass.Allowance(path)
	if a.GetWrite() {
		a.Bytes, a.Entries, err = v.Room(start, path)
	}
	return a, err
}

// find looks up a path from a client. A refusal is an answer about the version; an error is not.
func find(r namespace.Reader, v *commitlog.Version, path string) (namespace.Found, *api.Error, error) {
	root, err := r.StartAt(v.Root, "/")
	if err != nil {
		return namespace.Found{}, nil, err
	}
	return findFrom(r, v, root, path)
}

func findFrom(
	r namespace.Reader, v *commitlog.Version, start namespace.Start, path string,
) (found namespace.Found, refusal *api.Error, err error) {
	if err := api.CheckPath(path); err != nil {
		return found, api.AsError(err), nil
	}
	covered := v.Scope.Covers(path)
	if !covered && !v.Scope.LeadsThrough(path) {
		return found, api.AsError(v.Scope.Check(path)), nil
	}
	found, err = r.IdentifyFrom(start, path)
	if err != nil && namespace.Absent(err) {
		return found, api.AsError(err), nil
	}
	if err == nil && !covered { // It shows no totals, as on the way to a token's own paths.
		found.Entry, err = r.Trim(found.Entry, nil)
	}
	return found, nil, err
}

func (c *call) read(req *api.Read) {
	c.serve(req.GetAt(), true, func(v view) error {
		base, paths, err := c.session.tree.fullPaths(v, req.GetBase(), plan.Read, req.GetPath())
		if err != nil {
			return err
		}
		path := paths[0]
		found, refusal, err := findFrom(v.Reader, v.Version, base, path)
		content := &api.Content{Version: v.Number, Error: refusal}
		if req.GetBase() != nil {
			content.Path = path
		}
		c.response.Response = &api.Response_Content{Content: content}
		if err != nil || refusal != nil {
			return err
		}
		if !req.GetAsIs() && !found.IsDir() {
			if err := c.noteWriters(v, path, found.Entry); err != nil {
				return err
			}
		}
		content.Entry = found.Describe(nameOf(path))
		if refusal := c.chargeAttrs(content.GetEntry()); refusal != nil {
			return refusal
		}
		if err := addWriter(v.Source, catalogOf(v.latest), found.At(path), content.GetEntry()); err != nil {
			return err
		}
		start := min(req.GetOffset(), found.Size)
		end := found.Size
		if n := req.GetLength(); n != 0 && n < end-start {
			end = start + n
		}
		switch found.Form {
		case namespace.Directory:
			content.Error = &api.Error{Code: api.Code_IS_DIRECTORY, Path: path}
		case namespace.Symlink:
			content.Error = api.Errorf(api.Code_INVALID, path, "it is a symlink, to %s", found.Data)
		case namespace.Small:
			content.Data, err = readSmall(v.Reader, found.Entry, start, end)
		default:
			if start == end {
				return nil
			}
			if !v.mayWait {
				return block.ErrCold // signing may have to wait for credentials
			}
			content.Parts, err = c.session.server.parts(v.ctx, v.Reader, found.Entry, start, end)
		}
		return err
	})
}

func readSmall(r namespace.Reader, file *namespace.Entry, start, end uint64) ([]byte, error) {
	data, err := r.Data(file)
	if err == nil && uint64(len(data)) != file.Size {
		err = api.Errorf(api.Code_CORRUPT, "", "a file of %d bytes has a body of %d", file.Size, len(data))
	}
	if err != nil {
		return nil, err
	}
	return codec.View(data[start:end]), nil
}
