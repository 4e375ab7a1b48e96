package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// chunkUpload is one chunk of a Writer, from the moment that its bytes are fixed until they are saved.
type chunkUpload struct {
	size int64
	// retain keeps the bytes in the spool after they are stored, until the save that is under way succeeds.
	retain bool

	done       chan struct{} // When it is closed, the next four fields may be read.
	ended      time.Time
	err        error
	chunk      *Chunk
	writeLease *WriteLease

	mu    sync.Mutex
	bytes spooled // It is nil once the store alone has them.
}

// readSpooled reports false if the bytes have left the spool, which means that the upload has succeeded.
func (u *chunkUpload) readSpooled(data []byte, offset int64) (bool, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bytes != nil, u.bytes.read(data, offset)
}

func (u *chunkUpload) freeSpool() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes.release()
	u.bytes = nil
}

// uploader sends a Writer's chunks to the store in the background.
type uploader struct {
	client        *Client
	ctx           context.Context
	leaseDuration time.Duration
	keepRecent    bool
	oneTry        bool // A chunk that fails is not sent again, so it leaves the spool as its upload starts.

	uploads []*chunkUpload // All since the last save.
	failed  atomic.Bool    // One of them has failed.

	fetched     *chunkUpload // The last one that was read back from the store.
	fetchedData []byte

	mu           conn.LongMutex // It is held while the lease is being taken.
	writeLease   *WriteLease    // It is taken when the first chunk needs it.
	leaseTaken   time.Time
	stopRenewing func()
}

// add starts on a new chunk. It waits for room in the budget, and so holds a writer to the store's pace.
func (up *uploader) add(u *chunkUpload) {
	up.uploads = append(up.uploads, u)
	up.start(u)
}

func (up *uploader) start(u *chunkUpload) {
	budget := up.client.budget
	weight := min(u.size, budget.half)
	u.done = make(chan struct{})
	finish := func(err error) {
		u.ended = time.Now()
		u.err = err
		if err != nil {
			up.failed.Store(true)
		}
		close(u.done)
	}
	if budget.sending.Acquire(up.ctx, weight) != nil {
		finish(conn.GaveUp(up.ctx, api.Errorf(ErrUnavailable, "", "the upload was cut short")))
		return
	}
	go func() {
		err := up.send(u)
		budget.sending.Release(weight)
		finish(err)
	}()
}

func (up *uploader) send(u *chunkUpload) error {
	// The buffer is not reused, because a hedged PUT may still be reading it after its twin has won.
	data := make([]byte, u.size)
	if _, err := u.readSpooled(data, 0); err != nil {
		return err
	}
	if up.oneTry {
		u.freeSpool()
	}
	err := up.store(u, data)
	if errors.Is(err, ErrExpired) && !up.oneTry {
		up.giveUp(u.writeLease)
		err = up.store(u, data)
	}
	if err != nil {
		return err
	}
	if up.keepRecent {
		up.client.recent.add(u.chunk, u.bytes)
	}
	if !u.retain {
		u.freeSpool()
	}
	return nil
}

func (up *uploader) store(u *chunkUpload, data []byte) (err error) {
	u.writeLease, err = up.lease()
	if err != nil {
		return err
	}
	var least time.Duration
	if up.oneTry {
		least = transfer.StreamWait
	}
	u.chunk, err = u.writeLease.store(up.ctx, data, least)
	return err
}

func (up *uploader) lease() (*WriteLease, error) {
	up.mu.Lock()
	defer up.mu.Unlock()
	if up.writeLease != nil {
		return up.writeLease, nil
	}
	writeLease, err := up.client.NewWriteLease(up.ctx, up.leaseDuration)
	if err != nil {
		return nil, err
	}
	up.writeLease = writeLease
	up.leaseTaken = time.Now()
	up.stopRenewing = writeLease.Keep()
	return writeLease, nil
}

// giveUp makes the next chunk take a new lease, if the uploader is still using one that has ended.
func (up *uploader) giveUp(ended *WriteLease) {
	up.mu.Lock()
	defer up.mu.Unlock()
	if up.writeLease == ended {
		up.endLease()
	}
}

// replaceEndedLeases counts as failed each chunk whose lease has ended and whose bytes
// are still in the spool. It reports whether there is now any chunk to send again.
func (up *uploader) replaceEndedLeases() bool {
	_ = up.wait() // Those that failed are sent again anyway.
	ends := map[*WriteLease]error{}
	for _, u := range up.uploads {
		if u.err != nil || u.bytes == nil {
			continue
		}
		if _, asked := ends[u.writeLease]; !asked {
			ends[u.writeLease] = u.writeLease.Renew(up.ctx)
		}
		if err := ends[u.writeLease]; errors.Is(err, ErrExpired) {
			up.giveUp(u.writeLease)
			u.err = err
			up.failed.Store(true)
		}
	}
	return up.failed.Load()
}

