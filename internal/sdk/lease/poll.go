package lease

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// gather is how long a place that is wanted waits for others, such as the rest of its path, to share a poll.
	gather = 10 * time.Millisecond
	// pollTimeout is three times as long as the committer holds a poll.
	pollTimeout = 3 * time.Second
	// refusedPause is the time between polls while no lease can be had.
	refusedPause = time.Second
	// endTimeout bounds Close. A lease that is not ended lapses.
	endTimeout = time.Second
)

// Close gives the lease up, so that no writer waits for it.
func (c *Cache) Close() {
	c.stop()
	c.tasks.Wait()
	c.mu.Lock()
	c.lease = &term{}
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), endTimeout)
	defer cancel()
	_, _ = c.conn.Poll(ctx, &api.Poll{End: true})
}

// want returns a new place that the next poll will ask for, or nil if that poll is full.
func (c *Cache) want(path string) *place {
	if len(c.wanted) == api.MaxPlaces {
		return nil
	}
	if len(c.wanted) == 0 {
		time.AfterFunc(gather, c.signal)
	}
	c.wanted = append(c.wanted, path)
	c.byPath[path] = &place{}
	return c.byPath[path]
}

func (c *Cache) signal() {
	select {
	case c.news <- struct{}{}:
	default:
	}
}

func (c *Cache) run(ctx context.Context) {
	for ctx.Err() == nil {
		poll, sent := c.nextPoll(), c.options.Now()
		notice, err := c.send(ctx, poll)
		c.mu.Lock()
		if err == nil {
			c.obey(notice, sent)
			c.answer(ctx, poll, notice)
		}
		c.dropRefused(poll)
		c.mu.Unlock()
		if planted.On(planted.KernelNames) && len(notice.GetRecalls()) > 0 {
			time.Sleep(time.Second)
		}
		gaveUp := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
		lapsed := err == nil && poll.GetSeen() != 0 // Until it has another lease, this mount is asked no questions.
		if notice.GetLease() == 0 && !gaveUp && !lapsed {
			retry.Sleep(ctx, refusedPause)
		}
	}
}

func (c *Cache) nextPoll() *api.Poll {
	select {
	case <-c.news:
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	poll := &api.Poll{Lease: c.lease.id, Seen: c.seen, Places: c.wanted}
	c.wanted = nil
	for id, answered := range c.question {
		if answered && len(poll.Answered) < api.MaxPlaces {
			poll.Answered = append(poll.Answered, id)
		}
	}
	return poll
}

// send gives a poll up if there is news, unless it asks for places: the committer answers such a poll at once.
func (c *Cache) send(ctx context.Context, poll *api.Poll) (*api.Notice, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if len(poll.GetPlaces()) == 0 {
		watcher.Go(func() {
			select {
			case <-c.news:
				cancel()
			case <-ctx.Done():
			}
		})
	}
	return c.conn.Poll(ctx, poll)
}

// obey takes in the answer to a poll that was sent at some time. The first notice of a lease or an epoch recalls "/".
func (c *Cache) obey(notice *api.Notice, sent time.Time) {
	for _, path := range notice.GetRecalls() {
		c.drop(path)
	}
	for _, path := range notice.GetPlaces() {
		if c.byPath[path] == nil {
			c.byPath[path] = &place{}
		}
		c.byPath[path].since = notice.GetVersion()
	}
	c.seen = notice.GetSerial()
	if notice.GetLapsed() {
		c.loseLease()
	}
	if notice.GetLease() != c.lease.id {
		c.lease = &term{id: notice.GetLease()}
	}
	if until := sent.Add(time.Duration(notice.GetTermMs()) * time.Millisecond); until.After(c.lease.until) {
		c.lease.until = until
	}
}

// dropRefused forgets the places that a poll did not get. The next lookup asks for them again.
func (c *Cache) dropRefused(poll *api.Poll) {
	for _, path := range poll.GetPlaces() {
		if p := c.byPath[path]; p != nil && p.since == 0 {
			c.unlink(p)
			delete(c.byPath, path)
		}
	}
}

// answer starts on the new questions of a notice, and forgets those whose answers its poll has delivered.
func (c *Cache) answer(ctx context.Context, poll *api.Poll, notice *api.Notice) {
	for _, q := range notice.GetQuestions() {
		if _, known := c.question[q.GetId()]; known {
			continue
		}
		c.question[q.GetId()] = false
		c.tasks.Go(func() {
			if c.options.Asked != nil {
				c.options.Asked(ctx, q)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.question[q.GetId()] = true
			c.signal()
		})
	}
	for _, id := range poll.GetAnswered() {
		delete(c.question, id)
	}
}
