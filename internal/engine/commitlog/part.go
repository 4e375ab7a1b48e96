package commitlog

import (
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Part is what a call that goes at its caller's pace keeps of a version. The version itself would keep a whole tail alive.
type Part struct {
	Number  uint64
	Entry   *namespace.Entry // It may be nil.
	Catalog *catalog.Tree    // It is set for a linearizable listing alone.
}

// Part returns the part of v that is at and beneath one of its entries.
func (v *Version) Part(e *namespace.Entry) Part {
	return Part{Number: v.Number, Entry: e}
}

// These are about what a node, each key with its value or child, and each extent take without their strings.
const dirtyNodeBytes, dirtyKeyBytes, extentBytes = 512, 192, 128

// Weight returns about how much memory p keeps alive once its server has moved on to a later checkpoint.
// It stops counting once that is over most, since clones can lead to the same nodes any number of times.
//
// That is right only if nothing in memory points into something larger, such as its commit, its path, or an array that it shares with a neighbour.
func (p Part) Weight(most int64) (bytes int64) {
	if p.Catalog != nil {
		for node := range p.Catalog.InMemory() {
			bytes += nodeWeight(node)
			for _, row := range node.Values {
				bytes += int64(len(row.Value))
				if row.Entry != nil {
					bytes += entryWeight(row.Entry)
				}
			}
			if bytes > most {
				return bytes
			}
		}
	}
	if p.Entry == nil {
		return bytes
	}
	for dirs := []*namespace.Entry{p.Entry}; len(dirs) > 0; {
		dir := dirs[len(dirs)-1]
		dirs = dirs[:len(dirs)-1]
		for node := range dir.Children.InMemory() {
			bytes += nodeWeight(node)
			for _, e := range node.Values {
				bytes += entryWeight(e)
				if e.Children.Dirty() {
					dirs = append(dirs, e)
				}
				if bytes > most {
					return bytes
				}
			}
		}
	}
	return bytes
}

func entryWeight(e *namespace.Entry) int64 {
	bytes := e.StringBytes()
	e.Extents().Walk(func(x extent.Extent) { bytes += extentBytes + x.DataBytes() }, func(extent.Tree) { bytes += extentBytes })
	return int64(bytes)
}

func nodeWeight[V any](node btree.Node[V]) int64 {
	bytes := dirtyNodeBytes + dirtyKeyBytes*(len(node.Values)+len(node.Children))
	for _, key := range node.Keys {
		bytes += len(key.Text)
	}
	return int64(bytes)
}
