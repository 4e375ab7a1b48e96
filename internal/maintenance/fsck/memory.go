package fsck

import (
	"bytes"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

const (
	// maxRemembered bounds the nodes, and apart from them the files, that are known to have been
	// checked, at about 150 bytes each. What is forgotten is checked again if it is met again.
	maxRemembered = 1 << 20
	// landmarkSize is how many entries beneath a node make it a landmark.
	landmarkSize = 1 << 15
	// MaxLandmarks bounds those that a check remembers, or is given. It is enough for billions of entries.
	MaxLandmarks = 1 << 18
)

// memory is what has been checked already. Clones and versions share nearly everything.
//
// Landmarks are kept apart, so that the millions of small nodes cannot crowd out
// the few that stand for most of the tree. They are also all that a check needs to resume.
type memory struct {
	nodes, files, landmarks *otter.Cache[identity, summary]
}

// identity is a block's place, or a chunk's write lease and hash. Equal blocks in two places are two things to check.
type identity struct {
	pack   block.PackID
	offset uint32
	chunk  block.Hash
	size   uint64 // A chunk's size is its writer's word, so one file may have it right and another wrong.
}

// summary is what a parent needs to know of a subtree.
type summary struct {
	namespace.Totals
	changed uint64 // the newest stamp in it
	height  uint8
	unknown bool // Part of it was passed over, or could not be read.
}

func (s *summary) add(part summary) {
	s.Bytes, s.Files, s.Dirs = s.Bytes+part.Bytes, s.Files+part.Files, s.Dirs+part.Dirs
	s.Open += part.Open
	s.changed, s.unknown = max(s.changed, part.changed), s.unknown || part.unknown
}

func newMemory(req *api.CheckRequest, ofCopy []byte) *memory {
	bounded := func(size int) *otter.Cache[identity, summary] {
		return otter.Must(&otter.Options[identity, summary]{MaximumSize: size})
	}
	m := &memory{bounded(maxRemembered), bounded(maxRemembered), bounded(MaxLandmarks)}
	for _, l := range req.GetPassed() {
		asDeeply := (l.GetData() || !req.GetData()) && (l.GetImports() || !req.GetImports())
		if pack, ok := block.ParsePackID(l.GetPack()); ok && asDeeply && bytes.Equal(l.GetCopy(), ofCopy) {
			m.landmarks.Set(identity{pack: pack, offset: l.GetOffset()}, summary{
				Totals:  namespace.Totals{Bytes: l.GetBytes(), Files: l.GetFiles(), Dirs: l.GetDirectories(), Open: l.GetOpen()},
				changed: l.GetChanged(), height: uint8(l.GetHeight()),
			})
		}
	}
	return m
}

// pass notes that all beneath a node has been checked. Once there is damage
// the client is told of no more landmarks, since any of them might hide it from the next check.
// The same holds while there is a backlog.
func (c *check) pass(id identity, s summary) {
	if s.Files+s.Dirs < landmarkSize {
		return
	}
	c.memory.landmarks.Set(id, s)
	if c.damaged.Load() == 0 && !c.backlog.owing() {
		c.send(&api.CheckReport{Report: &api.CheckReport_Landmark{Landmark: &api.Landmark{
			Pack: id.pack.String(), Offset: id.offset, Data: c.data, Imports: c.HeadForeign != nil, Copy: c.Copy,
			Bytes: s.Bytes, Files: s.Files, Directories: s.Dirs, Open: s.Open, Changed: s.changed, Height: uint32(s.height),
		}}})
	}
}
