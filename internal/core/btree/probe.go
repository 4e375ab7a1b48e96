package btree

// A search in memory is a chain of cache misses, each of which waits for the one before: a node, its keys, the text of
// one key, a value. The processor overlaps the misses of different searches, but only if they come close together.
// So those who have many keys to look for first take them all down the tree in step. That only warms the cache.

// Probe is a search that goes one node at a time, and only through dirty nodes. Its result is a guess.
type Probe[V any] struct {
	Tree  Tree[V] // The search goes on here. It has ended once this is not dirty.
	Key   string
	Value V // Step sets this if it finds one.

	text string // This is the key that was found.
	// What is read goes into these, so that the compiler keeps the reads.
	sink  uint64
	spare V
}

// Step takes each of the probes that has not ended one node further.
func Step[V any](probes []Probe[V]) {
	for i := range probes {
		if n := probes[i].Tree.node; n != nil {
			probes[i].sink += uint64(len(n.keys)) + uint64(n.owner)
		}
	}
	for i := range probes {
		if n := probes[i].Tree.node; n != nil && len(n.keys) > 0 {
			count := len(n.keys)
			probes[i].sink += n.keys[count/4].head + n.keys[count/2].head + n.keys[count*3/4].head
			if n.height == 0 && n.unknown == nil {
				probes[i].spare = n.values[count/2]
			}
		}
	}
	for i := range probes {
		probes[i].step()
	}
	for i := range probes {
		if text := probes[i].text; len(text) > headSize {
			probes[i].sink += uint64(text[headSize])
		}
	}
}

func (p *Probe[V]) step() {
	n := p.Tree.node
	p.Tree = Tree[V]{}
	switch {
	case n == nil || n.unknown != nil || len(n.keys) == 0:
	case n.insertBuffer != nil:
		p.Tree = n.insertBuffer.fresh
	case n.height > 0:
		p.Tree = n.children[n.childFor(p.Key)]
	default:
		head := keyOf(p.Key).head
		i, end := 0, len(n.keys)-1
		for i < end {
			if middle := int(uint(i+end) / 2); n.keys[middle].head < head {
				i = middle + 1
			} else {
				end = middle
			}
		}
		if i+1 < len(n.keys) && n.keys[i+1].head == head {
			i, _ = search(n.keys[:len(n.keys)-1], p.Key)
		}
		if n.keys[i].head == head {
			p.text, p.Value = n.keys[i].Text, n.values[i]
		}
	}
}
