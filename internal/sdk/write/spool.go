package write

import (
	"errors"
	"io"
	"os"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const spoolPageSize = 64 << 10

// Budget bounds the memory that writes of large files take, however many files are open. What does not fit goes to a
// file, so a writer that stalls holds up no other. Chunks are sent from where they lie. Seven eighths of the budget may
// be on their way to the store, and a writer waits for room in that, so a few streams never touch the disk.
type Budget struct {
	memory     *semaphore.Weighted
	sending    *semaphore.Weighted
	maxSending int64
}

// NewBudget returns a budget that any number of clients may share.
func NewBudget(bytes int64) *Budget {
	most := max(bytes/8*7, 1)
	return &Budget{memory: semaphore.NewWeighted(bytes), sending: semaphore.NewWeighted(most), maxSending: most}
}

var spareSpoolPages = sync.Pool{New: func() any { return new([spoolPageSize]byte) }}

// spool gives out the pages of one handle: from memory while the budget lasts,
// and then from a file with no name, whose freed pages are used again.
type spool struct {
	dir    string
	budget *Budget
	recent *Recent // It gives way to new bytes.

	mu    sync.Mutex
	file  *os.File // It is open while any page is in it.
	slots int64    // The pages that the file has room for.
	free  []int64
}

// spoolPage holds bytes that are not in the store yet. It is written to only while it has one holder.
type spoolPage struct {
	spool   *spool
	holders atomic.Int32
	memory  *[spoolPageSize]byte // If nil, the bytes are in the file.
	charged bool                 // The memory counts against the budget.
	file    *os.File
	slot    int64
}

// newPage takes no charge for a file's first page, so that a small file never touches the disk.
func (s *spool) newPage(first bool) (*spoolPage, error) {
	p := &spoolPage{spool: s}
	p.holders.Store(1)
	if !first {
		p.charged = s.charge()
	}
	if first || p.charged {
		p.memory = spareSpoolPages.Get().(*[spoolPageSize]byte)
		return p, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		file, err := os.CreateTemp(s.dir, "spool-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			file.Close()
			return nil, err
		}
		s.file = file
	}
	p.file = s.file
	if last := len(s.free) - 1; last >= 0 {
		p.slot = s.free[last]
		s.free = s.free[:last]
	} else {
		p.slot = s.slots
		s.slots++
	}
	return p, nil
}

// charge reports whether it has taken a page from the budget.
func (s *spool) charge() bool {
	for !s.budget.memory.TryAcquire(spoolPageSize) {
		if !s.recent.shed() {
			return false
		}
	}
	return true
}

func (p *spoolPage) hold() { p.holders.Add(1) }

func (p *spoolPage) release() {
	if p.holders.Add(-1) > 0 {
		return
	}
	s := p.spool
	if p.memory != nil {
		spareSpoolPages.Put(p.memory)
		if p.charged {
			s.budget.memory.Release(spoolPageSize)
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, p.slot)
	if int64(len(s.free)) == s.slots {
		s.file.Close()
		s.file = nil
		s.free = nil
		s.slots = 0
	}
}

func (p *spoolPage) write(data []byte, offset int64) error {
	if p.memory != nil {
		copy(p.memory[offset:], data)
		return nil
	}
	_, err := p.file.WriteAt(data, p.slot*spoolPageSize+offset)
	return err
}

// read gives arbitrary bytes for a part of the page that was never written.
func (p *spoolPage) read(data []byte, offset int64) error {
	if p.memory != nil {
		copy(data, p.memory[offset:])
		return nil
	}
	_, err := p.file.ReadAt(data, p.slot*spoolPageSize+offset)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// clone returns a copy of p that has one holder.
func (p *spoolPage) clone(first bool) (*spoolPage, error) {
	data := spareSpoolPages.Get().(*[spoolPageSize]byte)
	defer spareSpoolPages.Put(data)
	if err := p.read(data[:], 0); err != nil {
		return nil, err
	}
	twin, err := p.spool.newPage(first)
	if err != nil {
		return nil, err
	}
	if err := twin.write(data[:], 0); err != nil {
		twin.release()
		return nil, err
	}
	return twin, nil
}

// spooled is a string of bytes that lies in parts of pages.
type spooled []spoolRange

type spoolRange struct {
	page           *spoolPage
	offset, length int64
	at             int64 // The range starts here in the string.
}

func (s spooled) hold() {
	for _, r := range s {
		r.page.hold()
	}
}

func (s spooled) release() {
	for _, r := range s {
		r.page.release()
	}
}

// read fills data from an offset in the string.
func (s spooled) read(data []byte, offset int64) error {
	first := sort.Search(len(s), func(i int) bool { return s[i].at+s[i].length > offset })
	for _, r := range s[first:] {
		if len(data) == 0 {
			break
		}
		n := min(r.at+r.length-offset, int64(len(data)))
		if err := r.page.read(data[:n], r.offset+offset-r.at); err != nil {
			return err
		}
		data = data[n:]
		offset += n
	}
	return nil
}

// ReadAt implements io.ReaderAt, for ranges within the string.
func (s spooled) ReadAt(data []byte, offset int64) (int, error) {
	if err := s.read(data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

// each gives a range of the string to use, a block at a time, with the block's offset in the range.
func (s spooled) each(offset, length int64, use func(data []byte, at int64) error) error {
	buffer := make([]byte, min(length, copyBytes))
	for at := int64(0); at < length; at += copyBytes {
		data := buffer[:min(copyBytes, length-at)]
		if err := s.read(data, offset+at); err != nil {
			return err
		}
		if err := use(data, at); err != nil {
			return err
		}
	}
	return nil
}
