package commit_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// attacker makes up writes. It fills messages by reflection, so a new field or operation is covered without being named here.
// Most values are ones that the tree would accept, so that a write gets as far as its one hostile field.
type attacker struct {
	*rand.Rand
	node       *Node
	state      *commitlog.State
	trashed    []trash.Item
	fences     []*api.Fence
	writeLease *api.Lease
	wild       bool // While it is set, a field may get a value that is not valid.
}

func oneOf[T any](a *attacker, choices ...T) T { return choices[a.IntN(len(choices))] }

func (a *attacker) chance(oneIn int) bool { return a.IntN(oneIn) == 0 }

// existing walks down the tree at random, and returns a path at which it found a file, if it can, or else a directory.
func (a *attacker) existing(wantFile bool) string {
	var path strings.Builder
	reader, patience := a.node.Reader(), oneOf(a, 2, 3, 5, 10_000)
	for at := a.state.Root; at.IsDir() && path.Len() < api.MaxPath-api.MaxName-1; {
		name, child, ok := reader.Seek(at.Children, a.name()).Next()
		if !ok {
			name, child, ok = reader.Seek(at.Children, "").Next()
		}
		if !ok || !wantFile && (!child.IsDir() || a.chance(patience)) {
			break
		}
		path.WriteString("/" + name)
		at = child
	}
	return path.String()
}

func (a *attacker) name() string {
	return oneOf(a, "a", "d", "f", "g", "z", fmt.Sprint("f", a.IntN(300)), strings.Repeat("n", api.MaxName))
}

func (a *attacker) fresh() string {
	return fmt.Sprint(a.existing(false), "/", oneOf(a, "a", "d", "f"), a.IntN(1000))
}

func (a *attacker) path() string {
	if a.wild && a.chance(4) {
		return oneOf(a, "", "/", "!", "//", "/a/", "/../a", "xa/d", "/\x00", strings.Repeat("/", 100_000), strings.Repeat("/d", api.MaxPath/2))
	}
	switch a.IntN(6) {
	case 0:
		return a.existing(false) + "/" + a.name()
	case 1:
		return a.fresh()
	case 2:
		return a.existing(false)
	}
	return a.existing(true)
}

func (a *attacker) number(field protoreflect.Name) uint64 {
	if a.wild && a.chance(4) {
		return oneOf[uint64](a, 0, 1, math.MaxUint64, math.MaxInt64, math.MaxUint32, api.MaxFile, api.MaxFile+1, a.state.Number+1, a.Uint64())
	}
	switch field {
	case "seen", "base", "version", "number":
		return a.state.Number
	case "claim":
		return a.Uint64N(12)
	case "nonce":
		return a.Uint64()
	case "seconds":
		return 1 + a.Uint64N(60)
	case "bytes", "entries":
		return oneOf[uint64](a, 0, 1<<20, 1<<40)
	case "offset", "hole":
		return oneOf[uint64](a, 0, 0, 0, 100, 1<<30)
	}
	return 1 + a.Uint64N(4)
}

func (a *attacker) text(field protoreflect.Name) string {
	switch {
	case field == "path" || field == "from" || a.wild && a.chance(4):
		return a.path()
	case field == "to":
		return oneOf(a, a.fresh(), a.path())
	case field == "id" && len(a.trashed) > 0:
		return oneOf(a, a.trashed...).ID.String()
	}
	return a.name()
}

func (a *attacker) bytes(field protoreflect.Name) []byte {
	size := oneOf(a, 0, 1, 10, 100, 1000)
	if strings.HasSuffix(string(field), "sha256") {
		size = 32
	}
	if a.wild && a.chance(4) {
		size = oneOf(a, 0, 31, api.MaxAttrs, api.MaxInline, api.MaxInline+1)
	}
	return []byte(strings.Repeat(string(rune('a'+a.IntN(26))), size))
}

func (a *attacker) value(field protoreflect.FieldDescriptor, message func() protoreflect.Value) protoreflect.Value {
	switch name := field.Name(); field.Kind() {
	case protoreflect.MessageKind:
		value := message()
		a.fill(value.Message())
		return value
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(a.chance(2))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(a.text(name))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(a.bytes(name))
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(a.number(name) - 1))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(a.number(name)))
	case protoreflect.Int32Kind, protoreflect.Sfixed32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOf(int32(a.number(name)))
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind, protoreflect.Sint64Kind:
		return protoreflect.ValueOf(int64(a.number(name)))
	}
	return protoreflect.ValueOf(a.number(field.Name()))
}

func (a *attacker) fill(m protoreflect.Message) {
	if lease, ok := m.Interface().(*api.Lease); ok && !a.wild {
		proto.Merge(lease, oneOf(a, a.writeLease, a.writeLease, a.writeLease, a.fences[0].GetLease()))
		return
	}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		choice := field.ContainingOneof()
		switch {
		case choice != nil && m.WhichOneof(choice) != nil, a.wild && a.chance(8):
		case choice != nil:
			field = choice.Fields().Get(a.IntN(choice.Fields().Len()))
			m.Set(field, a.value(field, func() protoreflect.Value { return m.NewField(field) }))
		case field.IsMap():
			m.Mutable(field).Map().Set(protoreflect.ValueOf(a.text("")).MapKey(), protoreflect.ValueOf(a.bytes("")))
		case field.IsList():
			list := m.Mutable(field).List()
			for range oneOf(a, 0, 1, 1, 1, 3) {
				list.Append(a.value(field, list.NewElement))
			}
		case field.Kind() == protoreflect.MessageKind && !strings.HasSuffix(string(field.Name()), "lease") && a.chance(2):
		default:
			m.Set(field, a.value(field, func() protoreflect.Value { return m.NewField(field) }))
		}
	}
	if a.wild && a.chance(8) {
		m.SetUnknown(protoreflect.RawFields("\xc0\x3e\x01"))
	}
}

