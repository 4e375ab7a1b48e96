package write

import (
	"errors"
	"io"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
)

const spoolPageSize = 64 << 10

// Budget bounds the memory that writes take, however many files are open. What does not fit goes to a
// file, so a writer that stalls holds up no other. Chunks are sent from where they lie. Seven eighths of the budget may
// be on their way to the store, and a writer waits for room in that, so a few streams never touch the disk.
type Budget struct {
	memory     *semaphore.Weighted
	sending    *semaphore.Weighted
	maxSending int64
	// firstPages is a sixteenth more, for the first page of each file. So large files do not push small ones to the disk.
	firstPages *semaphore.Weighted
	// inline is an eighth more, for the bytes that saves copy into their commits. A save waits for room in it.
	inline *semaphore.Weighted

	spills spills
}

// NewBudget returns a budget that any number of clients may share.
func NewBudget(bytes int64) *Budget {
	const least = 16 * max(spoolPageSize, api.MaxInline)
	most := max(bytes/8*7, 1)
	return &Budget{
		memory: semaphore.NewWeighted(bytes), sending: semaphore.NewWeighted(most), maxSending: most,
		firstPages: semaphore.NewWeighted(max(bytes/16, least)), inline: semaphore.NewWeighted(max(bytes/8, least)),
	}
}

var spareSpoolPages = sync.Pool{New: func() any { return new([spoolPageSize]byte) }}

// spool gives out the pages of one handle: from memory while the budget lasts, and then from a file (spill.go).
type spool struct {
	dir    string
	budget *Budget
	recent *Recent // It gives way to new bytes.
}

// spoolPage holds bytes that are not in the store yet. It is written to only while it has one holder.
type spoolPage struct {
	spool   *spool
	holders atomic.Int32
	memory  *[spoolPageSize]byte // If nil, the bytes are in the slot of a file.
	charged *semaphore.Weighted  // The memory counts against this.
	file    *spillFile
	slot    int64
}

func (s *spool) newPage(first bool) (_ *spoolPage, err error) {
	p := &spoolPage{spool: s, charged: s.charge(first)}
	p.holders.Store(1)
	if p.charged != nil {
		p.memory = spareSpoolPages.Get().(*[spoolPageSize]byte)
		return p, nil
	}
	p.file, p.slot, err = s.budget.spills.take(s.dir)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// charge returns the part of the budget from which it has taken a page, or nil if there is no room.
func (s *spool) charge(first bool) *semaphore.Weighted {
	if first && s.budget.firstPages.TryAcquire(spoolPageSize) {
		return s.budget.firstPages
	}
	for !s.budget.memory.TryAcquire(spoolPageSize) {
		if !s.recent.shed() {
			return nil
		}
	}
	return s.budget.memory
}

func (p *spoolPage) hold() { p.holders.Add(1) }

func (p *spoolPage) release() {
	if p.holders.Add(-1) > 0 {
		return
	}
	if p.memory == nil {
		p.spool.budget.spills.give(p.file, p.slot)
		return
	}
	spareSpoolPages.Put(p.memory)
	p.charged.Release(spoolPageSize)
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
