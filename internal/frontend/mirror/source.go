package mirror

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/coppicefs/coppice/client"
)

// settlesAfter is how long a file can go on changing with no change to its times. Linux moves them only when a mapped
// page gets dirty, and by default writes such a page back within 35 s. This also outlasts the coarsest timestamps.
const settlesAfter = 2 * time.Minute

var errChanged = errors.New("changed while it was being read")

// Source reads a local file, and fails at its end if it has changed since it was opened.
// What has been read may then be a part, or a mix.
type Source struct {
	file    *os.File
	opened  fs.FileInfo
	read    maphash.Hash // This has all that was read.
	settled bool         // The file's times would tell of any change.
}

// OpenSource opens a local file that is to be copied into the tree. It refuses an unfinished file of a mount.
func OpenSource(local string) (*Source, error) {
	file, err := os.Open(local)
	if err != nil {
		return nil, err
	}
	if isUnfinished(file) {
		_ = file.Close()
		return nil, client.UnfinishedError(local)
	}
	opened, err := file.Stat() // On NFS, a look from before the open may be stale.
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened, err = withoutACL(local, opened)
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &Source{file: file, opened: opened, settled: opened.Size() == 0 || isSettled(local, opened)}, nil
}

// isSettled reports whether any change to a local file from now on will show in its times.
func isSettled(local string, info fs.FileInfo) bool {
	return time.Since(info.ModTime()).Abs() > settlesAfter && timesShowChanges(local)
}

// Metadata returns what makes a new file this process's user's, and no more open than the source.
func (s *Source) Metadata() client.Metadata { return forOneEntry().fresh(s.opened) }

// Close implements io.Closer.
func (s *Source) Close() error { return s.file.Close() }

// Read implements io.Reader.
func (s *Source) Read(p []byte) (int, error) {
	n, err := s.file.Read(p)
	_, _ = s.read.Write(p[:n])
	if !errors.Is(err, io.EOF) || !s.opened.Mode().IsRegular() {
		return n, err
	}
	changed, err := s.hasChanged()
	if err != nil {
		return n, err
	}
	if changed {
		return n, fmt.Errorf("%s %w", s.file.Name(), errChanged)
	}
	return n, io.EOF
}

func (s *Source) hasChanged() (bool, error) {
	now, err := s.file.Stat()
	if err != nil {
		return false, err
	}
	if now.Size() != s.opened.Size() || !now.ModTime().Equal(s.opened.ModTime()) || isUnfinished(s.file) {
		return true, nil
	}
	// A writer can put the mtime back. A chmod moves the ctime too, so the bytes decide.
	if s.settled && ctimeNs(statOf(now)) == ctimeNs(statOf(s.opened)) {
		return false, nil
	}
	var again maphash.Hash
	again.SetSeed(s.read.Seed())
	_, err = io.Copy(&again, io.NewSectionReader(s.file, 0, now.Size()))
	return again.Sum64() != s.read.Sum64(), err
}
