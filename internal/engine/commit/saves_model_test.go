package commit_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// This is a model of one directory whose files are open for writing. It has pointers for ids, and compares contents
// by identity for births. saves_test.go runs many of them against a committer.

// content is a file from one birth to the next.
type content struct {
	data    string
	writing map[*pen]*session // These have it open, each under a session or none.
	holes   []bool            // It has displaced a live writer, unless this is nil. Each byte then says whether it is a hole.
	tainted bool              // It has a dead writer that never opened it.
	// It may have a mark for holes, or one for a size, by records that the model lacks. The mount's stories cover those.
	mayMindHoles bool
	mayExpect    int
}

// admits reports whether the file may be in a state.
func (c *content) admits(unfinished bool) bool {
	mayLack := (c.mayMindHoles && strings.Contains(c.data, "\x00")) || (c.data != "" && len(c.data) < c.mayExpect)
	return unfinished == c.unfinished() || (unfinished && mayLack)
}

func (c *content) unfinished() bool {
	return c.tainted || len(c.writing) > 0 || slices.Contains(c.holes, true)
}

// copyFor returns a copy in which all writers but one are dead.
func (c *content) copyFor(own *pen) *content {
	others := maps.Clone(c.writing)
	delete(others, own)
	file := *c
	file.holes, file.writing, file.tainted = slices.Clone(c.holes), map[*pen]*session{}, c.tainted || len(others) > 0
	return &file
}

// busy reports whether it has a live writer.
func (c *content) busy() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.writing)), (*session).live)
}

func (c *content) finishDead() {
	c.tainted, c.holes, c.mayMindHoles, c.mayExpect = false, nil, false, 0
	maps.DeleteFunc(c.writing, func(_ *pen, s *session) bool { return !s.live() })
}

func (c *content) edit(edits []*api.Edit) {
	for _, edit := range edits {
		at := int(edit.GetOffset())
		if edit.GetAppend() {
			at = len(c.data)
		}
		data := append([]byte(c.data), make([]byte, max(0, at+len(edit.GetData())-len(c.data)))...)
		copy(data[at:], edit.GetData())
		c.data = string(data)
	}
	if c.holes != nil {
		c.holes = c.holes[:0]
		for _, b := range []byte(c.data) {
			c.holes = append(c.holes, b == 0)
		}
	}
}

func newContent(data string) *content { return &content{data: data, writing: map[*pen]*session{}} }

// inode is a file for as long as it has its id.
type inode struct {
	*content
	path string // It is empty once the file is gone.
	mode uint32
}

// session is a claim lease.
type session struct {
	id    *api.Lease
	ended bool
}

func (s *session) live() bool { return s != nil && !s.ended }

// pen is a writer. It knows of its file only what its outcomes have told it.
type pen struct {
	name, number uint64
	file         *inode
	of           *content // Its edits are made to this birth of the file.
	base         *content // This is a copy of what its last save left.
	ref          *api.Ref
	born         uint64
	last         *api.Op // This is its last save that reached the tree.
}

// followed returns p's Ref as a server passes it on, but for its version.
func (p *pen) followed() *api.Ref {
	return &api.Ref{Id: p.ref.GetId(), Path: cmp.Or(p.file.path, p.ref.GetPath())}
}

// step is a write, and what the model expects of it.
type step struct {
	op     *api.Op
	code   api.Code
	result api.Save_Result
	pen    *pen     // It takes the outcome for its base.
	item   *content // This went straight to the trash.
	loser  *content // This was displaced to the trash.
}

// desk is the model of one directory.
type desk struct {
	dir   string
	rng   *rand.Rand
	files map[string]*inode
	pens  []*pen
}

func (d *desk) somePath() string { return fmt.Sprint(d.dir, "/", d.rng.IntN(3)) }

