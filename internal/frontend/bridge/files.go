package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// putMany has so many bytes under way, and counts each file as at least manyLeast.
const (
	manyBytes = 64 << 20
	manyLeast = manyBytes / api.MaxInFlight
)

// read sends a file's version, and then a range of it. Its ends count as those of a slice do in Python.
func (c *call) read() (any, error) {
	f, err := c.view().Open(c.ctx, c.path())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := c.send(answer{Result: f.Info().Version, More: true}, nil); err != nil {
		return nil, err
	}
	within := func(offset int64) int64 {
		if offset < 0 {
			return max(0, f.Size()+offset)
		}
		return min(offset, f.Size())
	}
	start, end := within(c.Offset), f.Size()
	if c.End != nil {
		end = within(*c.End)
	}
	if end <= start {
		return 0, nil
	}
	f.Narrow(start, end-start)
	return f.WriteTo(c.channel)
}

// open answers with a file's size and version, and then serves reads of it.
func (c *call) open() (any, error) {
	f, err := c.view().Open(c.ctx, c.path())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return c.serveFile(f, []any{f.Size(), f.Info().Version}, func(r *request) (any, error) {
		return nil, api.Errorf(api.Code_INVALID, c.path(), "a file that is open for reading has no call %q", r.Op)
	})
}

// edit is open for a file that is changed in place. With Parents it makes the file if there is none.
func (c *call) edit() (any, error) {
	if c.Parents {
		if err := mirror.MakeParent(c.ctx, c.client, c.path()); err != nil {
			return nil, err
		}
	}
	w, err := c.client.OpenWriter(c.ctx, c.path(), client.WriterOptions{Create: c.Parents, Together: true})
	if err != nil {
		return nil, err
	}
	defer w.Close()
	var dir *api.Ref
	if w.IsNew() {
		dir, err = c.nearestDirectory()
		if err != nil {
			return nil, err
		}
	}
	var reads io.ReaderAt = w
	if w.Unfinished() {
		reads = refusedReads{client.UnfinishedError(c.path())}
	}
	return c.serveFile(reads, w.Size(), func(r *request) (_ any, err error) {
		switch r.Op {
		case "write":
			_, err = w.WriteAt(r.body, r.Offset)
		case "append":
			_, err = w.Append(r.body)
		case "truncate":
			err = w.Truncate(r.Offset)
		case "save":
			if w.IsNew() {
				err = c.saveNew(w, dir)
			} else {
				_, err = w.Sync()
			}
		default:
			err = api.Errorf(api.Code_INVALID, c.path(), "a file has no call %q", r.Op)
		}
		return w.Size(), err
	})
}

// refusedReads fails every read.
type refusedReads struct{ err error }

func (r refusedReads) ReadAt([]byte, int64) (int, error) { return 0, r.err }

// serveFile answers the calls on an open file until it is closed. It passes on those that are not reads.
func (c *call) serveFile(file io.ReaderAt, opened any, other func(*request) (any, error)) (any, error) {
	var buffer []byte
	for sent := c.reply(opened, nil); sent == nil; {
		r, err := c.next()
		if err != nil || r.Op == "close" {
			return nil, err
		}
		if r.Op != "read" || r.End == nil {
			sent = c.reply(other(r))
			continue
		}
		wanted := int(max(0, min(*r.End-r.Offset, maxBody)))
		buffer = slices.Grow(buffer, wanted)
		n, err := file.ReadAt(buffer[:wanted], r.Offset)
		if err == io.EOF { //nolint:errorlint // A failure that wraps an EOF is not the end of the file.
			err = nil
		}
		sent = c.reply(buffer[:n], err)
	}
	return nil, io.ErrClosedPipe
}

func (c *call) putOptions() client.PutOptions {
	return client.PutOptions{Replace: c.Replace, IfUnchanged: c.Seen, Parents: true, Metadata: c.newFile}
}

// put makes a file of the bodies of its frames, or of a local file.
func (c *call) put() (any, error) {
	if c.Follows {
		return c.putFollowing(&bodies{c.channel, c.body})
	}
	if c.Local == "" {
		return c.putFrom(&bodies{c.channel, c.body}, c.putOptions())
	}
	source, options, err := c.openLocal(c.Local)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return c.putFrom(source, options)
}