// endLease stops renewing a lease that the uploader took, and returns it. It needs the mutex if an upload is under way.
func (up *uploader) endLease() *WriteLease {
	if up.stopRenewing == nil {
		return nil
	}
	writeLease := up.writeLease
	up.stopRenewing()
	up.stopRenewing = nil
	up.writeLease = nil
	return writeLease
}

// wait returns when no upload is under way, with the first failure.
func (up *uploader) wait() (err error) {
	for _, u := range up.uploads {
		<-u.done
		if err == nil {
			err = u.err
		}
	}
	return err
}

// waitToSave is wait for a save that began at some time. A chunk that ran out of time before the save's own
// timeout was over is sent again, since the outage may have ended before the save began.
func (up *uploader) waitToSave(began time.Time) error {
	err := up.wait()
	stale := func(u *chunkUpload) bool {
		return errors.Is(u.err, ErrUnavailable) && u.ended.Sub(began) < up.client.config.Timeout
	}
	if slices.ContainsFunc(up.uploads, stale) {
		return up.retryFailed()
	}
	return err
}

// retryFailed sends again the chunks that have failed, if any have, and waits for them.
func (up *uploader) retryFailed() error {
	if !up.failed.Load() {
		return nil
	}
	_ = up.wait() // Each failure is looked at below.
	up.failed.Store(false)
	for _, u := range up.uploads {
		if u.err != nil {
			up.start(u)
		}
	}
	return up.wait()
}

// forget lets go of all uploads.
func (up *uploader) forget() {
	_ = up.wait() // They are not wanted any more.
	for _, u := range up.uploads {
		u.freeSpool()
	}
	up.uploads = nil
	up.fetched = nil
	up.fetchedData = nil
	up.failed.Store(false)
}

// read fills data from a chunk, wherever its bytes are by now.
func (up *uploader) read(u *chunkUpload, data []byte, offset int64) error {
	if local, err := u.readSpooled(data, offset); local {
		return err
	}
	<-u.done
	if up.client.recent.read(u.chunk.GetSha256(), data, offset) {
		return nil
	}
	if up.fetched != u {
		whole, err := u.writeLease.fetch(up.ctx, u.chunk)
		if err != nil {
			return err
		}
		up.fetched = u
		up.fetchedData = whole
	}
	copy(data, up.fetchedData[offset:])
	return nil
}

const (
	recentFor    = time.Minute
	recentPages  = 512 << 20 / spoolPageSize
	recentChunks = 2048
)

// recentUploads holds on to the spooled bytes of chunks that were just stored.
// The store may hide a fresh chunk, and a pipeline's next step reads it at once.
type recentUploads struct {
	mu     sync.Mutex
	chunks []*recentUpload // Oldest first.
	pages  int
}

type recentUpload struct {
	chunk  *Chunk
	bytes  spooled
	expiry *time.Timer
}

func (r *recentUploads) add(chunk *Chunk, bytes spooled) {
	bytes.hold()
	c := &recentUpload{chunk: chunk, bytes: bytes}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks = append(r.chunks, c)
	r.pages += len(bytes)
	c.expiry = time.AfterFunc(recentFor, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for slices.Contains(r.chunks, c) {
			r.dropOldest()
		}
	})
	for r.pages > recentPages || len(r.chunks) > recentChunks {
		r.dropOldest()
	}
}

func (r *recentUploads) dropOldest() {
	c := r.chunks[0]
	c.expiry.Stop()
	c.bytes.release()
	r.pages -= len(c.bytes)
	r.chunks = slices.Delete(r.chunks, 0, 1)
}

func (r *recentUploads) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.chunks) > 0 {
		r.dropOldest()
	}
}

// find returns the bytes of the chunk with this hash, of all of it or of its index, which the caller must release, or nil.
func (r *recentUploads) find(sha256 []byte) spooled {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.chunks {
		if slices.Equal(c.chunk.Sha256, sha256) || slices.Equal(c.chunk.IndexSha256, sha256) {
			c.bytes.hold()
			return c.bytes
		}
	}
	return nil
}

// read fills data from an offset in a chunk, and reports whether it could.
func (r *recentUploads) read(sha256, data []byte, offset int64) bool {
	bytes := r.find(sha256)
	defer bytes.release()
	return bytes != nil && bytes.read(data, offset) == nil
}

// readPart returns the bytes of a part, if they lie in one of these chunks.
func (r *recentUploads) readPart(part *api.Part) ([]byte, bool) {
	sha256 := part.GetSha256()
	if part.GetIndex() != nil {
		sha256 = part.GetIndex().GetSha256()
	}
	if len(sha256) == 0 {
		return nil, false
	}
	bytes := r.find(sha256)
	if bytes == nil {
		return nil, false
	}
	defer bytes.release()
	data := make([]byte, part.GetSize())
	return data, bytes.read(data, int64(part.GetObjectOffset()+part.GetBefore())) == nil
}
