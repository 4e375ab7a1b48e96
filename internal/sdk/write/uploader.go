package write

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/shrink"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

const (
	// Chunks double in size every chunksPerStep, so that api.MaxChunks of them
	// hold 5.1 TiB although the size of the file is not known beforehand.
	lastChunk     = 128 << 20
	chunksPerStep = 2500
	// maxLeaseAge is how long a handle saves under one write lease. No chunk under a live lease is collected.
	maxLeaseAge = 10 * time.Minute
	// copiedPerSave bounds the large chunks of one save that servers are offered copies of.
	// More would slow a long stream, and push other copies out.
	copiedPerSave = 256 << 20
)

var firstChunk = 8 << 20

func init() { shrink.Allow("client.firstChunk", &firstChunk, 70_000) }

func chunkSize(index int) int { return min(firstChunk<<min(index/chunksPerStep, 8), lastChunk) }

// chunkUpload is one chunk of a handle, from the moment that its bytes are fixed until they are saved.
type chunkUpload struct {
	size int64
	// retain keeps the bytes in the spool after they are stored, until the save that is under way succeeds.
	retain bool

	done  chan struct{} // It is nil until the upload starts. When it is closed, the next three fields may be read.
	err   error
	chunk *api.Chunk
	lease *conn.Lease

	mu    sync.Mutex
	bytes spooled // It is nil once the store alone has them.
}

// local returns the bytes, which the caller must release. If it returns nil, the upload has succeeded.
func (u *chunkUpload) local() spooled {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes.hold()
	return u.bytes
}

func (u *chunkUpload) freeSpool() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes.release()
	u.bytes = nil
}

// due reports whether the upload has yet to be started, or has failed.
func (u *chunkUpload) due() bool {
	select {
	case <-u.done:
		return u.err != nil
	default:
		return u.done == nil
	}
}

// uploader sends a handle's chunks to the store in the background.
type uploader struct {
	files      *Files
	flow       *transfer.Flow
	ctx        context.Context
	cancel     context.CancelFunc
	keepRecent bool
	idle       bool // It is given chunks only by a save.
	stream     bool // A chunk that fails is not sent again.

	uploads []*chunkUpload // These are all since the last save.
	failed  atomic.Bool    // One of them may be due.
	copied  atomic.Int64   // So many of their bytes were offered to servers.

	unretained atomic.Bool // It has been given a chunk that the spool does not retain.

	fetched     *chunkUpload // This is the last one that was read back from the store.
	fetchedData []byte

	mu           conn.LongMutex // It is held while the lease is being taken.
	lease        *conn.Lease    // It is taken when the first chunk needs it.
	brief        bool           // It lasts only minutes from each renewal.
	leaseTaken   time.Time
	stopRenewing func()
}

// leastWait is the least timeout of a wait for the store.
func (up *uploader) leastWait() time.Duration {
	if up.stream {
		return transfer.StreamWait
	}
	return 0
}

// add takes on a new chunk. Unless a flush is to come, it waits for room in the budget, and so holds a writer
// to the store's pace. If it gets none, the chunk is left for the flush that then precedes the next change.
func (up *uploader) add(ctx context.Context, u *chunkUpload) {
	up.uploads = append(up.uploads, u)
	if !u.retain {
		up.unretained.Store(true)
	}
	if u.retain || up.failed.Load() {
		return
	}
	if err := up.start(ctx, u); err != nil {
		u.err = err
		up.failed.Store(true)
	}
}

func (up *uploader) start(ctx context.Context, u *chunkUpload) error {
	budget := up.files.Budget
	weight := min(u.size, budget.maxSending)
	acquire := func(ctx context.Context) error { return budget.sending.Acquire(ctx, weight) }
	if err := up.files.Store.Uploads().Wait(ctx, up.leastWait(), acquire); err != nil {
		return err
	}
	done := make(chan struct{})
	u.done = done
	go func() {
		defer close(done)
		defer budget.sending.Release(weight)
		u.err = up.send(u)
		if u.err != nil {
			up.failed.Store(true)
		}
	}()
	return nil
}

// flush starts the uploads that are due, and returns once the store has every chunk.
func (up *uploader) flush(ctx context.Context) error {
	up.failed.Store(false)
	for _, u := range up.uploads {
		switch {
		case !u.due():
			continue
		case up.stream && u.err != nil:
			return u.err
		}
		if err := up.start(ctx, u); err != nil {
			up.failed.Store(true)
			return err
		}
	}
	for _, u := range up.uploads {
		if err := up.flow.Await(ctx, up.leastWait(), u.done); err != nil {
			return err
		}
		if u.err != nil {
			return u.err
		}
	}
	return nil
}

