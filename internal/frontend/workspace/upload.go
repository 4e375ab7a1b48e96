//go:build linux

package workspace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const (
	chunkSize = 8 << 20
	// uploadBytes bounds the memory of the chunks that are on their way, each of which counts as at least leastBytes.
	uploadBytes = 192 << 20
	leastBytes  = 1 << 20
	followEvery = 200 * time.Millisecond
)

// uploader stores the chunks of large files, each content once. Those that it stores while the command runs are only
// a guess at what the files will hold: at the end every chunk is read again, and is known by its hash.
type uploader struct {
	client *client.Client
	ctx    context.Context // It ends at close.
	cancel context.CancelFunc
	memory *semaphore.Weighted
	stored sync.Map // By the hash of a chunk's data, this has a function that waits for its upload.

	mu          sync.Mutex
	lease       *client.WriteLease
	stopKeeping func()
}

func newUploader(c *client.Client) *uploader {
	u := &uploader{client: c, memory: semaphore.NewWeighted(uploadBytes)}
	u.ctx, u.cancel = context.WithCancel(c.Internal().Conn.Context())
	return u
}

// close lets the collector have the chunks that no file uses.
func (u *uploader) close() {
	u.cancel()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lease == nil {
		return
	}
	u.stopKeeping()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), time.Second)
	defer cancel()
	_ = u.lease.Drop(ctx) // Otherwise it expires.
	u.lease = nil
}

func (u *uploader) writeLease() (*client.WriteLease, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lease == nil {
		lease, err := u.client.NewWriteLease(u.ctx, conn.LeaseDuration)
		if err != nil {
			return nil, err
		}
		u.lease, u.stopKeeping = lease, lease.Keep()
	}
	return u.lease, nil
}

func (u *uploader) put(data []byte) (*api.ChunkRange, error) {
	lease, err := u.writeLease()
	if err != nil {
		return nil, err
	}
	chunk, err := lease.UploadChunk(u.ctx, data)
	return lease.Range(chunk), err
}

// edit returns the edit that writes a range of a local file.
func (u *uploader) edit(path string, offset, size int64) (*api.Edit, error) {
	if err := u.memory.Acquire(u.ctx, max(size, leastBytes)); err != nil {
		return nil, err
	}
	defer u.memory.Release(max(size, leastBytes))
	file, err := openInLayer(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK) // It may be a FIFO by now.
	if err != nil {
		return nil, err
	}
	var data []byte
	if !isHole(file, offset, size) {
		data = make([]byte, size)
		_, err = file.ReadAt(data, offset)
	}
	_ = file.Close()
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimLeft(data, "\x00")) == 0 {
		return &api.Edit{Offset: uint64(offset), Content: &api.Edit_Hole{Hole: uint64(size)}}, nil
	}
	hash := sha256.Sum256(data)
	upload, _ := u.stored.LoadOrStore(hash, sync.OnceValues(func() (*api.ChunkRange, error) { return u.put(data) }))
	chunk, err := upload.(func() (*api.ChunkRange, error))()
	if err != nil {
		u.stored.Delete(hash)
		return nil, err
	}
	return &api.Edit{Offset: uint64(offset), Content: &api.Edit_Chunk{Chunk: chunk}}, nil
}

func isHole(file *os.File, offset, size int64) bool {
	next, err := file.Seek(offset, unix.SEEK_DATA)
	return err == nil && next >= offset+size || errors.Is(err, unix.ENXIO)
}

// follow uploads each chunk of a growing file once the file has passed its end, until ctx ends.
// It spends at most a twentieth of its time in looking for them. What fails is left to uploadAll.
func (u *uploader) follow(ctx context.Context, w *work) {
	turns := semaphore.NewWeighted(uploadBytes / chunkSize)
	sent := map[uint64]int64{} // By inode, the file has been uploaded up to here.
	for pause := followEvery; retry.Sleep(ctx, pause); {
		began := time.Now()
		files := growingFiles(ctx, w)
		pause = max(followEvery, 20*time.Since(began))
		before := sent
		sent = map[uint64]int64{}
		for path, s := range files {
			offset := min(before[s.Ino], s.Size/chunkSize*chunkSize)
			for ; offset+chunkSize <= min(s.Size, s.Blocks*512); offset += chunkSize {
				if turns.Acquire(ctx, 1) != nil {
					return
				}
				go func(offset int64) {
					defer turns.Release(1)
					_, _ = u.edit(path, offset, chunkSize)
				}(offset)
			}
			sent[s.Ino] = offset
		}
	}
}

// growingFiles returns the files that take up a chunk or more. A metacopy takes no room.
func growingFiles(ctx context.Context, w *work) map[string]*syscall.Stat_t {
	files := map[string]*syscall.Stat_t{}
	_ = fs.WalkDir(layerFS{}, w.upper(), func(path string, entry fs.DirEntry, err error) error {
		var s syscall.Stat_t
		if err == nil && entry.Type().IsRegular() && syscall.Lstat(path, &s) == nil && s.Blocks*512 >= chunkSize {
			files[path] = &s
		}
		return ctx.Err()
	})
	return files
}

// uploadAll gives each new, large file its edits. If ctx ends, so does the uploader.
func (u *uploader) uploadAll(ctx context.Context, w *work, top *node) error {
	defer context.AfterFunc(ctx, u.cancel)()
	group, failed := errgroup.WithContext(u.ctx)
	group.SetLimit(uploadBytes / leastBytes)
	for n := range top.all {
		if !n.isNew() || !n.isLarge() {
			continue
		}
		n.edits = make([]*api.Edit, (n.size+chunkSize-1)/chunkSize)
		for i := range n.edits {
			offset := int64(i) * chunkSize
			group.Go(func() (err error) {
				if failed.Err() != nil {
					return failed.Err()
				}
				n.edits[i], err = u.edit(w.upper()+n.path, offset, min(chunkSize, n.size-offset))
				return err
			})
		}
	}
	return group.Wait()
}
