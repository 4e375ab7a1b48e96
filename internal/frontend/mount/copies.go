//go:build linux

package mount

// Linux does not say that dd or rsync is copying a file. So the mount remembers which dead writers' files have been read
// to their end. A new file that the same session closes with just the bytes of one is a copy, and stays unfinished.
// The files of live writers are left out, since logs are copied on purpose, and two jobs may write the same bytes.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/sdk/write"
)

const (
	// The last maxReadParts are remembered, each for partMemory.
	maxReadParts = 1024
	partMemory   = 10 * time.Minute
)

// readPart is a dead writer's file that has been read to its end.
type readPart struct {
	sight
	session int
	at      time.Time
}

type readParts struct {
	mu  sync.Mutex
	all []readPart // The oldest comes first.
}

func (r *readParts) add(s sight, thread uint32) {
	part := readPart{s, processOf(thread).Session, time.Now()}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = slices.DeleteFunc(r.all, func(p readPart) bool { return p.id() == s.id() && p.session == part.session })
	if len(r.all) == maxReadParts {
		r.all = slices.Delete(r.all, 0, 1)
	}
	r.all = append(r.all, part)
}

func (r *readParts) ofSize(size int64) (parts []readPart) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.all) > 0 && time.Since(r.all[0].at) > partMemory {
		r.all = r.all[1:]
	}
	for _, p := range r.all {
		if int64(p.GetSize()) == size {
			parts = append(parts, p)
		}
	}
	return parts
}

// markCopy follows the save of a close, by a thread. It runs under the file's mu.
func (f *fileSystem) markCopy(ctx context.Context, file *openFile, thread uint32) error {
	if file.state != clean || !file.written || !file.announced || file.ofPart {
		return nil
	}
	for _, part := range f.readParts.ofSize(file.bytes.Size()) {
		if part.path == f.pathOf(file.first) || part.session != processOf(thread).Session {
			continue // To write a part anew in its own place is no copy.
		}
		same, err := f.hasBytesOf(ctx, file, part.sight)
		if err != nil {
			return err
		}
		if same {
			err = f.save(ctx, file, write.SaveOptions{Partial: true})
			file.ofPart = err == nil
			return err
		}
	}
	return nil
}

// hasBytesOf compares a file with a part of its size. It reports false if somebody has finished that since.
func (f *fileSystem) hasBytesOf(ctx context.Context, file *openFile, part sight) (bool, error) {
	if now, err := f.stat(ctx, part.path); err == nil && !now.GetUnfinished() && int64(now.GetSize()) == file.bytes.Size() {
		return false, nil
	}
	source, err := f.reader.Open(ctx, part.request())
	if err != nil {
		return false, unlessRefused(err)
	}
	defer source.Close()
	theirs, ours := make([]byte, min(part.GetSize(), maxRequest)), make([]byte, min(part.GetSize(), maxRequest))
	for at := int64(0); at < file.bytes.Size(); at += maxRequest {
		n, err := source.ReadAt(ctx, theirs, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, unlessRefused(err)
		}
		if _, err := file.bytes.ReadAt(ctx, ours[:n], at); err != nil {
			return false, unlessRefused(err)
		}
		if !bytes.Equal(ours[:n], theirs[:n]) {
			return false, nil
		}
	}
	return true, nil
}

// unlessRefused keeps a close from failing because some other file has expired, or may not be read.
func unlessRefused(err error) error {
	if unanswered(err) {
		return err
	}
	return nil
}
