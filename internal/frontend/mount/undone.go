//go:build linux

package mount

// A recovery gives generations and sizes out again, so they no longer name the bytes that it has undone.
// A node that shows such bytes gets a generation that no file has, and that is older than any.

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

// undoneGeneration is older than any other, since sight.compareBytes takes it for -1.
const undoneGeneration = math.MaxUint64

// forgetUndone runs before the mount uses any lookup from after a recovery.
func (f *fileNames) forgetUndone(undone byteset.Set) {
	f.recent.clear()
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	forget := func(n *node) {
		changed := byteset.Between(n.at.GetChanged(), n.at.GetChanged()+1)
		if n.at.GetKind() == api.Kind_FILE && len(undone.Within(changed)) > 0 {
			n.at.Entry = proto.CloneOf(n.at.Entry)
			n.at.Generation = undoneGeneration
		}
	}
	for _, n := range f.table.nodes {
		forget(n)
	}
	for _, files := range f.table.files {
		for _, file := range files {
			forget(file.first) // The kernel may have forgotten it.
		}
	}
}

func (r *recentBodies) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.slots[:])
}
