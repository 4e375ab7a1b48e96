package namespace

import "github.com/coppicefs/coppice/internal/core/btree"

// The size of a request says little about what it costs. A clone shares its source's nodes, and each edit beneath it copies
// those on its path, with all that their other entries hold. Every copy takes memory on every server, and is written by
// the next checkpoint. So work is counted where nodes are copied or made, in about the bytes that those will take.
const (
	nodeWork  = 1 << 10 // This is for a node, the entry that leads to it, and its block.
	entryWork = 32      // This is for an entry's fixed fields, or a child.
)

// StartMeter has e count its work, until StopMeter. That costs a look at each entry of each node that it copies.
func (e *Editor) StartMeter() { e.nodes.Copying = e.chargeCopy }

// ResetWork sets the count to zero.
func (e *Editor) ResetWork() { e.work = 0 }

// StopMeter ends what StartMeter began.
func (e *Editor) StopMeter() { e.nodes.Copying = nil }

// Work returns the count.
func (e *Editor) Work() int { return e.work }

func (e *Editor) chargeCopy(keys []btree.Key, entries []*Entry) {
	e.work += nodeWork
	for _, key := range keys {
		e.work += entryWork + len(key.Text)
	}
	for _, entry := range entries {
		if entry.Extra != nil {
			e.work += len(entry.Extra.Attrs)
		}
		if entry.Form != Small || len(entry.Data) < minSharedBody {
			e.work += len(entry.Data)
		}
	}
}
