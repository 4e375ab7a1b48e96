package register

import (
	"context"
	"time"
)

// ticker says when a node handles its ticks. Waking a process costs far more than a tick does. So a leader wakes only
// to send a heartbeat, and a follower only to get one, or when one is late. See journal/idle-servers.md.
type ticker struct {
	timer   *time.Timer
	last    time.Time // This is when the last tick that was handled was due.
	planned int       // The timer is set for so many ticks after that.
}

func (n *Node) keepTime(ctx context.Context) {
	for {
		select {
		case <-n.ticker.timer.C:
		case <-ctx.Done():
			return
		}
		n.update(func() {
			if n.group.leading() {
				n.tick(heartbeatTicks)
			} else {
				n.tick(1)
			}
		})
	}
}

// tick handles the ticks that are due, and sets the timer for so many more. The caller holds n.mu.
func (n *Node) tick(next int) {
	t := &n.ticker
	due := int(time.Since(t.last) / n.clock.ticks(1))
	t.last = t.last.Add(n.clock.ticks(due))
	if due > t.planned { // This process has been starved, so the silence of others proves nothing.
		due, next, t.last = 1, 1, time.Now()
	}
	t.planned = next
	t.timer.Reset(time.Until(t.last.Add(n.clock.ticks(next))))

	n.expectedFor = max(0, n.expectedFor-due)
	n.resignedFor = max(0, n.resignedFor-due)
	n.speed.gaveWayFor = max(0, n.speed.gaveWayFor-due)
	n.reading.tick(due)
	if n.group == nil {
		return
	}
	n.group.resigned = n.resignedFor > 0
	for range due {
		n.group.tick()
	}
}
