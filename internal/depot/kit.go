package depot

import (
	"sync"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/wire"
)

const (
	// maxKit bounds the bytes that a commit waits behind on its way to a follower, which can ask for the rest.
	maxKit = 2 << 20
	// keptKits is how many packs later a kit is dropped. Only the feed wants it.
	keptKits = 32
)

// A Kit is the old directory blocks that one commit changes. It travels with the
// commit, so that a follower, whose readers wait for the replay, need ask nobody.
// It fills by being the committer's Source, which never waits.
type Kit struct {
	residentSource

	mu     sync.Mutex
	blocks [][]byte
	size   int
}

// NewKit returns an empty Kit.
func (d *Depot) NewKit() *Kit { return &Kit{residentSource: residentSource{d, false}} }

// Load implements block.Source.
func (k *Kit) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Pack.Kind != block.Nodes { // the books are few, and read by all
		return k.residentSource.Load(ref, decode)
	}
	c, err := k.resident(ref, decode, false)
	if err != nil {
		return nil, err
	}
	if !k.staying(ref.Pack) { // or the followers have been fed the whole pack
		k.holdEdited(keyOf(ref), c.data)
		k.add(c.data)
	}
	return c.value, nil
}

func (k *Kit) add(data string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.size += len(data); k.size <= maxKit {
		k.blocks = append(k.blocks, wire.View(data))
	}
}

// Blocks returns what has been loaded so far, in canonical form.
func (k *Kit) Blocks() [][]byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.blocks
}

// Receive is Keep, for what another server's Feed sent. The blocks of a kit are filed
// under their own hashes, so a wrong one is merely never used.
func (d *Depot) Receive(f Fresh) {
	for _, data := range f.Kit {
		d.holdEdited(cacheKey{block.Sum(data), block.Nodes}, wire.Freeze(data))
	}
	d.Send(f)
}
