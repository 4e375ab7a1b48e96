package randomtest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// draft is a random transaction, and the state that it would make.
type draft struct {
	*worker
	state
	tx      *client.Tx
	lease   *client.WriteLease
	removed []trashed
	name    string // If it is set, the transaction names its version.
	// These say which refusals it may rightly meet.
	usesHistory, usesTrash bool
}

var operations = []func(*draft){
	(*draft).put, (*draft).put, (*draft).mkdir, (*draft).putMany, (*draft).move, (*draft).move, (*draft).clone,
	(*draft).clone, (*draft).remove, (*draft).patch, (*draft).patch, (*draft).patch, (*draft).chmod,
	(*draft).takeFromTrash, (*draft).takeFromTrash, (*draft).nameOrRelease, (*draft).removeMany,
}

// write makes one random transaction, and follows it in the model.
func (w *worker) write() {
	x := &draft{worker: w, state: *w.newest(), tx: w.client.Begin()}
	x.trash, x.names = slices.Clone(x.trash), maps.Clone(x.names)
	for range pick(w.dice, 1, 1+w.IntN(6)) {
		if entries, size := x.root.totals(); entries > 700 || size > 3<<20 {
			x.remove()
		} else {
			pick(w.dice, operations...)(x)
		}
	}
	if x.lease != nil {
		x.tx.DropWriteLease(x.lease)
	}
	doomed := x.tx.Len() == 0 || w.oneIn(10)
	if doomed {
		x.tx.Mkdir(w.home, client.MkdirOptions{})
	}
	version, err := x.tx.Commit(w.Context())
	switch path := api.AsError(err).GetPath(); {
	case err == nil && !doomed:
		x.adopt(version)
	case doomed && errors.Is(err, client.ErrExists) && path == w.home:
	case x.usesHistory && errors.Is(err, client.ErrExpired):
	case x.usesTrash && errors.Is(err, client.ErrNotFound) && !strings.HasPrefix(path, "/"):
	default:
		w.Errorf("a write in %s after version %d (doomed: %v) ended with %v", w.home, x.version, doomed, err)
	}
}

func (x *draft) adopt(version uint64) {
	x.version = version
	for _, item := range x.removed {
		item.version = version
		x.trash = append(x.trash, item)
	}
	if x.name != "" {
		x.names[x.name] = &state{version: version, root: x.root}
	}
	x.history = append(x.history, new(x.state))
}

// set puts a node, or none, in the place of whatever is at a path.
func (x *draft) set(path string, n *node) {
	old := x.root.get(path)
	if old != nil {
		x.removed = append(x.removed, trashed{path: path, node: old, before: time.Now()})
	}
	x.root = x.root.with(path, n)
}

// place returns a vacancy or, at times, the path of something to replace.
func (x *draft) place(replaceable func(*node) bool) string {
	if path, n := x.root.find(x.dice, replaceable); n != nil && x.oneIn(3) {
		return path
	}
	return x.root.vacancy(x.dice)
}

func (x *draft) bytes(most int) []byte {
	data := make([]byte, 1+x.IntN(most))
	for i := range data {
		data[i] = byte(x.Uint32())
	}
	return data
}

func (x *draft) body() []byte { return x.bytes(pick(x.dice, 10, 100, 600, 5000, 64_000)) }

func (x *draft) put() {
	path, data := x.place((*node).isFile), x.body()
	x.tx.Put(x.home+path, data, client.PutOptions{Replace: true})
	x.set(path, newFile(data).over(x.root.get(path)))
}

func (x *draft) mkdir() {
	path := x.root.vacancy(x.dice)
	x.tx.Mkdir(x.home+path, client.MkdirOptions{})
	x.set(path, newDirectory())
}

func (x *draft) putMany() {
	dir, _ := x.root.find(x.dice, (*node).isDir)
	for range x.IntN(pick(x.dice, 5, 5, 150)) {
		path, data := fmt.Sprintf("%s/b%x%s", dir, x.Uint64(), strings.Repeat("x", x.IntN(200))), x.bytes(150)
		x.tx.Put(x.home+path, data, client.PutOptions{})
		x.set(path, newFile(data))
	}
}

func (x *draft) move() {
	from, n := x.root.find(x.dice, (*node).exists)
	to := x.place(func(old *node) bool { return n.isFile() && old.isFile() })
	if n != nil && !api.Within(to, from) {
		x.tx.Move(x.home+from, x.home+to, client.MoveOptions{Replace: true})
		x.root = x.root.with(from, nil)
		x.set(to, n)
	}
}

func (x *draft) clone() {
	source := past{View: x.client.View, state: &x.state, kept: true}
	if !x.oneIn(3) {
		source = x.past(x.names)
	}
	from, n := source.root.find(x.dice, (*node).exists)
	to := x.place((*node).exists)
	if source.at != nil && x.root.get(from) != nil && x.oneIn(2) {
		to = from // It is a restore.
	}
	if n != nil {
		x.usesHistory = x.usesHistory || !source.kept
		x.tx.Copy(x.home+from, x.home+to, client.CopyOptions{From: source.View, Replace: true, Force: true})
		if to != from {
			n = n.over(x.root.get(to))
		}
		x.set(to, n)
	}
}

