package race

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

var (
	// plainMix restores nothing, so that porcupine can check it too.
	plainMix = mix{
		{12, writing((*racer).create)}, {6, writing((*racer).replace)}, {12, writing((*racer).mkdir)},
		{12, writing((*racer).move)}, {3, writing((*racer).copy)}, {4, writing((*racer).remove)},
		{2, writing((*racer).removeAll)}, {3, writing((*racer).update)},
		{5, (*racer).lookThenRemove}, {5, (*racer).guarded}, {4, (*racer).cross}, {6, (*racer).transact}, {1, (*racer).upload},
		{14, (*racer).survey}, {4, (*racer).list}, {8, (*racer).stat}, {8, (*racer).read},
	}
	fullMix = slices.Concat(plainMix, mix{{4, writing((*racer).restore)}, {2, (*racer).salvage}, {8, (*racer).patch}, {3, (*racer).nameDirectory}})
	wideMix = mix{
		{110, (*racer).produce}, {6, (*racer).extend}, {12, (*racer).publish}, {6, writing((*racer).replace)},
		{6, writing((*racer).remove)}, {2, writing((*racer).move)}, {4, writing((*racer).update)}, {2, (*racer).guarded},
		{1, (*racer).survey}, {30, (*racer).stat}, {21, (*racer).read},
	}
)

func writing(op func(*racer) *api.Op) func(*racer, context.Context) {
	return func(c *racer, ctx context.Context) { c.write(ctx, op(c)) }
}

func mkdir(path string, parents bool) *api.Op {
	return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: parents}}}
}

func move(m *api.Move) *api.Op { return &api.Op{Op: &api.Op_Move{Move: m}} }

func remove(r *api.Remove) *api.Op { return &api.Op{Op: &api.Op_Remove{Remove: r}} }

func drop(lease *api.Lease) *api.Op {
	return &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}}
}

func restore(from string, version uint64, c *api.Copy) *api.Op {
	c.From, c.At = from, &api.At{Which: &api.At_Number{Number: version}}
	return &api.Op{Op: &api.Op_Copy{Copy: c}}
}

// put makes a file that is like no other. Sizes lie on both sides of what a leaf holds.
func (c *racer) put(p *api.Put) *api.Op {
	tag := c.round.tags.Add(1)
	p.Metadata, p.Content = &api.Metadata{MtimeNs: &tag}, &api.Put_Data{Data: history.Body(tag, c.IntN(2<<c.IntN(10)))}
	if c.chance(30) {
		p.Content = &api.Put_Target{Target: fmt.Sprint(tag)}
	}
	return &api.Op{Op: &api.Op_Put{Put: p}}
}

func (c *racer) create() *api.Op { return c.put(&api.Put{Path: c.fresh()}) }

func (c *racer) replace() *api.Op {
	return c.put(&api.Put{Path: c.file(), Replace: true, SkipTrash: !c.chance(8)})
}

func (c *racer) mkdir() *api.Op {
	if c.chance(2) {
		return mkdir(c.fresh()+"/a/b"[:2*c.IntN(3)], true)
	}
	return mkdir(c.fresh(), false)
}

func (c *racer) move() *api.Op {
	return move(&api.Move{From: c.any(), To: c.fresh(), Replace: c.chance(3), SkipTrash: !c.chance(4)})
}

func (c *racer) destination(to string) *api.Copy {
	op := &api.Copy{To: to, Replace: !c.chance(3), Force: c.chance(3)}
	if c.chance(2) {
		op.Seen = c.seen()
	}
	return op
}

func (c *racer) copy() *api.Op {
	op := c.destination(c.fresh())
	op.From = c.any()
	return &api.Op{Op: &api.Op_Copy{Copy: op}}
}

func (c *racer) restore() *api.Op {
	path := c.any()
	return restore(path, c.earlier(), c.destination([]string{path, c.fresh()}[c.IntN(2)]))
}

func (c *racer) remove() *api.Op {
	return remove(&api.Remove{Path: c.any(), Only: api.Kind(c.IntN(3)), SkipTrash: !c.chance(8)})
}

func (c *racer) removeAll() *api.Op {
	if c.chance(2) {
		return remove(&api.Remove{Path: c.dir(), Recursive: true, Seen: c.earlier()})
	}
	return remove(&api.Remove{Path: c.dir(), Recursive: true, Force: true})
}

