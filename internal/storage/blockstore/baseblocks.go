package blockstore

import (
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// maxBaseBlocks bounds the bytes that a commit waits behind on its way to a follower, which can ask for the rest.
var maxBaseBlocks = 2 << 20

// keptBaseBlocks is how many packs later a commit's base blocks are dropped. Only the feed wants them.
const keptBaseBlocks = 32

// BaseBlocks is the set of old directory blocks that one commit changes. It travels with the
// commit, so that a follower, whose readers wait for the replay, need ask nobody.
// It fills by being the committer's Source, which never waits.
type BaseBlocks struct {
	residentSource

	mu     sync.Mutex
	blocks [][]byte
	size   int
}

// NewBaseBlocks returns an empty set.
func (d *Store) NewBaseBlocks() *BaseBlocks {
	return &BaseBlocks{residentSource: residentSource{d, false}}
}

// Load implements block.Source.
func (k *BaseBlocks) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Pack.Kind != block.Nodes { // the catalog is small, and read by all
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

func (k *BaseBlocks) add(data string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.size += len(data); k.size <= maxBaseBlocks {
		k.blocks = append(k.blocks, codec.View(data))
	}
}

// Blocks returns what has been loaded so far, in canonical form.
func (k *BaseBlocks) Blocks() [][]byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.blocks
}

// Receive is Keep, for what another server's Feed sent. Base blocks are filed
// under their own hashes, so a wrong one is merely never used.
func (d *Store) Receive(f Fresh) {
	for _, data := range f.BaseBlocks {
		d.holdEdited(cacheKey{block.Sum(data), block.Nodes}, codec.Freeze(data))
	}
	d.Send(f)
}
