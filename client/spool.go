package client

import (
	"errors"
	"io"
	"os"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/internal/sdk/read"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

const (
	// DefaultBudget is the size of the Budget of a client that is given none.
	DefaultBudget = 256 << 20

	spoolPageSize = 64 << 10
)

// Budget bounds the memory that writes of large files take, however many files
// are open. Half is for bytes that wait for their chunk to fill, and what does
// not fit there goes to a file. Half is for chunks on their way to the store,
// and a writer waits for room in that. So a writer that stalls holds up no other.
//
// Reads of large files may take as many bytes again, for all open files together.
type Budget struct {
	waiting *semaphore.Weighted
	sending *semaphore.Weighted
	half    int64
	reading *read.Pool
	writing *write.Budget
}

// NewBudget returns a budget that any number of clients may share through their Config.
func NewBudget(bytes int64) *Budget {
	half := max(bytes/2, 1)
	return &Budget{waiting: semaphore.NewWeighted(half), sending: semaphore.NewWeighted(half), half: half, writing: write.NewBudget(bytes), reading: read.NewPool(bytes)}
}

var spareSpoolPages = sync.Pool{New: func() any { return new([spoolPageSize]byte) }}

// spool gives out the pages of one Writer: from memory while the budget lasts,
// and then from a file with no name, whose freed pages are used again.
type spool struct {
	dir    string
	budget *Budget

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
		p.charged = s.budget.waiting.TryAcquire(spoolPageSize)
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

func (p *spoolPage) hold() { p.holders.Add(1) }

func (p *spoolPage) release() {
	if p.holders.Add(-1) > 0 {
		return
	}
	s := p.spool
	if p.memory != nil {
		spareSpoolPages.Put(p.memory)
		if p.charged {
			s.budget.waiting.Release(spoolPageSize)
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
