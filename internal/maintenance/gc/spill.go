package gc

// A dry run, and the first count of a full bucket, cannot store their table in the bucket. If it outgrows memory, it
// goes to temporary files instead. Those are unlinked at once, so a crash leaves nothing behind.

import (
	"errors"
	"fmt"
	"os"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/internal/core/block"
)

const (
	// spillFactor times Options.MaxUnsaved nodes may wait in memory. In a full bucket most are soon forgotten.
	spillFactor = 4
	// firstSpill numbers the first spilled packs. It is above every version.
	firstSpill = 1 << 63
)

// spill is the packs of a table that are in files.
type spill struct {
	files  map[block.PackID]*os.File
	nodes  *otter.Cache[block.Ref, any]
	writes uint64
}

// spillIfLarge bounds the memory of a table that is not stored.
func (c *collection) spillIfLarge() error {
	if c.stores() || c.table.Unsaved() <= spillFactor*c.maxUnsaved {
		return nil
	}
	s := &c.spill
	s.writes++
	var failure error
	first := block.PackID{Number: firstSpill + s.writes, Kind: block.Counts}
	w := block.NewWriter(first, func(id block.PackID, pack []byte) { failure = errors.Join(failure, s.put(id, pack)) })
	err := c.table.Write(w, first.Number)
	w.Flush()
	if failure != nil {
		return fmt.Errorf("the reference counts do not fit in memory, nor in TMPDIR: %w", failure)
	}
	s.dropBefore(c.table.Row.GetSince())
	return err
}

func (s *spill) put(id block.PackID, pack []byte) error {
	f, err := os.CreateTemp("", "coppice-counts-")
	if err != nil {
		return err
	}
	if s.files == nil {
		s.files = map[block.PackID]*os.File{}
		s.nodes = otter.Must(&otter.Options[block.Ref, any]{MaximumSize: maxUnsaved})
	}
	s.files[id] = f
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	_, err = f.Write(pack)
	return err
}

// dropBefore frees the packs below a number.
func (s *spill) dropBefore(number uint64) {
	for id, f := range s.files {
		if id.Number < number {
			_ = f.Close() // Nothing in it is needed.
			delete(s.files, id)
		}
	}
}

func (s *spill) load(ref *block.Ref, decode block.Decoder) (any, error) {
	if node, ok := s.nodes.GetIfPresent(*ref); ok {
		return node, nil
	}
	stored := make([]byte, ref.Length)
	if _, err := s.files[ref.Pack].ReadAt(stored, int64(ref.Offset)); err != nil {
		return nil, err
	}
	data, err := ref.Open(stored, ref.Offset)
	if err != nil {
		return nil, err
	}
	node, err := ref.Parse(data, decode)
	if err == nil {
		s.nodes.Set(*ref, node)
	}
	return node, err
}

func isSpilled(ref *block.Ref) bool { return ref.Pack.Number >= firstSpill }
