package btree

import (
	"runtime"
	"testing"
	"weak"
)

// A part of a version is weighed by the nodes that it has, so it must keep no others alive.
func TestANodeThatWasCutFromAnotherKeepsNoNeighbourAlive(t *testing.T) {
	type value = *[64]byte
	const fanout = 4
	leaf := func(n int) *node[value] {
		l := &node[value]{keys: make([]Key, n)}
		for range n {
			l.values = append(l.values, new([64]byte))
		}
		return l
	}
	for height := range uint8(2) {
		root := leaf(2 * fanout)
		last := weak.Make(root.values[2*fanout-1])
		if height == 1 {
			root = &node[value]{keys: root.keys, height: 1}
			for range root.keys {
				root.children = append(root.children, Tree[value]{node: leaf(1)})
			}
			last = weak.Make(root.children[2*fanout-1].node.values[0])
		}
		tree := Tree[value]{node: root}
		(&Format[value]{Fanout: fanout}).grow(&tree, 0)
		first := tree.node.children[0]
		tree.node = nil
		runtime.GC()
		if last.Value() != nil {
			t.Errorf("at height %d, the first node keeps a value of the last", height)
		}
		runtime.KeepAlive(first)
	}
}