func (c *racer) update() *api.Op {
	m := &api.Metadata{Mode: new(c.Uint32N(0o1000)), Attrs: map[string][]byte{history.NoteAttr: []byte("note"[:c.IntN(5)])}}
	return &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: c.any(), Metadata: m}}}
}

// lookThenRemove is rm -r, while others move things in.
func (c *racer) lookThenRemove(ctx context.Context) {
	c.survey(ctx)
	c.write(ctx, remove(&api.Remove{Path: c.dir(), Recursive: true, Seen: c.seen()}))
}

func (c *racer) guarded(ctx context.Context) {
	guard, op := &api.Guard{Path: c.dir(), Seen: c.earlier(), Unchanged: c.chance(3)}, c.create()
	if c.chance(2) {
		op = c.replace()
		guard.Path, guard.Unchanged = op.GetPut().GetPath(), true
	}
	c.write(ctx, &api.Op{Op: &api.Op_Guard{Guard: guard}}, op)
}

// cross moves one of the first directories into another, as other racers do the other way round.
func (c *racer) cross(ctx context.Context) {
	root, i := c.round.history.Root, c.IntN(2)
	c.write(ctx, move(&api.Move{From: root + []string{"/a", "/b"}[i], To: root + []string{"/b/d", "/a/d"}[i]}))
}

func (c *racer) transact(ctx context.Context) {
	dir := c.fresh()
	ops := []*api.Op{mkdir(dir, true), c.put(&api.Put{Path: dir + "/c", Replace: true})}
	for range c.IntN(3) {
		ops = append(ops, []func() *api.Op{c.move, c.replace, c.copy, c.remove, c.removeAll}[c.IntN(5)]())
	}
	c.write(ctx, ops...)
}

// upload makes a file of two chunks. If that is refused, they are garbage.
func (c *racer) upload(ctx context.Context) {
	if !c.round.cfg.Uploads {
		return
	}
	lease := c.lease(ctx, &api.TakeLease{})
	if lease == nil {
		return
	}
	op, upload := c.replace(), &api.Upload{WriteLease: lease}
	op.GetPut().Content = &api.Put_Upload{Upload: upload}
	brief, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var err error
	for data := range slices.Chunk(history.Body(op.GetPut().GetMetadata().GetMtimeNs(), 5000+c.IntN(3000)), 4096) {
		if err == nil {
			var chunk *api.Chunk
			chunk, err = c.uploadChunk(brief, lease, data)
			upload.Chunks = append(upload.Chunks, chunk)
		}
	}
	if err != nil {
		c.abandon(ctx, lease)
	} else if r := c.write(ctx, op); r.Code != api.Code_OK && r.Code != api.Code_UNKNOWN {
		c.abandon(ctx, lease)
	}
}

// abandon drops a write lease whose chunks no file has.
func (c *racer) abandon(ctx context.Context, lease *api.Lease) {
	r := c.write(ctx, drop(lease))
	if r.Code == api.Code_OK && c.round.cfg.Abandoned != nil {
		c.round.cfg.Abandoned(lease)
	}
}

// patch changes parts of a file, and reads it back. Some edits make it too long to stay inline, and some add a chunk.
func (c *racer) patch(ctx context.Context) {
	tag := -c.round.tags.Add(1)
	patch := &api.Patch{Path: c.file(), Create: c.chance(2), Metadata: &api.Metadata{MtimeNs: &tag}, Base: math.MaxUint64}
	for range 1 + c.IntN(3) {
		patch.Edits = append(patch.Edits, c.edit(tag))
	}
	var lease *api.Lease
	if c.round.cfg.Uploads && c.chance(6) {
		lease = c.lease(ctx, &api.TakeLease{})
	}
	if lease != nil {
		defer c.write(ctx, drop(lease))
		chunk, err := c.uploadChunk(ctx, lease, history.Body(tag, 1000+c.IntN(3000)))
		if err != nil {
			return
		}
		stored := &api.ChunkRange{WriteLease: lease, Chunk: chunk, Offset: c.Uint64N(1000)}
		patch.Edits = append(patch.Edits, &api.Edit{Offset: c.Uint64N(3000), Content: &api.Edit_Chunk{Chunk: stored}})
	}
	c.write(ctx, &api.Op{Op: &api.Op_Patch{Patch: patch}})
	c.look(ctx, func(ctx context.Context, at history.At) *history.Record { return c.Read(ctx, at, patch.GetPath()) })
}

