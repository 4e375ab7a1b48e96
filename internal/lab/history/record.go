package history

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// Recorder is what all the histories of one tree share.
type Recorder struct {
	start  time.Time
	newest atomic.Uint64

	Operations   atomic.Uint64 // that were answered, with success or a refusal
	Acknowledged atomic.Uint64 // writes that were applied
	Unknown      atomic.Uint64 // writes of unknown outcome
}

// NewRecorder starts the clock.
func NewRecorder() *Recorder { return &Recorder{start: time.Now()} }

func (r *Recorder) told(version uint64) {
	for old := r.newest.Load(); old < version && !r.newest.CompareAndSwap(old, version); {
		old = r.newest.Load()
	}
}

// History is all that happens at and beneath one directory, from before it is made.
type History struct {
	Root     string
	recorder *Recorder

	mu      sync.Mutex
	records []*Record
	clients int
}

// Begin starts the history of a directory that does not exist yet.
func (r *Recorder) Begin(root string) *History { return &History{Root: root, recorder: r} }

// Client records what one goroutine does. Its methods return the Record, which must not be changed.
type Client struct {
	SDK     *client.Client
	history *History
	id      int
	seen    uint64
}

// Client returns a new identity on c's connection.
func (h *History) Client(c *client.Client) *Client {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.clients++
	return &Client{SDK: c.Fork(), history: h, id: h.clients - 1}
}

// record makes the call that fills in r.
func (c *Client) record(r *Record, call func() error) *Record {
	h, recorder := c.history, c.history.recorder
	r.Client, r.Floor, r.Call = c.id, recorder.newest.Load(), time.Since(recorder.start)
	if r.At.Lagging {
		r.Floor = c.seen
	}
	if err := api.AsError(call()); err != nil {
		r.Code, r.Detail = err.GetCode(), err.GetDetail()
	}
	r.Return, c.seen = time.Since(recorder.start), max(c.seen, r.Version)
	recorder.told(r.Version)
	switch {
	case r.unknown():
		recorder.Unknown.Add(1)
	case r.decided() && r.Code == api.Code_OK:
		recorder.Acknowledged.Add(1)
	}
	if !r.Code.Transient() {
		recorder.Operations.Add(1)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.records = append(h.records, r)
	return r
}

// Write commits a transaction. Its files must have a tag as their mtime and
// Body as their bytes, and its leases must outlast the run.
func (c *Client) Write(ctx context.Context, ops ...*api.Op) *Record {
	r := &Record{Verb: Write, Ops: ops}
	return c.record(r, func() (err error) {
		r.Version, err = c.SDK.Apply(ctx, ops...)
		return err
	})
}

func (c *Client) view(at At) client.View {
	switch {
	case at.Number != 0:
		return c.SDK.At(at.Number)
	case at.Name != "":
		return c.SDK.AtName(at.Name)
	case at.Lagging:
		return c.SDK.Lagging()
	}
	return c.SDK.View
}

// Stat looks up a path.
func (c *Client) Stat(ctx context.Context, at At, path string) *Record {
	r := &Record{Verb: Stat, At: at, Path: path}
	return c.record(r, func() error {
		info, err := c.view(at).Stat(ctx, path)
		if r.Version = info.Version; err == nil {
			r.Entries = []Entry{entryOf(info.Entry)}
		}
		return err
	})
}

// Read reads a whole file.
func (c *Client) Read(ctx context.Context, at At, path string) *Record {
	r := &Record{Verb: Read, At: at, Path: path}
	return c.record(r, func() error {
		data, info, err := c.view(at).ReadFile(ctx, path)
		if r.Version = info.Version; err != nil {
			return err
		}
		r.Entries = []Entry{entryOf(info.Entry)}
		if IsPatched(info.GetMtimeNs()) {
			r.Entries[0].Sum = crc32.ChecksumIEEE(data)
		} else if !bytes.Equal(data, Body(info.GetMtimeNs(), int(info.GetSize()))) {
			r.Flaw = "these are not the bytes that were written"
		}
		return nil
	})
}

// List lists a directory. A recursive listing must start at the beginning.
func (c *Client) List(ctx context.Context, at At, path string, o client.ListOptions) *Record {
	r := &Record{Verb: List, At: at, Path: path, Recursive: o.Recursive, After: o.After, Limit: o.Limit}
	return c.record(r, func() error {
		for page, err := range c.view(at).Pages(ctx, path, o) {
			if err != nil {
				return err
			}
			if r.Version != 0 && page.GetVersion() != r.Version {
				r.Flaw = fmt.Sprintf("it has pages of versions %d and %d", r.Version, page.GetVersion())
			}
			r.Version = page.GetVersion()
			for _, e := range page.GetEntries() {
				r.Entries = append(r.Entries, entryOf(e))
			}
		}
		return nil
	})
}

// Watch follows the whole directory, from after a version until ctx ends or the
// feed does. The watches of one history must not overlap.
func (c *Client) Watch(ctx context.Context, after uint64) *Record {
	r := &Record{Verb: Watch, At: At{Number: after}, Path: c.history.Root, Version: after}
	return c.record(r, func() error {
		for page, err := range c.SDK.WatchPages(ctx, r.Path, after) {
			if err != nil {
				return err
			}
			for _, e := range page.GetEvents() {
				if e.GetVersion() <= r.Version || e.GetVersion() > page.GetThrough() {
					r.Flaw = fmt.Sprintf("an event of version %d came after version %d", e.GetVersion(), r.Version)
				}
				r.Events = append(r.Events, Event{e.GetVersion(), e.GetType(), e.GetPath(), e.GetFrom()})
			}
			r.Version = page.GetThrough()
		}
		return nil
	})
}

// Trash lists what was removed from the directory. An item must be listed before it is restored.
func (c *Client) Trash(ctx context.Context) *Record {
	r := &Record{Verb: ListTrash, Path: c.history.Root}
	return c.record(r, func() error {
		for item, err := range c.SDK.Trash(ctx) {
			if err != nil {
				return err
			}
			if api.Within(item.GetPath(), r.Path) {
				r.Trash = append(r.Trash, Trashed{item.GetId(), item.GetPath(), item.GetVersion(), entryOf(item.GetEntry())})
			}
		}
		return nil
	})
}
