//go:build linux

package mount

import (
	"bytes"
	"os"
	"sync"
)

// leastLate is the smallest write that is worth a copy and a goroutine.
const leastLate = 128 << 10

var lateBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// lateWrite goes to the spool's file while the kernel brings the next one. A
// spool has one at most, and waits for it before it does anything else.
type lateWrite struct {
	data   *bytes.Buffer
	offset int64
	done   sync.WaitGroup
	err    error
}

func writeLate(file *os.File, p []byte, offset int64) *lateWrite {
	w := &lateWrite{data: lateBuffers.Get().(*bytes.Buffer), offset: offset}
	w.data.Reset()
	w.data.Write(p)
	w.done.Go(func() { w.try(file) })
	return w
}

func (w *lateWrite) try(file *os.File) { _, w.err = file.WriteAt(w.data.Bytes(), w.offset) }

// awaitWrites returns once the file holds all that was written. A write that has
// failed keeps its bytes, and fails every use of the spool until there is room for it.
func (s *spool) awaitWrites() error {
	w := s.late
	if w == nil {
		return nil
	}
	if w.done.Wait(); w.err != nil {
		w.try(s.file)
	}
	if w.err == nil {
		s.late = nil
		lateBuffers.Put(w.data)
	}
	return w.err
}