// next applies a random write to the model. Saves are made under the session.
func (d *desk) next(s *session) step {
	switch choice := d.rng.IntN(20); {
	case len(d.pens) == 0 || (choice < 3 && len(d.pens) < 5):
		return d.create(s)
	case choice < 11:
		return d.save(d.pens[d.rng.IntN(len(d.pens))], s)
	case choice < 14:
		return d.repeat(d.pens[d.rng.IntN(len(d.pens))])
	}
	return d.interfere()
}

func (d *desk) someEdits() []*api.Edit {
	data := &api.Edit_Data{Data: fmt.Append(nil, d.rng.IntN(1000), ";")}
	choices := [][]*api.Edit{nil, {{Append: true, Content: data}}, {{Offset: d.rng.Uint64N(9), Content: data}}}
	return choices[d.rng.IntN(3)]
}

func (d *desk) create(s *session) step {
	p := &pen{name: d.rng.Uint64() | 1, number: 1}
	save := &api.Save{
		Writer: p.name, Number: 1, Lease: s.id, Exclusive: d.rng.IntN(4) == 0, Rewrite: d.rng.IntN(3) == 0,
	}
	patch := &api.Patch{Path: d.somePath(), Create: true, Save: save, Edits: d.someEdits()}
	patch.Metadata = &api.Metadata{Mode: new(0o644 | d.rng.Uint32N(0o1000))}
	st := step{op: &api.Op{Op: &api.Op_Patch{Patch: patch}}}
	p.file = d.files[patch.GetPath()]
	if p.file != nil && save.GetExclusive() {
		st.code = api.Code_EXISTS
		return st
	}
	if p.file == nil {
		p.file = &inode{content: newContent(""), path: patch.GetPath(), mode: patch.GetMetadata().GetMode()}
		d.files[patch.GetPath()] = p.file
	}
	d.pens = append(d.pens, p)
	return applySave(st, p, s)
}

func (d *desk) save(p *pen, s *session) step {
	p.number += 1 + d.rng.Uint64N(2)
	save := &api.Save{
		Writer: p.name, Number: p.number, Lease: s.id, Born: p.born, Settle: d.rng.IntN(5) > 0,
		Start: &api.FileAt{Path: p.ref.GetPath(), Version: p.ref.GetVersion()},
		Stage: api.Save_Stage(max(0, d.rng.IntN(5)-2)), Rewrite: d.rng.IntN(10) == 0, Partial: d.rng.IntN(30) == 0,
	}
	if d.rng.IntN(10) == 0 {
		save.Lease, s = nil, nil
	}
	patch := &api.Patch{Path: "/", Save: save, Edits: d.someEdits()}
	st := step{op: &api.Op{Base: p.followed(), Op: &api.Op_Patch{Patch: patch}}}
	gone, replaced := p.file.path == "", p.file.content != p.of
	switch {
	case save.GetStage() == api.Save_FINISHED && patch.Appends():
		st.code = api.Code_INVALID
	case gone && !save.GetSettle():
		st.code = api.Code_STALE
	case replaced && !save.GetSettle():
		st.code = api.Code_CONFLICT
	}
	if st.code != api.Code_OK {
		return st
	}
	if save.GetStage() == api.Save_FINISHED {
		d.pens = slices.DeleteFunc(d.pens, func(other *pen) bool { return other == p })
	}
	if gone || (replaced && !patch.FollowsName()) {
		return displace(st, p)
	}
	return applySave(st, p, s)
}

// displace is for a save that cannot reach the tree.
func displace(st step, p *pen) step {
	patch := st.op.GetPatch()
	writing := patch.GetSave().GetStage() == api.Save_WRITING
	item := p.base.copyFor(p)
	if patch.GetSave().GetRewrite() {
		item = newContent("")
	}
	item.edit(patch.GetEdits())
	item.tainted = item.tainted || writing || patch.GetSave().GetPartial()
	if edits := patch.GetEdits(); len(edits) > 0 && edits[0].GetOffset() > 0 && p.file.path != "" {
		p.file.mayExpect = max(p.file.mayExpect, len(item.data))
	}
	st.result = api.Save_DISPLACED
	if item.data != "" && (!writing || len(patch.GetEdits()) > 0) {
		st.item = item
	}
	return st
}