func (c *racer) edit(tag int64) *api.Edit {
	edit := &api.Edit{Offset: c.Uint64N(2000), Append: c.chance(2)}
	if c.chance(4) {
		edit.Offset += api.MaxInline
	}
	switch c.IntN(6) {
	case 0:
		return &api.Edit{Content: &api.Edit_Size{Size: edit.GetOffset()}}
	case 1:
		edit.Content = &api.Edit_Hole{Hole: 1 + c.Uint64N(500)}
	default:
		edit.Content = &api.Edit_Data{Data: history.Body(tag, 1+c.IntN(200))}
	}
	return edit
}

func (c *racer) uploadChunk(ctx context.Context, lease *api.Lease, data []byte) (*api.Chunk, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	writeLease, err := c.SDK.ResumeWriteLease(fmt.Sprintf("%d-%016x", lease.GetVersion(), lease.GetNonce()), time.Hour)
	if err != nil {
		return nil, err
	}
	return writeLease.UploadChunk(ctx, data)
}

// salvage restores or empties an item of the trash. The checker knows an item
// by its path and version, so it must be the only such.
func (c *racer) salvage(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	r := c.Trash(brief)
	if r.Code != api.Code_OK || len(r.Trash) == 0 {
		return
	}
	item := r.Trash[c.IntN(len(r.Trash))]
	switch {
	case slices.ContainsFunc(r.Trash, func(t history.Trashed) bool { return t != item && t.Path == item.Path && t.Version == item.Version }):
	case c.chance(5):
		c.write(ctx, &api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: item.ID}}})
	default:
		c.write(ctx, &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: item.ID, To: []string{"", c.fresh()}[c.IntN(2)]}}})
	}
}

func (c *racer) produce(ctx context.Context) {
	if op := c.create(); c.write(ctx, op).Code == api.Code_OK {
		c.files = append(c.files, op.GetPut().GetPath())
	}
}

func (c *racer) extend(ctx context.Context) {
	if dir := c.fresh(); c.write(ctx, mkdir(dir, true)).Code == api.Code_OK {
		c.dirs = append(c.dirs, dir)
	}
}

func (c *racer) publish(ctx context.Context) {
	m := &api.Move{From: c.file(), To: c.fresh()}
	if i := slices.Index(c.files, m.GetFrom()); c.write(ctx, move(m)).Code == api.Code_OK && i >= 0 {
		c.files[i] = m.GetTo()
	}
}

// look makes a read: linearizable, lagging, or of a version gone by.
func (c *racer) look(ctx context.Context, read func(context.Context, history.At) *history.Record) *history.Record {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var at history.At
	switch draw := c.IntN(10); {
	case draw < 2:
		at.Lagging = true
	case draw == 2 && c.round.gap == 0:
		at.Number = c.earlier()
	}
	return c.note(read(ctx, at))
}

// nameDirectory names a directory that others may be removing or moving, and looks for it under that name.
func (c *racer) nameDirectory(ctx context.Context) {
	name, dir := fmt.Sprint(c.round.name, "-dir-", c.round.tags.Add(1)), c.dir()
	if c.chance(2) { // Left to chance, the two would hardly ever share a commit.
		rival := &racer{Client: c.round.history.Client(c.SDK), round: c.round, Rand: rand.New(rand.NewPCG(c.Uint64(), 0))}
		var removal sync.WaitGroup
		defer removal.Wait()
		removal.Go(func() { rival.write(ctx, remove(&api.Remove{Path: dir, Recursive: true, Force: true})) })
	}
	if c.write(ctx, &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: name, Path: dir}}}).Code != api.Code_OK {
		return
	}
	insist(ctx, func() *history.Record { return c.Stat(ctx, history.At{Name: name}, dir) })
	c.write(ctx, &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name}}})
}

func (c *racer) survey(ctx context.Context) { c.learn(c.look(ctx, c.listAll)) }

func (c *racer) list(ctx context.Context) {
	c.look(ctx, func(ctx context.Context, _ history.At) *history.Record {
		return c.List(ctx, history.At{Number: c.seen()}, c.any(), client.ListOptions{After: "a"[:c.IntN(2)], Limit: c.Uint64N(4)})
	})
}

func (c *racer) stat(ctx context.Context) {
	c.look(ctx, func(ctx context.Context, at history.At) *history.Record { return c.Stat(ctx, at, c.any()) })
}

func (c *racer) read(ctx context.Context) {
	c.look(ctx, func(ctx context.Context, at history.At) *history.Record { return c.Read(ctx, at, c.file()) })
}
