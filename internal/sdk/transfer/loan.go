package transfer

import (
	"io"
	"io/fs"
	"sync"
)

// loan is the bytes of an upload, whose memory is used again afterwards. The HTTP transport may go on reading the
// body of a request that has been answered or given up, so every read checks that the loan has not ended.
type loan struct {
	bytes   *io.SectionReader
	release func()

	mu    sync.RWMutex
	users int
}

// borrow returns a loan that lasts until end is called, and the end of each extension. Release may be nil.
func borrow(bytes *io.SectionReader, release func()) (_ *loan, end func()) {
	l := &loan{bytes: bytes, release: release}
	return l, l.extend()
}

func (l *loan) extend() (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.users--
		if l.users == 0 && l.release != nil {
			l.release()
		}
	}
}

// section returns a new reader of all the bytes.
func (l *loan) section() *io.SectionReader { return io.NewSectionReader(l, 0, l.bytes.Size()) }

func (l *loan) ReadAt(p []byte, offset int64) (int, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.users == 0 {
		return 0, fs.ErrClosed
	}
	return l.bytes.ReadAt(p, offset)
}
