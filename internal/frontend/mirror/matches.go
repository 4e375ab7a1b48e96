package mirror

// Equal sizes and mtimes do not make two files equal: tar leaves many with one time, and a move changes none.
// So a sync compares their bytes, unless an earlier one has copied or compared just these two files.
// What it remembers for that is only a cache. If that is lost or damaged, bytes are compared again.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/base/usercache"
)

const (
	stampSize = 8
	// maxMatches bounds the files that are remembered for two directories. Any others are compared each time.
	maxMatches = 32 << 20
	// maxRecords bounds the pairs of directories that are remembered. Those synced longest ago are forgotten.
	maxRecords = 1000
)

// A stamp stands for one state of a local file together with one state of a path in the tree.
type stamp uint64

// stampOf takes the version since which the path has led to the same, unchanged file.
// No program can set a ctime, and any write or rename of the file moves it.
func stampOf(local fs.FileInfo, path string, since uint64) stamp {
	stat := statOf(local)
	sum := sha256.Sum256(fmt.Appendln(nil, stat.Ino, ctimeNs(stat), local.ModTime().UnixNano(), local.Size(), since, path))
	return stamp(binary.LittleEndian.Uint64(sum[:]))
}

// matches has the stamps of the files that are known to be equal in two directories. A nil one knows of none.
type matches struct {
	known []stamp // These are from earlier runs, and sorted.

	mu      sync.Mutex
	record  *os.File
	current []byte // These are the stamps that this run has met or made.
}

// DefaultCache returns the user's own directory for what syncs remember, or "" if there is none.
func DefaultCache() string { return usercache.Dir("sync") }

// openMatches reads the record of two directories from a cache. It returns nil if that cannot be used.
func openMatches(cache, tree, path, local string) *matches {
	local, err := filepath.Abs(local)
	if err != nil || cache == "" {
		return nil
	}
	name := filepath.Join(cache, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q%q%q", tree, path, local))))
	if err := os.MkdirAll(cache, 0o700); err != nil {
		return nil
	}
	record, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil
	}
	m := &matches{record: record, known: readRecord(name)}
	forgetOldest(cache)
	return m
}

func readRecord(name string) (known []stamp) {
	data, _ := os.ReadFile(name)
	for ; len(data) >= stampSize; data = data[stampSize:] {
		known = append(known, stamp(binary.LittleEndian.Uint64(data)))
	}
	slices.Sort(known)
	return known
}

func forgetOldest(cache string) {
	entries, _ := os.ReadDir(cache)
	if len(entries) <= maxRecords {
		return
	}
	var records []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			records = append(records, info)
		}
	}
	slices.SortFunc(records, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range records[min(maxRecords, len(records)):] {
		_ = os.Remove(filepath.Join(cache, old.Name()))
	}
}

func (m *matches) has(s stamp) bool {
	if m == nil {
		return false
	}
	_, found := slices.BinarySearch(m.known, s)
	return found
}

// add remembers files that are equal. New ones are written at once, for the sake of a run that is killed.
func (m *matches) add(stamps ...stamp) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var fresh []byte
	for _, s := range stamps[:min(len(stamps), maxMatches-len(m.current)/stampSize)] {
		m.current = binary.LittleEndian.AppendUint64(m.current, uint64(s))
		if !m.has(s) {
			fresh = binary.LittleEndian.AppendUint64(fresh, uint64(s))
		}
	}
	if len(fresh) > 0 && len(m.known) < maxMatches {
		_, _ = m.record.Write(fresh)
	}
}

// forgetOthers is for a run that has met every file. The stamps that it has not met are of files that have changed.
func (m *matches) forgetOthers() {
	if m == nil {
		return
	}
	if err := m.record.Truncate(0); err == nil {
		_, _ = m.record.Write(m.current)
	}
}

func (m *matches) close() {
	if m != nil {
		_ = m.record.Close()
	}
}
