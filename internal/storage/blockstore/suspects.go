package blockstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
)

// So many packs wait for a repair, with so many blocks each. Any others are met again by a later read.
const maxSuspects, maxSuspectBlocks = 4096, 64

// Suspect is a pack of which one copy may be lost or damaged.
type Suspect struct {
	Pack   block.PackID
	Since  time.Time   // It had been stored by then.
	Blocks []block.Ref // These were damaged in some copy.
}

type suspects struct {
	mu      sync.Mutex
	waiting map[block.PackID]*Suspect
	arrival chan struct{}
}

// Suspect notes a pack for NextSuspects. Ref is a block that was damaged there, or nil.
func (d *Store) Suspect(pack block.PackID, ref *block.Ref) {
	s := &d.suspects
	s.mu.Lock()
	defer s.mu.Unlock()
	suspect := s.waiting[pack]
	if suspect == nil {
		if len(s.waiting) == maxSuspects {
			return
		}
		suspect = &Suspect{Pack: pack, Since: time.Now()}
		s.waiting[pack] = suspect
	}
	if ref != nil && len(suspect.Blocks) < maxSuspectBlocks && !slices.Contains(suspect.Blocks, *ref) {
		suspect.Blocks = append(suspect.Blocks, *ref)
	}
	select {
	case s.arrival <- struct{}{}:
	default:
	}
}

// NextSuspects waits for suspects, and hands them over. It may return none.
func (d *Store) NextSuspects(ctx context.Context) (all []Suspect) {
	s := &d.suspects
	select {
	case <-s.arrival:
	case <-ctx.Done():
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, suspect := range s.waiting {
		all = append(all, *suspect)
	}
	clear(s.waiting)
	return all
}

// Remembered returns a whole pack, unchecked, from the memory of this server or another. It returns nil if none has it.
func (d *Store) Remembered(ctx context.Context, id block.PackID) []byte {
	if pack := d.wholePack(id); pack != nil || d.Peers == nil {
		return pack
	}
	return d.Peers.Ask(ctx, Want{Pack: id}, true)
}
