// Package spill lets the packs that a server has lately kept in memory outlast its process.
//
// If all servers restart at once, nobody has the last commits until the store shows them. So each server appends
// its fresh packs to a file, and the next process takes them into memory again. They prove nothing, as any kept pack,
// and to lose them costs only time.
//
// Nothing is synced. A start after a power cut waits out the store's delay in any case, and a file is normally
// removed before the kernel would write it back, so the register's syncs do not wait behind it.
package spill

import (
	"bufio"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/diskring"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

const (
	prefix = "fresh-"
	// A file takes packs for fileAge, up to maxFile bytes, and is removed keptFor after its last write.
	fileAge, keptFor = 5 * time.Second, 15 * time.Second
	maxFile          = 128 << 20
	// leastFree is left on the disk for the register.
	leastFree = 1 << 30
	// An entry is: checksum of the rest (4 bytes), length of the pack's id (4), length of the pack (4), id, pack.
	headerSize = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Run gives a store the packs that are left in dir. Until ctx ends it then writes the store's fresh packs there, while needed says so.
func Run(ctx context.Context, dir string, store *blockstore.Store, needed func() bool) {
	stem := prefix + string(store.Layout) + "-"
	for _, name := range removeOld(dir) {
		if strings.HasPrefix(name, stem) {
			load(filepath.Join(dir, name), store.Keep)
		}
	}

	var removing sync.WaitGroup
	defer removing.Wait()
	removing.Go(func() {
		for retry.Sleep(ctx, fileAge/2) {
			removeOld(dir)
		}
	})
	w := writer{dir: dir, stem: stem}
	defer w.close()
	_ = store.Feed(ctx, func(fresh blockstore.Fresh) error { // It ends only with ctx.
		// The first packs come before a server has found out that the store hides them. The feed keeps those that wait.
		for !needed() {
			if !retry.Sleep(ctx, 50*time.Millisecond) {
				return ctx.Err()
			}
		}
		w.write(fresh.ID, fresh.Pack)
		return nil
	})
}

// removeOld removes the files that have had their time, and returns the names of the rest.
func removeOld(dir string) (left []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()).Abs() < keptFor {
			left = append(left, entry.Name())
		} else {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	return left
}

// load keeps the packs of a file, up to the first that is damaged.
func load(path string, keep func(block.PackID, []byte)) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for in := bufio.NewReader(file); ; {
		header := make([]byte, headerSize)
		if _, err := io.ReadFull(in, header); err != nil {
			return
		}
		idSize, packSize := int64(binary.LittleEndian.Uint32(header[4:])), int64(binary.LittleEndian.Uint32(header[8:]))
		if idSize+packSize > maxFile {
			return
		}
		body := make([]byte, idSize+packSize)
		if _, err := io.ReadFull(in, body); err != nil || checksum(header[4:], body) != binary.LittleEndian.Uint32(header) {
			return
		}
		keep(block.DecodePackID(codec.NewReader(string(body[:idSize]))), body[idSize:])
	}
}

func checksum(first, second []byte) uint32 {
	return crc32.Update(crc32.Checksum(first, castagnoli), castagnoli, second)
}

// writer appends to one file after another.
type writer struct {
	dir, stem string
	file      *os.File // It is nil once it has failed.
	began     time.Time
	size      int
}

// write drops a pack if the disk has no room, or fails.
func (w *writer) write(id block.PackID, pack []byte) {
	if time.Since(w.began) >= fileAge {
		w.begin()
	}
	head := id.Append(make([]byte, headerSize))
	w.size += len(head) + len(pack)
	if w.file == nil || w.size > maxFile {
		return
	}
	binary.LittleEndian.PutUint32(head[4:], uint32(len(head)-headerSize))
	binary.LittleEndian.PutUint32(head[8:], uint32(len(pack)))
	binary.LittleEndian.PutUint32(head, checksum(head[4:], pack))
	for _, part := range [][]byte{head, pack} {
		if _, err := w.file.Write(part); err != nil {
			w.close()
			return
		}
	}
}

func (w *writer) begin() {
	w.close()
	w.began, w.size = time.Now(), 0
	if os.MkdirAll(w.dir, 0o700) != nil {
		return
	}
	if free, _, known := diskring.Space(w.dir); !known || free > leastFree+maxFile {
		w.file, _ = os.CreateTemp(w.dir, w.stem)
	}
}

func (w *writer) close() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
}
