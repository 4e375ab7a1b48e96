package ingest

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// writeLeaseSeconds is how long a piece has to reach the store.
const writeLeaseSeconds = 600

// piece is one transaction of an import.
type piece struct {
	*job
	span
	objects      []objstore.Object // It has those that are not skipped.
	ops          []*api.Op
	whole        []subtree
	skips        []*api.SkippedKey
	files, bytes uint64
	archived     uint64
}

// subtree is a directory that lies wholly within a piece, and the index of the operation that links it.
type subtree struct {
	op      int
	prefix  string
	objects []objstore.Object
}

// plan works out the operations that add the objects of a span.
func (j *job) plan(ctx context.Context, s span, listed []objstore.Object) (*piece, error) {
	p := &piece{job: j, span: s, ops: []*api.Op{{Op: &api.Op_Guard{Guard: &api.Guard{Path: j.req.GetPath(), Seen: j.seen}}}}}
	p.objects = make([]objstore.Object, 0, len(listed))
	for i, o := range listed {
		switch why, err := p.objection(ctx, o, listed[i+1:]); {
		case err != nil:
			return nil, err
		case why != "":
			p.skips = append(p.skips, &api.SkippedKey{Key: o.Key, Why: why})
		default:
			p.objects = append(p.objects, o)
			if !strings.HasSuffix(o.Key, "/") {
				p.files, p.bytes = p.files+1, p.bytes+uint64(o.Size)
			}
			if o.Archived && o.Size > 0 {
				p.archived++
			}
		}
	}
	p.link(j.base, p.objects)
	return p, nil
}

func (j *job) path(key string) string {
	return strings.TrimSuffix(j.req.GetPath(), "/") + "/" + strings.TrimSuffix(key[len(j.base):], "/")
}

// objection says why an object cannot be taken, or is empty. An empty one whose key ends in a slash stands for a directory.
func (p *piece) objection(ctx context.Context, o objstore.Object, later []objstore.Object) (string, error) {
	marker := strings.HasSuffix(o.Key, "/")
	switch {
	case p.Owned(o.Key):
		return "it is one of the tree's own objects", nil
	case marker && o.Size > 0:
		return "it ends in a slash, but is not empty", nil
	case o.Key == p.base:
		return "", nil
	case o.Key == p.base+"/":
		return "a name cannot be empty", nil
	}
	if err := api.CheckPath(p.path(o.Key)); err != nil || marker {
		return api.AsError(err).GetDetail(), nil
	}
	if clash, err := p.namesDirectory(ctx, o.Key, later); err != nil || !clash {
		return "", err
	}
	return "a directory has the same name", nil
}

// namesDirectory reports whether other keys continue this one with a slash.
func (p *piece) namesDirectory(ctx context.Context, key string, later []objstore.Object) (bool, error) {
	if strings.HasPrefix(p.last, key) { // they may be in another span
		for _, err := range p.List(ctx, key+"/", "") {
			return true, err
		}
	}
	if len(later) == 0 || !strings.HasPrefix(later[0].Key, key) {
		return false, nil
	}
	i, _ := slices.BinarySearchFunc(later, key+"/", func(o objstore.Object, key string) int { return strings.Compare(o.Key, key) })
	return i < len(later) && strings.HasPrefix(later[i].Key, key+"/"), nil
}

// children calls visit for each file directly under prefix, and each directory with all its objects.
func children(prefix string, objects []objstore.Object, visit func(key string, objects []objstore.Object)) {
	for len(objects) > 0 {
		key, n := objects[0].Key, 1
		if slash := strings.IndexByte(key[len(prefix):], '/'); slash >= 0 {
			key = key[:len(prefix)+slash+1]
			n = sort.Search(len(objects), func(i int) bool { return !strings.HasPrefix(objects[i].Key, key) })
		}
		if key != prefix {
			visit(key, objects[:n])
		}
		objects = objects[n:]
	}
}

