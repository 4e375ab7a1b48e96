package write

// The pages that do not fit in memory lie in one file for each local directory, which all handles share. With a file for
// each handle they could take all the descriptors of the process, and leave none for the uploads that would free them.

import (
	"os"
	"sync"
)

// spills are those files. The zero value has none.
type spills struct {
	mu    sync.Mutex
	files map[string]*spillFile // by directory
}

// spillFile has no name, and is open while any page is in it. Its fields are under the mutex of its spills.
type spillFile struct {
	*os.File
	dir   string
	slots int64 // It has room for so many pages.
	free  []int64
}

// take returns room for a page.
func (s *spills) take(dir string) (_ *spillFile, slot int64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[dir]
	if f == nil {
		file, err := createNameless(dir)
		if err != nil {
			return nil, 0, err
		}
		if s.files == nil {
			s.files = map[string]*spillFile{}
		}
		f = &spillFile{File: file, dir: dir}
		s.files[dir] = f
	}
	if last := len(f.free) - 1; last >= 0 {
		slot, f.free = f.free[last], f.free[:last]
		return f, slot, nil
	}
	f.slots++
	return f, f.slots - 1, nil
}

// give takes back the room of a page.
func (s *spills) give(f *spillFile, slot int64) {
	punchHole(f.File, slot*spoolPageSize, spoolPageSize) // One page that stays must not keep the disk full.
	s.mu.Lock()
	f.free = append(f.free, slot)
	empty := int64(len(f.free)) == f.slots
	if empty {
		delete(s.files, f.dir)
	}
	s.mu.Unlock()
	if empty {
		f.Close()
	}
}

// createNameless also makes the directory, which may be a cache that somebody has deleted.
func createNameless(dir string) (*os.File, error) {
	if dir != "" {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	file, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil && !os.IsNotExist(err) {
		file.Close()
		return nil, err
	}
	return file, nil
}
