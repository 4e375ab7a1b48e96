package namespace_test

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// tester is what testing.T and rapid.T share.
type tester interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// history makes one version after another, as a committer would. Version N is made at second N.
type history struct {
	namespace.Reader
	*namespace.Editor
	t           tester
	blocks      *block.Memory
	version     uint64 // being made
	checkpoints uint64
}

func newHistory(t tester, fanout int) *history {
	h := &history{t: t, blocks: new(block.Memory), version: 1}
	h.Reader = namespace.NewReader(h.blocks)
	h.Format = namespace.NewFormat(fanout)
	h.Editor = namespace.NewEditor(h.Reader, namespace.NewRoot())
	h.next()
	return h
}

// next returns the version that was being made, and begins another.
func (h *history) next() *namespace.Entry {
	h.version++
	h.Begin(h.version, int64(h.version)*1000)
	return h.Freeze()
}

// apply checks and does one operation.
func (h *history) apply(op *api.Op) (namespace.Effect, error) {
	if err := namespace.Check(op); err != nil {
		return namespace.Effect{}, err
	}
	return h.Do(op)
}

// do applies operations that must succeed.
func (h *history) do(format string, args ...any) {
	h.t.Helper()
	for _, op := range optest.Ops(format, args...) {
		_, err := h.apply(op)
		must(h.t, err)
	}
}

func (h *history) checkpointed(e *namespace.Entry) *namespace.Entry {
	h.t.Helper()
	h.checkpoints++
	nodes := block.NewWriter(block.PackID{Number: h.checkpoints, Kind: block.Nodes}, h.blocks.Store)
	bodies := block.NewWriter(block.PackID{Number: h.checkpoints, Kind: block.Bodies}, h.blocks.Store)
	checkpointed, err := namespace.NewCheckpointer(h.Reader, nodes, bodies).Checkpoint(e)
	must(h.t, err)
	nodes.Flush()
	bodies.Flush()
	return &checkpointed
}

// checkpoint writes the tree out, and carries on from its blocks.
func (h *history) checkpoint() *namespace.Entry {
	h.t.Helper()
	root := h.checkpointed(h.Freeze())
	h.Reset(root)
	return root
}

func (h *history) stat(path string) namespace.Found {
	h.t.Helper()
	found, err := h.Lookup(h.Freeze(), path)
	must(h.t, err)
	return found
}

func (h *history) list(dir *namespace.Entry, l namespace.Listing) (all []namespace.Named) {
	h.t.Helper()
	for e, err := range h.List(dir, l) {
		must(h.t, err)
		all = append(all, e)
	}
	return all
}

// read returns the bytes of a file that is in no object.
func (h *history) read(e *namespace.Entry) string {
	h.t.Helper()
	if e.IsDir() {
		return ""
	}
	content, err := h.Content(e)
	must(h.t, err)
	data := make([]byte, e.Size)
	at := uint64(0)
	for x, err := range h.ExtentReader().Range(content, 0, e.Size) {
		must(h.t, err)
		copy(data[at:], x.Data)
		at += x.Size
	}
	return string(data)
}