// link adds the operations for the objects under prefix, a directory that other pieces add to as well.
func (p *piece) link(prefix string, objects []objstore.Object) {
	children(prefix, objects, func(key string, objects []objstore.Object) {
		switch {
		case !strings.HasSuffix(key, "/"):
			p.ops = append(p.ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{
				Path: p.path(key), Content: &api.Put_Reference{Reference: p.reference(objects[0])},
				Metadata: &api.Metadata{MtimeNs: new(objects[0].Modified.UnixNano())},
			}}})
		case p.divides(key):
			p.ops = append(p.ops, mkdirAll(p.path(key)))
			p.link(key, objects)
		default:
			p.whole = append(p.whole, subtree{len(p.ops), key, objects})
			from := &api.At{Which: &api.At_Number{Number: p.seen}} // any version says that the source is an external subtree
			p.ops = append(p.ops, &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: "/", At: from, To: p.path(key)}}})
		}
	})
}

func (j *job) reference(o objstore.Object) *api.Reference {
	return &api.Reference{
		Bucket: j.req.GetBucket(), Key: o.Key, Etag: o.ETag, Size: uint64(o.Size),
		VersionId: o.Version, Region: j.Region, RequesterPays: j.req.GetRequesterPays(),
	}
}

// moment is a version and its time. An entry's two stamps must agree, since a search by time goes by both.
type moment struct {
	version uint64
	timeMs  int64
}

// build returns the directory of the objects under prefix. It is as new as the newest of them.
// Its entries have the owner, group and mode of new ones in top.
func (j *job) build(
	nodes *btree.Editor[*namespace.Entry], top *namespace.Entry, now moment, prefix string, objects []objstore.Object,
) *namespace.Entry {
	dir := &namespace.Entry{Attached: now.version, Changed: now.version, Mtime: objects[0].Modified.UnixNano()}
	dir.InheritFrom(top)
	dir.SetCtime(now.timeMs)
	children(prefix, objects, func(key string, objects []objstore.Object) {
		var e *namespace.Entry
		name, isDir := strings.CutSuffix(key[len(prefix):], "/")
		if isDir {
			e = j.build(nodes, top, now, key, objects)
		} else {
			e = &namespace.Entry{Form: namespace.Foreign, Attached: now.version, Changed: now.version, Mtime: objects[0].Modified.UnixNano()}
			e.InheritFrom(top)
			e.SetCtime(now.timeMs)
			e.SetReference(j.reference(objects[0]))
		}
		_ = nodes.Put(&dir.Children, name, e) // it fails only to load a block, and there are none
		t := e.Totals()
		dir.Size, dir.Files, dir.Dirs, dir.Mtime = dir.Size+t.Bytes, dir.Files+t.Files, dir.Dirs+t.Dirs, max(dir.Mtime, e.Mtime)
	})
	return dir
}

// store writes the whole directories out under a write lease of their own. Their blocks refer to no others.
func (p *piece) store(ctx context.Context) (externals []*commit.ExternalSubtree, err error) {
	if len(p.whole) == 0 {
		return nil, nil
	}
	take := &api.TakeLease{Nonce: commitlog.Nonce(), Seconds: writeLeaseSeconds}
	writeLease := &api.Lease{Nonce: take.GetNonce()}
	if writeLease.Version, err = p.Commit(ctx, new(commit.Request), &api.Op{Op: &api.Op_TakeLease{TakeLease: take}}); err != nil {
		return nil, err
	}
	latest, err := retry.ThroughFailover(ctx, p.Latest) // Since it follows the lease, its time is the servers' present.
	if err != nil {
		return nil, err
	}
	top, err := namespace.NewReader(p.Log.BlockStore.Source(ctx)).Lookup(latest.Root, p.req.GetPath())
	if err != nil {
		return nil, err
	}
	packer, nodes := p.Log.NewPacker(ctx, namespace.WriteLeaseOf(writeLease)), btree.NewEditor(namespace.NewReader(nil).Reader)
	for _, s := range p.whole {
		entry, checkpointErr := packer.Append(nil, p.build(&nodes, top.Entry, moment{latest.Number, latest.TimeMs}, s.prefix, s.objects))
		externals, err = append(externals, &commit.ExternalSubtree{Op: uint32(s.op), Entry: entry}), errors.Join(err, checkpointErr)
	}
	packer.Flush()
	externals[0].WriteLease = writeLease
	for _, pack := range packer.Packs {
		externals[0].Packs = append(externals[0].Packs, &commit.ExternalPack{Id: pack.ID.String(), Size: pack.Size})
	}
	return externals, errors.Join(err, packer.Wait())
}