func (x *draft) remove() {
	if path, n := x.root.find(x.dice, (*node).exists); n != nil {
		x.tx.RemoveAll(x.home+path, client.Guarded{Force: true})
		x.set(path, nil)
	}
}

func (x *draft) removeMany() {
	dir, n := x.root.find(x.dice, func(n *node) bool { return len(n.children) > 20 })
	if n == nil {
		return
	}
	names := slices.Sorted(maps.Keys(n.children))[x.IntN(len(n.children)):]
	for _, name := range names[:x.IntN(len(names))] {
		x.tx.RemoveAll(x.home+dir+"/"+name, client.Guarded{Force: true})
		x.set(dir+"/"+name, nil)
	}
}

func (x *draft) chmod() {
	if path, n := x.root.find(x.dice, (*node).exists); n != nil {
		changed := &node{children: n.children, data: n.data, mode: 1 + x.Uint32N(0o777)}
		x.tx.Update(x.home+path, client.Metadata{Mode: new(changed.mode)})
		x.root = x.root.with(path, changed)
	}
}

func (x *draft) patch() {
	path, n := x.root.find(x.dice, (*node).isFile)
	if n == nil || x.oneIn(6) {
		path, n = x.root.vacancy(x.dice), newFile(nil)
	}
	data, patch := slices.Clone(n.data), &api.Patch{Path: x.home + path, Create: true, Base: x.version}
	edits := pick(x.dice, 1, 1, 2, 2, 3, 4, 300)
	for range edits {
		offset := x.IntN(len(data) + 100)
		if x.oneIn(12) {
			patch.Edits = append(patch.Edits, &api.Edit{Content: &api.Edit_Size{Size: uint64(offset)}})
			data = grown(data, offset)[:offset]
			continue
		}
		edit, content := x.content(edits > 4)
		edit.Offset = uint64(offset)
		if x.oneIn(3) && len(data) < 300_000 {
			offset, edit.Append, edit.Offset = len(data), true, 0
		}
		patch.Edits = append(patch.Edits, edit)
		data = grown(data, offset+len(content))
		copy(data[offset:], content)
	}
	x.tx.Patch(patch)
	x.removed = append(x.removed, trashed{path: path}) // The former file may go to the trash, or may not.
	x.root = x.root.with(path, &node{data: data, mode: n.mode})
}

func grown(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

// content returns an edit without its offset, and the bytes that it writes.
func (x *draft) content(small bool) (*api.Edit, []byte) {
	data := x.bytes(40)
	switch kind := x.IntN(5); {
	case small:
	case kind == 0:
		data = x.body()
	case kind == 1:
		size := 1 + x.IntN(80_000)
		return &api.Edit{Content: &api.Edit_Hole{Hole: uint64(size)}}, make([]byte, size)
	case kind == 2:
		source := x.past(x.names)
		if path, n := source.root.find(x.dice, func(n *node) bool { return len(n.data) > 200 }); n != nil {
			from := x.IntN(len(n.data))
			size := 1 + x.IntN(len(n.data)-from)
			x.usesHistory = x.usesHistory || !source.kept
			part := &api.FileRange{Path: x.home + path, At: source.at, Offset: uint64(from), Length: uint64(size)}
			return &api.Edit{Content: &api.Edit_File{File: part}}, n.data[from : from+size]
		}
	default:
		data = x.bytes(90_000)
		return &api.Edit{Content: &api.Edit_Chunk{Chunk: x.upload(data)}}, data
	}
	return &api.Edit{Content: &api.Edit_Data{Data: data}}, data
}

func (x *draft) upload(data []byte) *api.ChunkRange {
	if x.lease == nil {
		lease, err := x.client.NewWriteLease(x.Context(), time.Hour)
		if err != nil {
			x.Error(err)
			return nil
		}
		x.lease = lease
	}
	chunk, err := x.lease.UploadChunk(x.Context(), data)
	if err != nil {
		x.Error(err)
	}
	return x.lease.Range(chunk)
}

func (x *draft) takeFromTrash() {
	if len(x.trash) == 0 {
		return
	}
	item := pick(x.dice, x.trash...)
	before := len(x.trash)
	x.trash = slices.DeleteFunc(
		x.trash,
		func(other trashed) bool { return other.version == item.version && other.path == item.path },
	)
	if item.node == nil || len(x.trash) != before-1 { // The model cannot tell which item it is.
		return
	}
	id := x.findInTrash(item)
	if id == "" {
		return
	}
	x.usesTrash = true
	if x.oneIn(3) {
		x.tx.EmptyTrash(id)
		return
	}
	to := x.root.vacancy(x.dice)
	x.tx.RestoreTrash(id, x.home+to)
	x.set(to, item.node)
}

func (x *draft) nameOrRelease() {
	switch {
	case len(x.names) < 3 && x.name == "":
		x.name = fmt.Sprintf("v%x", x.Uint64())
		x.tx.NameVersion(x.name, 0)
	case x.tx.Len() == 0:
		name := pick(x.dice, slices.Sorted(maps.Keys(x.names))...)
		delete(x.names, name)
		x.tx.ReleaseVersion(name)
	}
}