func (up *uploader) send(u *chunkUpload) error {
	err := up.store(u)
	if errors.Is(err, api.Code_EXPIRED) && !up.stream {
		up.giveUp(u.lease)
		err = up.store(u)
	}
	if err != nil {
		return err
	}
	if up.keepRecent {
		up.files.Recent.add(u.chunk, u.bytes)
	}
	if !u.retain {
		u.freeSpool()
	}
	return nil
}

func (up *uploader) store(u *chunkUpload) (err error) {
	lease := func(ctx context.Context) (_ *api.Lease, err error) {
		u.lease, err = up.takeLease(ctx)
		if err != nil {
			return nil, err
		}
		return u.lease.ID, nil
	}
	// A short chunk always gets a copy: it is usually the end of its file, which many readers look at first.
	worthCopying := u.size < int64(firstChunk) || up.copied.Add(u.size) <= copiedPerSave
	u.bytes.hold()
	u.chunk, err = up.flow.Put(up.ctx, transfer.Upload{
		Data: io.NewSectionReader(u.bytes, 0, u.size), Release: u.bytes.release, Lease: lease, Copy: worthCopying,
	})
	return err
}

// takeLease returns the lease for a chunk. A brief one will do while the spool retains all bytes until they are saved.
// Otherwise it must outlast any outage. A brief one is then left to expire, and is not made longer, since one of its
// renewals could still commit and shorten it again.
func (up *uploader) takeLease(ctx context.Context) (_ *conn.Lease, err error) {
	up.mu.Lock()
	defer up.mu.Unlock()
	brief := !up.unretained.Load()
	if up.lease != nil && (brief || !up.brief) {
		return up.lease, nil
	}
	var lease conn.Lease
	if brief {
		lease, err = up.files.TakeLease(ctx)
	} else {
		lease, err = up.files.Conn.TakeLease(ctx, &api.TakeLease{}, api.MaxLease)
	}
	if err != nil {
		return nil, err
	}
	up.endLease()
	up.lease, up.brief, up.leaseTaken = &lease, brief, time.Now()
	up.stopRenewing = lease.Keep()
	return up.lease, nil
}

// giveUp makes the next chunk take a new lease, if the uploader is still using one that has ended.
func (up *uploader) giveUp(ended *conn.Lease) {
	up.mu.Lock()
	defer up.mu.Unlock()
	if up.lease == ended {
		up.endLease()
	}
}

// replaceEndedLeases counts as failed each stored chunk whose lease has ended and whose bytes
// are still in the spool. It reports whether there is now any chunk to send again.
func (up *uploader) replaceEndedLeases(ctx context.Context) bool {
	if up.flush(ctx) != nil {
		return false
	}
	ends := map[*conn.Lease]error{}
	for _, u := range up.uploads {
		if u.bytes == nil {
			continue
		}
		if _, asked := ends[u.lease]; !asked {
			ends[u.lease] = u.lease.Renew(ctx)
		}
		if err := ends[u.lease]; errors.Is(err, api.Code_EXPIRED) {
			up.giveUp(u.lease)
			u.err = err
			up.failed.Store(true)
		}
	}
	return up.failed.Load()
}

// endLease stops renewing a lease that the uploader took, and returns it. It needs the mutex if an upload is under way.
func (up *uploader) endLease() *conn.Lease {
	if up.stopRenewing == nil {
		return nil
	}
	lease := up.lease
	up.stopRenewing()
	up.stopRenewing = nil
	up.lease = nil
	return lease
}

// forget lets go of all uploads, which have ended or been cancelled.
func (up *uploader) forget() {
	for _, u := range up.uploads {
		if u.done != nil {
			<-u.done
		}
		u.freeSpool()
	}
	up.uploads = nil
	up.fetched = nil
	up.fetchedData = nil
	up.failed.Store(false)
	up.copied.Store(0)
	if up.stopRenewing != nil && up.ctx.Err() == nil && time.Since(up.leaseTaken) > maxLeaseAge {
		go up.endLease().Abandon()
	}
}

// read fills data from a chunk, wherever its bytes are by now.
func (up *uploader) read(ctx context.Context, u *chunkUpload, data []byte, offset int64) error {
	bytes := u.local()
	if bytes == nil {
		bytes = up.files.Recent.find(u.chunk.GetSha256())
	}
	if bytes != nil {
		defer bytes.release()
		return bytes.read(data, offset)
	}
	if up.fetched != u {
		up.fetched = nil
		err := up.flow.Wait(ctx, 0, func(ctx context.Context) (err error) {
			up.fetchedData, err = up.flow.ReadBack(ctx, u.lease.ID, u.chunk)
			return err
		})
		if err != nil {
			return err
		}
		up.fetched = u
	}
	copy(data, up.fetchedData[offset:])
	return nil
}