// awaitRoom waits while the bucket is full, since a piece's packs would take the room that is kept for emptying it.
func (j *job) awaitRoom(ctx context.Context) error {
	for j.Full != nil && j.Full() {
		if !retry.Sleep(ctx, time.Second) {
			return api.Errorf(api.Code_OVERLOADED, "", "the bucket is full: see 'coppice status'")
		}
	}
	return nil
}

// commitGrace is how long an import that is ending waits for the outcome of a commit.
const commitGrace = 2 * time.Second

// commit adds a piece to the tree, and replaces the row of its span with those of the rest.
func (j *job) commit(ctx context.Context, p *piece, was span, rest []span) error {
	if err := j.awaitRoom(ctx); err != nil {
		return err
	}
	if len(p.skips) > 0 { // The commit may land unanswered.
		j.report(&api.ImportProgress{Skips: p.skips})
	}
	externals, err := p.store(ctx)
	if err != nil {
		return err
	}
	expect := []catalog.Change{j.row(was)}
	change := []catalog.Change{j.noRow(was)}
	for _, s := range rest {
		if s.after >= s.last {
			continue
		}
		change = append(change, j.row(s))
		if s.last != was.last {
			expect = append(expect, j.noRow(s))
		}
	}
	amendment := &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(change...)}
	if err := ctx.Err(); err != nil {
		return err
	}
	// A commit that is left on its way could land after the import has been started again, and conflict with that.
	lingering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		retry.Sleep(lingering, commitGrace)
		cancel()
	})()
	version, err := j.Commit(lingering, &commit.Request{Externals: externals, Amendment: amendment}, p.ops...)
	if errors.Is(err, api.Code_CONFLICT) {
		return api.Errorf(api.Code_CONFLICT, j.req.GetPath(), "it was replaced, or another import is filling it")
	}
	if err == nil {
		j.report(&api.ImportProgress{Files: p.files, Bytes: p.bytes, Archived: p.archived, Version: version})
	}
	return err
}

// review names the objects of a piece that an earlier call has passed, and that the directory lacks. It changes nothing.
func (j *job) review(ctx context.Context, p *piece, _ span, _ []span) error {
	s, err := retry.ThroughFailover(ctx, j.Latest)
	if err != nil {
		return err
	}
	tree := namespace.NewReader(j.Log.BlockStore.Source(ctx))
	for _, o := range p.objects {
		found, err := tree.Lookup(s.Root, j.path(o.Key))
		if err != nil && !namespace.Absent(err) {
			return err
		}
		if err != nil || !j.standsFor(found.Entry, o) {
			p.skips = append(p.skips, &api.SkippedKey{Key: o.Key, Why: "it, or its place in the directory, has changed since an earlier run passed it"})
		}
	}
	j.report(&api.ImportProgress{Skips: p.skips})
	return nil
}

// standsFor reports whether an entry is what an import makes of an object.
func (j *job) standsFor(e *namespace.Entry, o objstore.Object) bool {
	if strings.HasSuffix(o.Key, "/") {
		return e.IsDir()
	}
	return e.Form == namespace.Foreign && proto.Equal(e.Reference(), j.reference(o))
}