func (a *attacker) anyOp() *api.Op {
	a.wild = a.chance(4)
	op := new(api.Op)
	a.fill(op.ProtoReflect())
	a.wild = false
	return op
}

// claimOp returns an operation on locks or marks that is likely to succeed.
func (a *attacker) claimOp() *api.Op {
	claim, first := a.Uint64N(40), a.Uint64N(6)
	path := oneOf(a, "/a/f0", "/a/f1", a.existing(true))
	switch a.IntN(6) {
	case 0:
		return lock(100+claim, "")
	case 1:
		return finish(path)
	case 2, 3:
		save := &api.Save{
			Writer: 1 + claim, Number: 1 + first, Stage: api.Save_Stage(a.IntN(3)), Rewrite: a.chance(4),
			Lease: a.fences[0].GetLease(),
		}
		return &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Save: save}}}
	}
	return waitFor(100+claim, path, &api.LockRange{First: first, Last: first + a.Uint64N(3), Exclusive: a.chance(2)})
}

// bomb returns operations that ask for much more than their size.
func (a *attacker) bomb() []*api.Op {
	dir, fresh, many := a.existing(false), fmt.Sprint("/", oneOf(a, "a", "d", "f"), a.IntN(1000)), oneOf(a, 3, 30, 300)
	if dir == "" {
		dir = "/a"
	}
	many = min(many, api.MaxWrite/(8*len(dir)))
	var ops []*api.Op
	switch a.IntN(7) {
	case 0:
		down := fresh + strings.Repeat("/"+oneOf(a, "d", strings.Repeat("d", 200)), many)
		return optest.Ops("mkdir -p %s; mv %s %[1]s/d", down, dir)
	case 1:
		return optest.Ops("cp %s %s; cp %[2]s %[2]s/z", dir, fresh)
	case 2:
		return slices.Repeat(optest.Ops("mv %s %s; mv %[2]s %[1]s", dir, fresh), many)
	case 3:
		heavy := &api.Metadata{Attrs: map[string][]byte{"user.a": make([]byte, oneOf(a, 1, api.MaxAttrs-16))}}
		for i := range many {
			ops = append(ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprint(dir, "/f", i), Replace: true, Metadata: heavy}}})
		}
	case 4:
		top, within, _ := strings.Cut(dir[1:]+"/", "/")
		for i := range many {
			ops = append(ops, optest.Ops("cp /%s %s-%d; put %[2]s-%[3]d/%snew", top, fresh, i, within)...)
		}
	case 5:
		patch := &api.Patch{Path: a.path(), Create: true, ToTrash: a.chance(3)}
		for i := range uint64(10 * many) {
			patch.Edits = append(patch.Edits, &api.Edit{Offset: i << 13, Content: &api.Edit_Data{Data: []byte("x")}})
		}
		return []*api.Op{{Op: &api.Op_Patch{Patch: patch}}}
	default:
		op := a.anyOp()
		return slices.Repeat([]*api.Op{op}, min(many, 1+api.MaxWrite/(2*proto.Size(op)+1)))
	}
	return ops
}

// request returns a write, and what a server would add to it.
func (a *attacker) request() *commit.Request {
	w := WriteOf()
	w.Since = a.state.Number
	w.Fence = oneOf(a, a.fences...)
	switch kind := a.IntN(20); {
	case kind == 0:
		w.Ops = a.bomb()
	case kind < 6:
		w.Ops = append(w.Ops, a.claimOp())
	default:
		for range oneOf(a, 1, 1, 1, 2, 4) {
			w.Ops = append(w.Ops, a.anyOp())
		}
	}
	req := &commit.Request{Write: w}
	if commit.Check(w) == nil {
		for i, op := range w.GetOps() {
			req.Externals = append(req.Externals, a.externals(uint32(i), op)...)
		}
	}
	return req
}

// externals prepares the sources of an operation from the newest version, if they need no blocks written.
func (a *attacker) externals(index uint32, op *api.Op) (all []*commit.ExternalSubtree) {
	add := func(edit int, entry *namespace.Entry) {
		if entry != nil && entry.Checkpointed() {
			all = append(all, &commit.ExternalSubtree{Op: index, Edit: uint32(edit), Entry: entry.Append(nil), Version: a.state.Number, Base: a.state.Base})
		}
	}
	if op.GetCopy().GetAt() != nil {
		found, _ := a.node.Reader().Lookup(a.state.Root, op.GetCopy().GetFrom())
		add(0, found.Entry)
	}
	for _, item := range a.trashed {
		if item.ID.String() == op.GetRestoreTrash().GetId() {
			add(0, item.Entry)
		}
	}
	for i, edit := range op.GetPatch().GetEdits() {
		if edit.GetFile() == nil {
			continue
		}
		if extents, err := a.node.Reader().Slice(a.state.Root, edit.GetFile(), api.MaxEdits); err == nil {
			add(i, namespace.FileOf(extents))
		}
	}
	return all
}
