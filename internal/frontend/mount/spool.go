//go:build linux

package mount

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/coppicefs/coppice/api"
)

// spool holds a file that is being written: in memory while it could travel
// with its commit, and beyond that in a local file with no name.
type spool struct {
	dir      string
	size     int64
	frontier int64 // where the last of a run of sequential writes ended
	memory   []byte
	file     *os.File
	late     *lateWrite // the last write, unless it is known to be in the file
}

func (s *spool) large() bool { return s != nil && s.size > api.MaxInline }

// ReadAt implements io.ReaderAt.
func (s *spool) ReadAt(p []byte, offset int64) (int, error) {
	if s.file == nil {
		return bytes.NewReader(s.memory).ReadAt(p, offset)
	}
	if err := s.awaitWrites(); err != nil {
		return 0, err
	}
	return s.file.ReadAt(p, offset)
}

func (s *spool) writeAt(p []byte, offset int64) error {
	end := offset + int64(len(p))
	if err := s.makeRoom(end); err != nil {
		return err
	}
	switch {
	case s.file == nil:
		copy(s.memory[offset:], p)
	case len(p) >= leastLate:
		s.late = writeLate(s.file, p, offset)
	default:
		if _, err := s.file.WriteAt(p, offset); err != nil {
			return errors.Join(err, s.file.Truncate(s.size))
		}
	}
	s.size = max(s.size, end)
	return nil
}

func (s *spool) truncate(size int64) error {
	if err := s.makeRoom(size); err != nil {
		return err
	}
	if s.file == nil {
		s.memory = s.memory[:size]
	} else if err := s.file.Truncate(size); err != nil {
		return err
	}
	s.size, s.frontier = size, 0
	return nil
}

// makeRoom readies the spool for a change that reaches as far as size.
func (s *spool) makeRoom(size int64) error {
	switch {
	case s.file != nil:
		return s.awaitWrites()
	case size <= s.size:
		return nil
	case size <= api.MaxInline:
		s.memory = append(s.memory, make([]byte, size-s.size)...)
		return nil
	}
	file, err := os.CreateTemp(s.dir, "spool-")
	if err != nil {
		return err
	}
	_, err = file.Write(s.memory)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		file.Close()
		return err
	}
	s.file, s.memory = file, nil
	return nil
}

func (s *spool) fill(from *io.SectionReader) error {
	buffer := make([]byte, min(from.Size(), maxRequest))
	for s.size < from.Size() {
		part := buffer[:min(int64(len(buffer)), from.Size()-s.size)]
		if _, err := io.ReadFull(from, part); err != nil {
			return err
		}
		if err := s.writeAt(part, s.size); err != nil {
			return err
		}
	}
	return nil
}

// keep makes a lasting copy under "kept", named after the file, and returns its path.
func (s *spool) keep(treePath string) (string, error) {
	const longest = 200
	dir, name := filepath.Join(s.dir, "kept"), path.Base(treePath)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(dir, name[:min(len(name), longest)]+".*")
	if err != nil {
		return "", err
	}
	_, err = io.Copy(file, io.NewSectionReader(s, 0, s.size))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		s.file.Close()
	}
}
