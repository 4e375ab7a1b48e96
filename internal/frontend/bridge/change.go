package bridge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// maxInlined is how many bytes of small files, with their paths, a transaction carries itself. Those that follow are
// uploaded. The rest of a write is for their paths.
const maxInlined = api.MaxWrite / 2

var errEnded = api.Errorf(api.Code_INVALID, "", "the transaction has ended")

// steps are the changes that are made in the same way alone and in a transaction.
var steps = map[string]func(*call, *client.Tx){
	"move": func(c *call, tx *client.Tx) {
		c.withParent(tx, c.To).Move(c.path(), string(c.To), client.MoveOptions{Replace: c.Replace})
	},
	"symlink": func(c *call, tx *client.Tx) { tx.Symlink(string(c.To), c.path(), c.putOptions()) },
	"remove": func(c *call, tx *client.Tx) {
		tx.Remove(c.path(), client.RemoveOptions{Only: api.Kind_FILE, Seen: c.Seen, Force: c.Force, Listed: c.Listed})
	},
	"rmdir":   func(c *call, tx *client.Tx) { tx.Remove(c.path(), client.RemoveOptions{Only: api.Kind_DIRECTORY}) },
	"guard":   func(c *call, tx *client.Tx) { tx.IfUnchanged(c.path(), c.Version) },
	"anchor":  func(c *call, tx *client.Tx) { c.requireAnchor(tx) },
	"release": func(c *call, tx *client.Tx) { tx.ReleaseVersion(string(c.Name)) },
}

// change commits what build makes, or adds it to the call's transaction.
func (c *call) change(build func(*client.Tx)) (any, error) {
	if c.Tx == "" {
		tx := c.client.Begin()
		build(tx)
		return tx.Commit(c.ctx)
	}
	t, err := c.transaction()
	if err != nil {
		return nil, err
	}
	return 0, t.add(func(tx *client.Tx) {
		c.made = t.made
		build(tx)
		t.made.after(c)
	})
}

func (c *call) guard() client.Guarded {
	if c.Seen != nil {
		return client.Guarded{Seen: *c.Seen, Force: c.Force}
	}
	return client.Guarded{Force: c.Force, LookFirst: !c.Force}
}

func (c *call) removeTree() (any, error) {
	guard := c.guard()
	if c.Tx == "" {
		return c.client.RemoveAll(c.ctx, c.path(), guard)
	}
	if guard.LookFirst {
		info, err := c.client.Review(c.ctx, c.path())
		if err != nil {
			return nil, err
		}
		guard = client.Guarded{Seen: cmp.Or(c.Version, info.Version)} // The caller may have found the path in an earlier version.
	}
	remove := &api.Remove{Path: c.path(), Recursive: true, Seen: guard.Seen, Force: guard.Force}
	if c.Listed != 0 {
		remove.Look = &api.Look{Version: c.Listed}
	}
	return c.change(func(tx *client.Tx) { tx.Add(&api.Op{Op: &api.Op_Remove{Remove: remove}}) })
}

func (c *call) nameVersion() (any, error) {
	if c.Tx == "" {
		return c.client.NameDirectory(c.ctx, string(c.Name), c.path(), c.Version)
	}
	return c.change(func(tx *client.Tx) { tx.NameDirectory(string(c.Name), c.path(), c.Version) })
}

func (c *call) restore() (any, error) { return c.client.Restore(c.ctx, c.view(), c.path(), c.guard()) }

// maxOmissions bounds the sentences in the answer to an undelete.
const maxOmissions = 10

func (c *call) undelete() (_ any, err error) {
	var restored client.Restored
	if c.Name != "" {
		restored, err = c.client.RestoreItem(c.ctx, string(c.Name), string(c.To))
	} else {
		restored, err = c.client.RestorePath(c.ctx, c.path(), client.RestoreOptions{To: string(c.To)})
	}
	omissions := restored.Omissions()
	omitted := strings.Join(omissions[:min(len(omissions), maxOmissions)], "; ")
	return []any{restored.Version, len(restored.Left) + restored.Older.Items + restored.Others, len(restored.Shut), omitted}, err
}

// transaction gathers changes from any number of channels.
type transaction struct {
	ctx     context.Context // It ends with the transaction.
	outcome error           // It may be read once ctx has ended.

	mu      sync.Mutex
	tx      *client.Tx // It is nil once no more may be added.
	inlined int
	made    madeDirectories
}

// begin answers with the id of a new transaction. The next frame commits that.
func (c *call) begin() (any, error) {
	ctx, end := context.WithCancel(context.WithoutCancel(c.ctx))
	defer end()
	t := &transaction{ctx: ctx, outcome: errEnded, tx: c.client.Begin(), made: madeDirectories{}}
	id := rand.Text() // One that a forked process has inherited then matches none in its own bridge.
	c.transactions.Store(id, t)
	defer c.transactions.Delete(id)
	if err := c.reply(id, nil); err != nil {
		return nil, err
	}
	if _, err := c.next(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	tx := t.tx
	t.tx = nil
	t.mu.Unlock()
	if tx.Len() == 0 {
		return c.version()
	}
	version, err := tx.Commit(c.ctx)
	t.outcome = err
	return version, err
}

// transaction returns the call's, ready for it to make missing parents.
func (c *call) transaction() (*transaction, error) {
	found, _ := c.transactions.Load(c.Tx)
	t, ok := found.(*transaction)
	if !ok {
		return nil, errEnded
	}
	switch c.Op {
	case "move", "copy":
		return t, t.keepPrivate(c.ctx, string(c.To))
	case "put", "symlink", "mkdir":
		return t, t.keepPrivate(c.ctx, c.path())
	}
	return t, nil
}

func (t *transaction) keepPrivate(ctx context.Context, path string) error {
	var failure error
	ended := t.add(func(tx *client.Tx) { failure = tx.KeepPrivate(ctx, path) })
	return cmp.Or(ended, failure)
}

func (t *transaction) add(build func(*client.Tx)) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tx == nil {
		return errEnded
	}
	build(t.tx)
	return nil
}

// reserve reports whether a body of this size may travel in the transaction, and if so counts it.
func (t *transaction) reserve(path string, size int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if size > api.MaxInline || t.inlined+len(path)+size > maxInlined {
		return false
	}
	t.inlined += len(path) + size
	return true
}

// put adds a file. It returns once a large one is uploaded, whose chunks are then held until the transaction ends.
func (t *transaction) put(c *client.Client, path string, content io.Reader, o client.PutOptions) error {
	head, err := io.ReadAll(io.LimitReader(content, api.MaxInline+1))
	if err != nil {
		return err
	}
	options := func() client.PutOptions {
		o.Parents = t.made.needsParent(path)
		return o
	}
	if t.reserve(path, len(head)) {
		return t.add(func(tx *client.Tx) { tx.Put(path, head, options()) })
	}
	added := make(chan error, 2)
	hold := func(lease *client.WriteLease, chunks []*client.Chunk) error {
		if err := t.add(func(tx *client.Tx) { tx.PutChunks(path, lease, chunks, options()) }); err != nil {
			return err
		}
		added <- nil
		<-t.ctx.Done()
		return t.outcome
	}
	go func() { added <- c.Stage(t.ctx, io.MultiReader(bytes.NewReader(head), content), nil, hold) }()
	return <-added
}
