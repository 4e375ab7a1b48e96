//go:build linux

package workspace

// Overlayfs copies a file to the layer when it is opened for writing, as SQLite does for a query, and in a user
// namespace when it is linked. A copy that is still as it was is no change, and so no conflict.

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// dropUnchanged takes such copies out of a task's nodes, with the directories that were copied only for them.
func (t *task) dropUnchanged(ctx context.Context, top *node) {
	origins := map[string]bool{}
	for n := range top.all {
		origins[n.origin] = true
	}
	t.dropBeneath(ctx, top, origins)
}

// dropBeneath reports whether it has emptied a directory. It leaves a file whose former entry has gone on elsewhere.
func (t *task) dropBeneath(ctx context.Context, dir *node, origins map[string]bool) (emptied bool) {
	had := len(dir.children)
	dir.children = slices.DeleteFunc(dir.children, func(n *node) bool {
		if n.isDir() {
			return t.dropBeneath(ctx, n, origins) && n.inPlace() && n.hasMetadataOf(n.source)
		}
		_, copiedUp := n.xattrs[t.overlayXattr("origin")]
		return copiedUp && n.rewrites() && !origins[n.slot] && !n.former.GetUnfinished() && n.size == int64(n.former.GetSize()) &&
			n.hasMetadataOf(n.former) && t.hasFormerBytes(ctx, n)
	})
	return had > 0 && len(dir.children) == 0
}

func (n *node) hasMetadataOf(e *api.Entry) bool { return proto.Size(n.changesTo(e)) == 0 }

// hasFormerBytes compares every byte, since a store through a mapping need not change a file's time.
// A file that cannot be compared counts as changed.
func (t *task) hasFormerBytes(ctx context.Context, n *node) bool {
	ours, err := openInLayer(t.upper()+n.path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer ours.Close()
	theirs, err := t.Client.At(t.Version).Open(ctx, api.Beneath(string(t.Path), n.slot))
	if err != nil {
		return false
	}
	defer theirs.Close()
	a, b := make([]byte, min(n.size, chunkSize)), make([]byte, min(n.size, chunkSize))
	for left := n.size; left > 0; left -= chunkSize {
		a, b = a[:min(left, chunkSize)], b[:min(left, chunkSize)]
		_, ourErr := io.ReadFull(ours, a)
		_, theirErr := io.ReadFull(theirs, b)
		if ourErr != nil || theirErr != nil || !bytes.Equal(a, b) {
			return false
		}
	}
	return true
}
