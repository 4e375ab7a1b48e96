package handover

import (
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

// entryCost is charged for each copy beside its bytes, so that their number is bounded too.
const entryCost = 4 << 10

// cache holds copies within a limit, of which one token may have three quarters.
// When it is full, the token that holds most loses its oldest copy, so a heavy writer cannot push a light one out.
// A copy is charged in full from its start, and one that is never finished grows old like any other.
type cache struct {
	limit, tokenLimit int64

	mu      sync.Mutex
	used    int64
	entries map[string]*entry // by key
	shares  map[string]*share // by token; none is empty
}

// share is what one token has written.
type share struct {
	token   string
	used    int64
	entries []*entry // The oldest is first.
}

type entry struct {
	key    string
	cost   int64
	began  time.Time
	frames [][]byte // All but the last have api.CopyFrameSize bytes.
}

func newCache(limit int64) *cache {
	return &cache{limit: limit, tokenLimit: limit / 4 * 3, entries: map[string]*entry{}, shares: map[string]*share{}}
}

// begin makes room for a copy, and returns its empty entry.
func (c *cache) begin(key, token string, size uint64, now time.Time) (*entry, error) {
	cost := int64(min(size, api.MaxFile)) + int64(len(key)) + entryCost
	if cost > c.tokenLimit {
		return nil, errNoRoom
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[key] != nil {
		return nil, api.Errorf(api.Code_EXISTS, "", "this server has been sent that copy already")
	}
	for c.shares[token] != nil && c.shares[token].used+cost > c.tokenLimit {
		c.dropOldest(c.shares[token])
	}
	for c.used+cost > c.limit {
		c.dropOldest(c.largest())
	}
	s := c.shares[token]
	if s == nil {
		s = &share{token: token}
		c.shares[token] = s
	}
	e := &entry{key: key, cost: cost, began: now}
	c.entries[key] = e
	s.entries = append(s.entries, e)
	s.used += cost
	c.used += cost
	return e, nil
}

// extend adds the next frame to a copy, unless that has been dropped.
func (c *cache) extend(e *entry, frame []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[e.key] != e {
		return errNoRoom
	}
	e.frames = append(e.frames, frame)
	return nil
}

// read returns a copy's bytes from an offset to the end of that frame, or nothing.
func (c *cache) read(key string, offset uint64) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil || offset/api.CopyFrameSize >= uint64(len(e.frames)) {
		return nil
	}
	frame := e.frames[offset/api.CopyFrameSize]
	return frame[min(offset%api.CopyFrameSize, uint64(len(frame))):]
}

// dropBefore drops the copies that began before a time.
func (c *cache) dropBefore(cutoff time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.shares {
		for len(s.entries) > 0 && s.entries[0].began.Before(cutoff) {
			c.dropOldest(s)
		}
	}
}

func (c *cache) held() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

func (c *cache) largest() (largest *share) {
	for _, s := range c.shares {
		if largest == nil || s.used > largest.used {
			largest = s
		}
	}
	return largest
}

func (c *cache) dropOldest(s *share) {
	e := s.entries[0]
	s.entries[0] = nil
	s.entries = s.entries[1:]
	s.used -= e.cost
	c.used -= e.cost
	e.frames = nil // A stalled writer may still refer to the entry.
	delete(c.entries, e.key)
	if len(s.entries) == 0 {
		delete(c.shares, s.token)
	}
}