// applySave is for a save that reaches the tree.
func applySave(st step, p *pen, s *session) step {
	file, save := p.file, st.op.GetPatch().GetSave()
	if save.GetRewrite() {
		former := file.content
		file.content = newContent("")
		if former.data != "" {
			st.loser = former
		}
		if former.busy() || former.data == "" {
			file.mayMindHoles = former.mayMindHoles || former.holes != nil
			file.mayExpect = max(former.mayExpect, min(strings.Count(former.data, "\x00"), 1)*len(former.data))
		}
		for other, session := range former.writing {
			if (former.holes != nil || (other != p && session != s)) && session.live() {
				file.holes = []bool{}
			}
		}
	}
	file.edit(st.op.GetPatch().GetEdits())
	file.tainted = file.tainted || save.GetPartial()
	delete(file.writing, p)
	if save.GetStage() == api.Save_WRITING {
		file.writing[p] = s
	}
	if !file.unfinished() && file.data != "" {
		file.holes = nil
	}
	p.of, p.base, p.last, st.pen = file.content, file.copyFor(p), st.op, p
	return st
}

// repeat sends a writer's last save again, as a new write. It must change nothing.
func (d *desk) repeat(p *pen) step {
	last := p.last.GetPatch()
	if p.file.path == "" || (last.GetCreate() && last.GetPath() != p.file.path) {
		return d.interfere()
	}
	st := step{op: proto.CloneOf(p.last), result: api.Save_REPEATED}
	if st.op.Base != nil {
		st.op.Base = p.followed()
	}
	switch replaced := p.file.content != p.of; {
	case replaced && last.GetSave().GetSettle() && !last.FollowsName():
		return d.interfere() // It would be made to its home, which the mount's stories cover.
	case replaced:
		st.result = api.Save_OVERTAKEN
	}
	return st
}

// interfere is a write by a client that has no file open.
func (d *desk) interfere() step {
	from, to := d.somePath(), d.somePath()
	source, target := d.files[from], d.files[to]
	choice, force := d.rng.IntN(5), []string{"", " -force"}[d.rng.IntN(2)]
	var st step
	var effect func()
	switch {
	case choice == 0 && target != nil:
		target.finishDead()
		return step{op: &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: to}}}}
	case choice == 1 && target != nil:
		st.op = optest.Parse("rm " + to + force + " -trash")
		effect = func() { d.place(to, nil) }
	case choice == 2 && source != nil && from != to:
		st.op = optest.Parse("mv " + from + " " + to + force + " -replace -trash")
		effect = func() {
			delete(d.files, from)
			d.place(to, source)
		}
	case choice == 3 && source != nil:
		st.op = optest.Parse("cp " + from + " " + to + force + " -replace")
		effect = func() { d.put(to, source.copyFor(nil), source.mode) }
	default:
		st.op = optest.Parse("put " + to + " other" + force + " -replace -trash")
		effect = func() { d.put(to, newContent("other"), 0o644) }
	}
	if put := st.op.GetPut(); put != nil {
		put.Force = force != ""
	}
	if move := st.op.GetMove(); move != nil {
		move.Force = force != ""
	}
	if target != nil && target.busy() && force == "" {
		st.code = api.Code_BUSY
		return st
	}
	if target != nil {
		st.loser = target.content
	}
	effect()
	return st
}

// place has a path lead to a file, or to nothing.
func (d *desk) place(path string, file *inode) {
	if old := d.files[path]; old != nil {
		old.path = ""
	}
	delete(d.files, path)
	if file != nil {
		file.path, d.files[path] = path, file
	}
}

func (d *desk) put(path string, c *content, mode uint32) {
	if d.files[path] == nil {
		d.place(path, &inode{mode: mode})
	}
	d.files[path].content = c
}