// openLocal also returns the options for a copy, which has the source's mode, and the time of its commit.
func (c *call) openLocal(local name) (*mirror.Source, client.PutOptions, error) {
	options := c.putOptions()
	source, err := mirror.OpenSource(string(local))
	if err != nil {
		return nil, options, err
	}
	c.progress.NoteACLBehind(string(local))
	options.Defaults = metadataOf(source, string(local)).Defaults
	return source, options, nil
}

func (c *call) putFrom(content io.Reader, options client.PutOptions) (uint64, error) {
	if c.Tx == "" {
		return c.putAnchored(c.request, content, options)
	}
	t, err := c.transaction()
	if err != nil {
		return 0, err
	}
	return 0, t.put(c.client, c.path(), content, options)
}

// smallFile returns the bytes and the options for a frame of putMany, which has a body or names a local file.
func (c *call) smallFile(r *request) ([]byte, client.PutOptions, error) {
	if r.Local == "" {
		return r.body, c.putOptions(), nil
	}
	source, options, err := c.openLocal(r.Local)
	if err != nil {
		return nil, options, err
	}
	defer source.Close()
	data, err := io.ReadAll(io.LimitReader(source, maxBody+1))
	if len(data) > maxBody {
		return nil, options, fmt.Errorf("%s grew while it was being copied", r.Local)
	}
	return data, options, err
}

// putMany makes a file of each frame between its first and its last, many at a time. It stops at the first failure,
// but waits for the writes that are under way. One of those that ends in doubt says more than any refusal.
func (c *call) putMany() (any, error) {
	var (
		room    = semaphore.NewWeighted(manyBytes)
		writes  sync.WaitGroup
		used    usedDirectories
		mu      sync.Mutex
		newest  uint64
		failure error
	)
	record := func(version uint64, err error) (ok bool) {
		mu.Lock()
		defer mu.Unlock()
		newest = max(newest, version)
		if failure == nil || errors.Is(err, client.ErrUnknown) {
			failure = err
		}
		return failure == nil
	}
	for {
		r, err := c.next()
		if !record(0, err) || !r.More {
			break
		}
		data, options, err := c.smallFile(r)
		if !record(0, err) {
			break
		}
		weight := int64(max(len(data), manyLeast))
		if !record(0, room.Acquire(c.ctx, weight)) {
			break
		}
		used.anchor(r)
		writes.Go(func() {
			defer room.Release(weight)
			version, err := c.putAnchored(r, bytes.NewReader(data), options)
			if record(version, err) {
				used.note(string(r.Path), version)
			}
		})
	}
	writes.Wait()
	return newest, failure
}

// uploadAnchored is upload for one regular file.
func (c *call) uploadAnchored() (any, error) {
	source, err := mirror.OpenSource(string(c.Local))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	c.progress.NoteACLBehind(string(c.Local))
	return c.putAnchored(c.request, source, client.PutOptions{Replace: c.Replace, Metadata: metadataOf(source, string(c.Local))})
}

func (c *call) upload() (any, error) {
	if c.Anchor != "" {
		return c.uploadAnchored()
	}
	putter := mirror.Putter{Client: c.client, Replace: c.Replace, Progress: &c.progress}
	if _, err := os.Stat(string(c.Local)); err != nil {
		return nil, err
	}
	if err := mirror.MakeParent(c.ctx, c.client, c.path()); err != nil {
		return nil, err
	}
	err := putter.Tree(c.ctx, string(c.Local), c.path())
	return putter.Progress.Version.Load(), err
}

func (c *call) download() (any, error) {
	getter := mirror.Getter{View: c.view(), Merge: c.Replace, Unfinished: c.Unfinished, Progress: &c.progress}
	err := getter.Tree(c.ctx, c.path(), string(c.Local))
	return getter.Progress.Version.Load(), err
}

// aclWarning counts the ACLs that the call has dropped, and names the first few. It is empty if there are none.
func (c *call) aclWarning() string {
	const maxNamed = 10
	first, count := c.progress.DroppedACLs.Get()
	if count == 0 {
		return ""
	}
	const text = "ACLs dropped: %d, such as those of %q; nobody gains a right, but those whom they name may lose theirs"
	return fmt.Sprintf(text, count, first[:min(len(first), maxNamed)])
}
