package committest

import (
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Write returns a new client's first write, of operations in the notation of optest.
func Write(format string, args ...any) *api.Write { return WriteOf(optest.Ops(format, args...)...) }

// WriteOf is Write, for operations that have no notation.
func WriteOf(ops ...*api.Op) *api.Write {
	return &api.Write{Client: []byte(rand.Text()[:api.ClientSize]), Sequence: 1, Awaited: 1, Since: 1, Ops: ops}
}

// Call is one attempt at a write.
type Call struct {
	done    chan struct{}
	outcome *api.Outcome
}

// Send makes an attempt, and does not wait for it.
func (n *Node) Send(w *api.Write) *Call { return n.SendRequest(&commit.Request{Write: w}) }

// SendRequest is Send, for what only a server may ask.
func (n *Node) SendRequest(sent *commit.Request) *Call {
	encoded, _ := proto.Marshal(sent)
	req := new(commit.Request)
	if err := api.Decode(encoded, req); err != nil {
		n.t.Error(err)
	}
	c := &Call{done: make(chan struct{})}
	done := func(outcome *api.Outcome) {
		c.outcome = outcome.Unpacked()
		close(c.done) // which panics if it is answered twice
	}
	if err := commit.Check(req.GetWrite()); err != nil && !req.ForLeases() {
		done(&api.Outcome{Error: err})
	} else {
		n.Committer.Submit(req, done)
	}
	return c
}

// Answered reports whether Outcome would return at once.
func (c *Call) Answered() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Outcome waits for the answer, and panics if an hour does not bring it.
func (c *Call) Outcome() *api.Outcome {
	select {
	case <-c.done:
		return c.outcome
	case <-time.After(time.Hour):
		panic("committest: a write was never answered")
	}
}

// Code waits for the answer, and returns its code.
func (c *Call) Code() api.Code { return c.Outcome().GetError().GetCode() }

// Do commits operations that must succeed, and returns their version.
func (n *Node) Do(format string, args ...any) uint64 {
	n.t.Helper()
	return n.DoOps(optest.Ops(format, args...)...)
}

// DoOps is Do, for operations that have no notation.
func (n *Node) DoOps(ops ...*api.Op) uint64 {
	n.t.Helper()
	w := WriteOf(ops...)
	w.Since = n.Latest().Number
	outcome := n.Send(w).Outcome()
	if err := outcome.GetError(); err != nil {
		n.t.Fatal(err)
	}
	return outcome.GetVersion()
}

// Latest returns the state that a linearizable read sees, however long the node takes to catch up.
func (n *Node) Latest() *commitlog.State {
	n.t.Helper()
	for start := time.Now(); ; {
		s, err := n.Replica.Latest(n.t.Context())
		if err == nil {
			return s
		}
		if time.Since(start) > time.Hour {
			n.t.Fatal(err)
		}
	}
}

// Reader reads through the node's block store.
func (n *Node) Reader() namespace.Reader {
	return namespace.NewReader(n.Log.BlockStore.Source(n.t.Context()))
}

// Paths returns every path of the newest version but the root's, in order.
func (n *Node) Paths() []string {
	n.t.Helper()
	return n.PathsOf(&n.Latest().Version)
}

// PathsOf is Paths, for any version.
func (n *Node) PathsOf(v *commitlog.Version) (paths []string) {
	n.t.Helper()
	for e, err := range n.Reader().List(v.Root, namespace.Listing{Recursive: true}) {
		if err != nil {
			n.t.Fatal(err)
		}
		paths = append(paths, "/"+e.Name)
	}
	return paths
}

// Burst has so many writers create files of 48 KiB at once, one after another, and waits for them. The files do not compress.
func (n *Node) Burst(prefix string, writers, filesEach int) {
	var all sync.WaitGroup
	for w := range writers {
		all.Go(func() {
			for i := range filesEach {
				data := make([]byte, 48<<10)
				_, _ = rand.Read(data)
				put := &api.Put{Path: fmt.Sprint(prefix, w, "-", i), Content: &api.Put_Data{Data: data}}
				if code := n.Send(WriteOf(&api.Op{Op: &api.Op_Put{Put: put}})).Code(); code != api.Code_OK {
					n.t.Errorf("%s: %v", put.GetPath(), code)
				}
			}
		})
	}
	all.Wait()
}
