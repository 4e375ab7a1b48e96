package conn

import (
	"sync"
	"time"
)

// helloDeadline ends a dial whose server says nothing. It throws no handshake away just for being slow: the next
// would cost as much, and in a crowd it is the handshakes that make everything slow.
type helloDeadline struct {
	wait   time.Duration
	cancel func()

	mu      sync.Mutex
	timer   *time.Timer
	due     time.Time
	spare   int // So many further waits are allowed.
	excuses int // So many more are, if this process was not running on time.
	over    bool
}

func newHelloDeadline(wait time.Duration, cancel func()) *helloDeadline {
	d := &helloDeadline{wait: wait, cancel: cancel, due: time.Now().Add(wait), excuses: 4}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer = time.AfterFunc(wait, d.expire)
	return d
}

// extend is for when the server has shown that it runs.
func (d *helloDeadline) extend() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spare = 2
}

func (d *helloDeadline) expire() {
	awaitTurn()
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.over:
		return
	case d.excuses > 0 && time.Since(d.due) > starved:
		d.excuses--
	case d.spare > 0:
		d.spare--
	default:
		d.over = true
		d.cancel()
		return
	}
	d.due = time.Now().Add(d.wait)
	d.timer.Reset(d.wait)
}

// stop reports whether it came in time.
func (d *helloDeadline) stop() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer.Stop()
	inTime := !d.over
	d.over = true
	return inTime
}
