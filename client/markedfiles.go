package client

import (
	"context"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// markedFiles has the names of a client's marks, by the ids of the files that they are set on.
type markedFiles struct{ names sync.Map }

// setFile records the file that a mark is on, or nil for none.
func (m *Mark) setFile(file *api.Ref) {
	m.client.marked.names.CompareAndDelete(string(m.file.GetId()), m.name)
	m.file = file
	if file != nil {
		m.client.marked.names.Store(string(file.GetId()), m.name)
	}
}

func (f *markedFiles) isEmpty() bool {
	for range f.names.Range {
		return false
	}
	return true
}

// keepOwnMark is for a save that replaces a file. That starts from a copy of the Writer's base, in which a mark is a
// dead writer. If the same mark is live on the file that is replaced, it stays so, and the dead one must go.
// If that cannot be told, the file stays unfinished.
func (c *Client) keepOwnMark(ctx context.Context, to *write.Destination) {
	takesAway := func(op *api.Op) bool { return op.GetMove() != nil || op.GetRemove() != nil }
	if !to.Whole || c.marked.isEmpty() || slices.ContainsFunc(to.Before, takesAway) {
		return
	}
	info, err := c.Stat(ctx, to.Path)
	if err != nil || info.Writer == nil {
		return
	}
	found, _ := c.marked.names.Load(string(info.Id))
	if name, ok := found.(uint64); ok {
		to.Before = slices.Concat([]*api.Op{{Op: &api.Op_Guard{Guard: &api.Guard{Path: to.Path, Id: info.Id}}}}, to.Before)
		to.Finish = &api.Finish{Path: to.Path, Writer: name}
	}
}
