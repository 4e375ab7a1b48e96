package block

import "sync"

// Memory is a Source that holds whole packs and caches nothing: every Load is
// counted, and decodes afresh. The core packages are tested on it.
type Memory struct {
	mu           sync.Mutex
	packs        map[PackID][]byte
	loads, bytes int
}

// Store keeps a pack. It fits NewWriter.
func (m *Memory) Store(id PackID, pack []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.packs == nil {
		m.packs = map[PackID][]byte{}
	}
	m.packs[id] = pack
	m.bytes += len(pack)
}

// Counts returns the number of blocks loaded and of bytes stored so far.
func (m *Memory) Counts() (loads, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.loads, m.bytes
}

// Load implements Source.
func (m *Memory) Load(ref *Ref, decode Decoder) (any, error) {
	m.mu.Lock()
	pack := m.packs[ref.Pack]
	m.loads++
	m.mu.Unlock()
	data, err := ref.Open(pack, 0)
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

// Prefetch implements Source.
func (*Memory) Prefetch([]*Ref, Decoder) {}
