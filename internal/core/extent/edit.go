package extent

import "slices"

// extentWeight is what an extent counts for in a leaf, beside the bytes that it holds inline.
const extentWeight = 256

// Edit is one change to a file's content.
type Edit struct {
	// Offset is where Extents are written. A gap after the end of the file becomes a hole.
	Offset uint64
	// Extents replace the bytes that are there. If there are none, the file is cut or extended to end at Offset.
	Extents []Extent
}

// Apply returns t after an edit. It also reports whether that overwrote or cut off anything
// but holes. A subtree that is dropped whole is not read, and so always counts.
func (r Reader) Apply(t Tree, e Edit) (after Tree, lost bool, err error) {
	s := splicer{Reader: r}
	start := min(e.Offset, t.Size)
	end := t.Size
	with := e.Extents
	if len(with) > 0 {
		end = min(e.Offset+Length(with), t.Size)
	}
	if e.Offset > t.Size {
		with = slices.Concat([]Extent{{Kind: Hole, Size: e.Offset - t.Size}}, with)
	}
	if start == end && len(with) == 0 {
		return t, false, nil
	}
	level, err := s.splice(t, start, end, with)
	if err != nil {
		return Tree{}, false, err
	}
	return r.top(level), s.lost, nil
}

// Build returns a tree of these extents.
func (r Reader) Build(extents []Extent) Tree {
	var list []Extent
	for _, x := range extents {
		list = join(list, x)
	}
	return r.top(r.leaves(list))
}

// splicer is one edit under way.
type splicer struct {
	Reader
	lost bool
}

// splice replaces the bytes of t from start up to end. It returns any number of new nodes of t's height.
func (s *splicer) splice(t Tree, start, end uint64, with []Extent) ([]Tree, error) {
	if t.Size == 0 {
		return s.spliceLeaf(nil, 0, 0, with), nil
	}
	if start == 0 && end == t.Size && len(with) == 0 {
		s.lost = true
		return nil, nil
	}
	n, err := s.Root(t)
	if err != nil {
		return nil, err
	}
	if n.Height == 0 {
		return s.spliceLeaf(n.Extents, start, end, with), nil
	}
	children := make([]Tree, 0, len(n.Children)+1)
	var at uint64
	for i, child := range n.Children {
		from, to := overlap(start, end, at, child.Size)
		at += child.Size
		// The new extents go to the first child that the range touches, or to the last if they are appended.
		if from == to && (len(with) == 0 || i < len(n.Children)-1) {
			children = append(children, child)
			continue
		}
		replaced, err := s.splice(child, from, to, with)
		if err != nil {
			return nil, err
		}
		children = append(children, replaced...)
		with = nil
	}
	return s.parents(children, n.Height), nil
}

func (s *splicer) spliceLeaf(old []Extent, start, end uint64, with []Extent) []Tree {
	list := make([]Extent, 0, len(old)+len(with)+1)
	var at uint64
	for _, x := range old {
		from, to := overlap(start, end, at, x.Size)
		if from < to && x.Kind != Hole {
			s.lost = true
		}
		list = join(list, x.slice(0, from))
		at += x.Size
	}
	for _, x := range with {
		list = join(list, x)
	}
	at = 0
	for _, x := range old {
		_, to := overlap(start, end, at, x.Size)
		list = join(list, x.slice(to, x.Size))
		at += x.Size
	}
	return s.leaves(list)
}

// leaves shares extents out among leaves of about equal weight. Each gets an array of its own, or it would keep the bytes of those that are dropped.
func (r Reader) leaves(list []Extent) (leaves []Tree) {
	weigh := func(x Extent) int { return extentWeight + len(x.Data) }
	total := 0
	for _, x := range list {
		total += weigh(x)
	}
	share := evenShare(total, r.Fanout*extentWeight)
	for len(list) > 0 {
		count := 0
		for weight := 0; count < len(list) && weight < share; count++ {
			weight += weigh(list[count])
		}
		leaf := &Node{Extents: slices.Clone(list[:count]), size: Length(list[:count])}
		leaves = append(leaves, leaf.Tree())
		list = list[count:]
	}
	return leaves
}

// parents shares children out evenly among nodes of a height.
func (r Reader) parents(children []Tree, height uint8) (parents []Tree) {
	for some := range slices.Chunk(children, evenShare(len(children), r.Fanout)) {
		parent := &Node{Height: height, Children: slices.Clone(some)}
		for _, child := range some {
			parent.size += child.Size
		}
		parents = append(parents, parent.Tree())
	}
	return parents
}

// evenShare returns the size of each part, if total is divided evenly into as few parts as a limit on them allows.
func evenShare(total, limit int) int {
	parts := max(1, (total+limit-1)/limit)
	return max(1, (total+parts-1)/parts)
}

// top returns the tree that consists of these new nodes, which are all of one height.
func (r Reader) top(level []Tree) Tree {
	if len(level) == 0 {
		return Tree{}
	}
	for len(level) > 1 {
		level = r.parents(level, level[0].Node.Height+1)
	}
	root := level[0]
	for root.Node != nil && len(root.Node.Children) == 1 {
		root = root.Node.Children[0]
	}
	return root
}
