package access

import (
	"context"
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// leastAnswer is about what gRPC keeps for a call until its answer has been sent, however short that is.
const leastAnswer = 4 << 10

// Buffers is the pool for a server's messages. Up to 1 MiB, no buffer is more than twice as large as was asked for.
// gRPC's own pool would give 4 KiB for a frame of just over one, and 1 MiB for a page of a listing.
var Buffers, _ = mem.NewBinaryTieredBufferPool(10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20) // Only a size beyond an int is an error.

// poolFor keeps an answer beyond the sizes of Buffers out of it. It could be given any larger buffer there, and be charged for that.
func poolFor(size int) mem.BufferPool {
	if size > 1<<20 {
		return mem.NopBufferPool{}
	}
	return Buffers
}

// Outgoing is an answer that is already encoded, and that the server's codec must pass on as it is.
//
// gRPC queues an answer without waiting for the client, and keeps it after its call has ended. It tells
// nobody when it is done with one, except by freeing the buffer. So the charge goes with the buffer.
type Outgoing struct{ Encoded mem.Buffer }

// outgoing returns what to give gRPC in place of an answer, and charges the owner of the connection for it.
func outgoing(ctx context.Context, answer any) (any, error) {
	c := connectionAt(localAddress(ctx))
	if c == nil || grpc.ServerTransportStreamFromContext(ctx) == nil { // A framed stream waits until its answer is written.
		return answer, nil
	}
	message := answer.(proto.Message)
	size := max(proto.Size(message), leastAnswer)
	pool := poolFor(size)
	data := pool.Get(size)
	loan := lend(c.outgoing, pool, data)
	if refusal := c.outgoing.Force(loan.bytes); refusal != nil {
		loan.Put(data)
		return nil, refusal
	}
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*data)[:0], message)
	if err != nil {
		loan.Put(data)
		return nil, err
	}
	*data = encoded
	return Outgoing{mem.NewBuffer(data, loan)}, nil
}

// loan is the pool of one buffer, and ends the charge for it when it is given back.
type loan struct {
	mem.BufferPool
	holding *Holding
	bytes   int64
	lost    runtime.Cleanup // gRPC drops an answer without freeing it, if its call is reset while the answer is being queued.
}

func lend(holding *Holding, pool mem.BufferPool, data *[]byte) *loan {
	l := &loan{BufferPool: pool, holding: holding, bytes: int64(cap(*data))}
	l.lost = runtime.AddCleanup(l, holding.Release, l.bytes)
	return l
}

// Put implements mem.BufferPool.
func (l *loan) Put(data *[]byte) {
	l.lost.Stop()
	l.holding.Release(l.bytes)
	l.BufferPool.Put(data)
}
