package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/server/metrics"
)

// callBytes is about what a request holds beside its own bytes and those of a large answer.
const callBytes = 1 << 10

// stackBytes is about what a request holds beyond callBytes if it has a goroutine of its own.
const stackBytes = 6 << 10

// smallRequest is the size up to which a request has too few elements to be worth counting.
const smallRequest = 256

// call is one request, and then its response.
type call struct {
	session  *session
	slots    int64
	charged  int64 // These bytes count against the token until the answer is sent.
	sent     access.Sent
	began    metrics.Start
	response api.Response
	size     int // It is that of the encoded response, once a read is finished.

	held   bool
	asked  bool           // The holders of the files that it reads have been asked about them.
	search *leases.Search // This has those whom its lookup has met so far.
}

func (c *call) finish() {
	if c.began.Sampled() {
		c.observe()
	}
	if c.response.GetOutcome() == nil {
		c.size = proto.Size(&c.response)
		c.chargeAnswer()
	}
	c.session.pass.Note(cmp.Or(c.response.GetError(), c.response.GetOutcome().GetError()))
	c.session.queue(c)
}

// chargeAnswer replaces a large answer by a refusal if the token has no room for it, as when its client does not read.
func (c *call) chargeAnswer() {
	if c.size <= callBytes {
		return
	}
	if refusal := c.charge(int64(c.size)); refusal != nil {
		c.response.Response = &api.Response_Error{Error: refusal}
	}
}

// charge counts more bytes against the token until the answer is sent, if it has room for them.
func (c *call) charge(size int64) *api.Error {
	if refusal := c.session.memory.Take(size); refusal != nil {
		return refusal
	}
	c.charged += size
	return nil
}

// spawn goes on with a request that may have to wait, unless the token has no room for that.
func (c *call) spawn(rest func()) {
	if refusal := c.charge(stackBytes); refusal != nil {
		c.fail(refusal)
		return
	}
	go rest()
}

// chargeAttrs charges for the map of an entry's attributes, which can take ten times their encoded size.
// It is called as an answer is built, because a token's answers are built side by side.
func (c *call) chargeAttrs(e *api.Entry) *api.Error {
	size := attrsBytes(e)
	if size == 0 {
		return nil
	}
	return c.charge(int64(size))
}

// hold marks a request that is meant to be answered late, so that no frame waits for it.
func (c *call) hold() {
	c.held = true
	c.session.open.Add(-1)
}

func (c *call) fail(err error) {
	c.response.Response = &api.Response_Error{Error: api.AsError(err)}
	c.finish()
}

// begin charges the token for a request, and only then decodes it and starts on it.
// An error ends the session: the request is malformed, or even refusals have piled up.
func (c *call) begin(encoded []byte) error {
	se, size := c.session, len(encoded)
	c.charged = callBytes + int64(size)
	if size > smallRequest {
		left, err := requestShape.spend(api.MaxElements, encoded)
		if err != nil {
			return status.Error(codes.ResourceExhausted, err.Error())
		}
		c.charged += elementBytes * int64(api.MaxElements-left)
	}
	if refusal := se.memory.Take(c.charged); refusal != nil {
		c.charged = callBytes
		if err := se.memory.Force(c.charged); err != nil {
			return err
		}
		c.enter(requestID(encoded), api.Slots(size))
		se.work++
		c.fail(refusal)
		return nil
	}
	req := new(api.Request)
	if err := api.Decode(encoded, req); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	c.enter(req.GetId(), api.SlotsFor(req, size))
	se.weigh(req)
	c.dispatch(req, size)
	return nil
}

func (c *call) enter(id uint64, slots int) {
	c.response.Id, c.slots = id, int64(slots)
	c.session.slots.Add(c.slots)
}

func (c *call) dispatch(req *api.Request, size int) {
	if c.session.tree.marker.Stopped() {
		c.fail(stopmarker.ErrStopped)
		return
	}
	if denial := c.session.pass.Request(c.session.ctx, req); denial != nil {
		c.fail(denial)
		return
	}
	switch r := req.GetRequest().(type) {
	case *api.Request_Write:
		c.write(r.Write, size)
	case *api.Request_Stat:
		c.stat(r.Stat)
	case *api.Request_Read:
		c.read(r.Read)
	case *api.Request_Poll:
		c.hold()
		c.poll(r.Poll)
	case *api.Request_AwaitLock:
		c.hold()
		c.answerLock(func(ctx context.Context) (*api.LockState, error) { return c.session.awaitLock(ctx, r.AwaitLock) })
	case *api.Request_TestLock:
		c.answerLock(func(ctx context.Context) (*api.LockState, error) { return c.session.testLock(ctx, r.TestLock) })
	default:
		c.fail(api.Errorf(api.Code_INVALID, "", "the request is empty, or from a newer client"))
	}
}
