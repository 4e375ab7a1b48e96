// Package logwriter keeps a log that cannot be written from stopping its process.
//
// A disk can hang, and a pipe can fill. A committer that waited for its log would go on leading, and commit nothing.
package logwriter

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxWait is how long a line may take before the lines after it are dropped.
const maxWait = time.Second

// Writer passes each Write on, and waits for it, so that nothing is left unwritten when the process exits.
// While one has been waiting for over a second, it drops the others.
type Writer struct {
	to io.Writer
	// resumed is told how many lines were dropped, once the log takes lines again. It may write to the Writer.
	resumed func(dropped int)

	mu      sync.Mutex
	stuck   bool
	dropped int
}

// New returns a Writer to a log, which calls resumed after it has had to drop lines.
func New(to io.Writer, resumed func(dropped int)) *Writer { return &Writer{to: to, resumed: resumed} }

func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stuck {
		w.dropped++
		return len(line), nil
	}
	own, written := bytes.Clone(line), make(chan error, 1)
	go func() {
		_, err := w.to.Write(own)
		written <- err
	}()
	select {
	case err := <-written:
		return len(line), err
	case <-time.After(maxWait):
		w.stuck = true
		go w.resumeAfter(written)
		return len(line), nil
	}
}

func (w *Writer) resumeAfter(written <-chan error) {
	err := <-written
	w.mu.Lock()
	if err != nil {
		w.dropped++
	}
	dropped := w.dropped
	w.stuck, w.dropped = false, 0
	w.mu.Unlock()
	if dropped > 0 {
		w.resumed(dropped)
	}
}
