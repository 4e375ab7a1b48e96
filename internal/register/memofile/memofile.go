// Package memofile keeps a member's memo in a file of a tmpfs, which outlasts the process and not the machine's boot.
//
// A memo that has been copied and put back would vouch for an old disk. So a file counts only if all of this holds:
//
//   - It is in a tmpfs, in a directory that only this user can write.
//   - No running process holds it.
//   - It passes its checksum, and names its own inode and the time at which the kernel says that it last changed.
//
// Any other file is as good as none. The file also names the member's data directory, and is removed once that has gone.
package memofile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/internal/base/filelock"
	"github.com/coppicefs/coppice/internal/register"
)

// A file is: checksum (4 bytes), inode (8), time of writing (8), length of the memo (1), room for the memo, data directory.
// The checksum covers what lies between it and the directory.
const (
	inodeAt, timeAt, lengthAt, memoAt = 4, 12, 20, 21
	maxMemo                           = 107
	dataAt                            = memoAt + maxMemo

	prefix = "memo-"
	// maxDrift is how far the kernel's coarse time of a write may lie from the one in the file.
	maxDrift = 100 * time.Millisecond
)

// Dir returns where this user's memos are kept: in the directory that systemd gives a service, or else in /dev/shm.
func Dir() string {
	if dir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":"); dir != "" {
		return dir
	}
	return fmt.Sprint("/dev/shm/coppice-", os.Geteuid())
}

// memory has a file for one register at a time.
type memory struct {
	dir, address, data string

	identity string
	file     *os.File // It is locked, or nil.
	inode    uint64
}

// Open returns the Memory in dir of the member that has an address and a data directory.
func Open(dir, address, data string) (register.Memory, error) {
	data, err := filepath.Abs(data)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkDir(dir); err != nil {
		return nil, err
	}
	Sweep(dir)
	return &memory{dir: dir, address: address, data: data}, nil
}

func checkDir(dir string) error {
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() || !isPrivate(info) {
		return fmt.Errorf("%s is not a directory that only this user can write", dir)
	}
	if !inMemory(dir) {
		return fmt.Errorf("%s is not in a tmpfs", dir)
	}
	return nil
}

func isPrivate(info fs.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() && info.Mode().Perm()&0o022 == 0
}

// Sweep removes the memos in dir whose members have ended, and have no data directory any more.
func Sweep(dir string) {
	if checkDir(dir) != nil {
		return
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Type().IsRegular() {
			sweepOne(filepath.Join(dir, entry.Name()))
		}
	}
}

// sweepOne takes the lock last, so that it keeps no member that is starting from its memo.
func sweepOne(path string) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) <= dataAt {
		return
	}
	if _, err := os.Stat(string(content[dataAt:])); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if file, err := openLocked(path, 0); err == nil {
		_ = os.Remove(path)
		_ = filelock.Close(file)
	}
}

func openLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Take(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// path does not depend on the data directory, so that a copy of that replaces the memo of its original.
func (m *memory) path() string {
	sum := sha256.Sum256([]byte(m.identity + "\x00" + m.address))
	return filepath.Join(m.dir, fmt.Sprintf("%s%x", prefix, sum[:16]))
}

// Read implements register.Memory. It leaves the file locked.
func (m *memory) Read(identity string) []byte {
	m.Close()
	m.identity = identity
	file, err := openLocked(m.path(), 0)
	if err != nil {
		return nil
	}
	m.file = file
	b := make([]byte, dataAt)
	_, readErr := file.ReadAt(b, 0)
	info, err := file.Stat()
	if readErr != nil || err != nil || !isPrivate(info) {
		return nil
	}
	written := time.Unix(0, int64(binary.LittleEndian.Uint64(b[timeAt:])))
	intact := binary.LittleEndian.Uint32(b) == crc32.ChecksumIEEE(b[inodeAt:]) && b[lengthAt] <= maxMemo
	original := binary.LittleEndian.Uint64(b[inodeAt:]) == inodeOf(info) && changedAt(info).Sub(written).Abs() <= maxDrift
	if !intact || !original {
		return nil
	}
	return b[memoAt:][:b[lengthAt]]
}

// Write implements register.Memory. If it cannot replace the memo, it removes it.
func (m *memory) Write(identity string, memo []byte) {
	var err error
	if m.inode == 0 || identity != m.identity {
		err = m.create(identity)
	}
	if err == nil {
		err = m.overwrite(memo)
	}
	if err != nil {
		_ = os.Remove(m.path())
		m.Close()
	}
}

// create makes a new file. If another process holds the old one, what that writes there is never read.
func (m *memory) create(identity string) error {
	m.Close()
	m.identity = identity
	_ = os.Remove(m.path()) // If one stays, the next call fails.
	file, err := openLocked(m.path(), os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	m.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	m.inode = inodeOf(info)
	_, err = file.WriteAt([]byte(m.data), dataAt)
	return err
}

func (m *memory) overwrite(memo []byte) error {
	if len(memo) > maxMemo {
		return errors.New("the memo is too long")
	}
	var b [dataAt]byte
	binary.LittleEndian.PutUint64(b[inodeAt:], m.inode)
	binary.LittleEndian.PutUint64(b[timeAt:], uint64(time.Now().UnixNano()))
	b[lengthAt] = byte(copy(b[memoAt:], memo))
	binary.LittleEndian.PutUint32(b[:], crc32.ChecksumIEEE(b[inodeAt:]))
	_, err := m.file.WriteAt(b[:], 0)
	return err
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// Close implements register.Memory.
func (m *memory) Close() {
	if m.file != nil {
		_ = filelock.Close(m.file)
	}
	m.file, m.inode = nil, 0
}
