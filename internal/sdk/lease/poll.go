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
	// These bound the polls that ask, since all of them go to the one committer.
	asksPerSecond, asksAtOnce = 5, 10
	// askGap is the least time after a poll that asked until one takes along places that are in no hurry.
	askGap = 500 * time.Millisecond
	// maxKnown bounds the directories that are remembered outside subtrees. Up to fewPlaces are, however long unused.
	maxKnown, fewPlaces = 1 << 15, 256
	sweepEvery          = 15 * time.Second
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
	c.lease, c.vouched = &term{}, nil
	c.mu.Unlock()
	if expired := c.lingering("/"); expired != nil { // The mount may live on, in another process.
		<-expired
	}
	ctx, cancel := context.WithTimeout(context.Background(), endTimeout)
	defer cancel()
	_, _ = c.conn.Poll(ctx, &api.Poll{End: true})
}

// askSoon has a poll sent for what is wanted.
func (c *Cache) askSoon() { c.askAfter(gather) }

func (c *Cache) askAfter(delay time.Duration) {
	if c.willAsk {
		return
	}
	c.willAsk = true
	time.AfterFunc(max(delay, c.asks.Reserve().Delay()), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mayAsk = true
		c.signal()
	})
}

func (c *Cache) signal() {
	select {
	case c.news <- struct{}{}:
	default:
	}
}

func (c *Cache) run(ctx context.Context) {
	for ctx.Err() == nil {
		poll, sent := c.nextPoll(ctx), c.options.Now()
		notice, err := c.send(ctx, poll)
		c.mu.Lock()
		hadLease := c.seen != 0
		if err == nil {
			c.obey(ctx, notice, sent)
			c.answer(ctx, poll, notice)
		}
		if errors.Is(err, api.Code_DENIED) {
			c.drop("/") // The token has been revoked, or has expired.
			c.takeTerm(nil)
		}
		c.noteRefused(poll)
		c.mu.Unlock()
		if planted.On(planted.KernelNames) && len(notice.GetRecalls()) > 0 {
			time.Sleep(time.Second)
		}
		gaveUp := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
		// Until it has another lease, this mount is asked no questions.
		lapsed := err == nil && hadLease
		if notice.GetLease() == 0 && !gaveUp && !lapsed {
			retry.Sleep(ctx, refusedPause)
		}
	}
}

func (c *Cache) nextPoll(ctx context.Context) *api.Poll {
	select {
	case <-c.news:
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	poll := &api.Poll{Lease: c.lease.id, Seen: c.seen, Published: c.published, Soon: c.options.Lingering != nil}
	if c.keeping != nil && !c.askToKeep(poll) {
		c.endKeeping(ctx)
	}
	for len(c.unobeyed) > 0 && c.unobeyed[0].over() {
		if top := c.unobeyed[0].top; top != "" {
			c.drop(top)
		}
		c.unobeyed = c.unobeyed[1:]
	}
	if len(c.unobeyed) > 0 {
		poll.Seen, poll.Heard = c.unobeyed[0].before, c.seen
	}
	if c.keeping != nil {
		poll.Seen, poll.Heard = 0, c.seen
	} else if c.mayAsk || (len(c.wanted) > 0 && !c.willAsk && time.Since(c.lastAsk) >= askGap) {
		c.lastAsk = time.Now()
		poll.Places, poll.Subtrees = c.wanted, c.wantedSubtrees
		c.wanted, c.wantedSubtrees = nil, nil
		c.mayAsk, c.willAsk = false, false
	}
	c.sweep()
	poll.ReadMs = c.reportReads()
	for len(c.unused) > 0 && len(poll.Unused) < api.MaxPlaces {
		if path := c.unused[0]; c.byPath[path] == nil && c.lingering(path) == nil { // It may be held again by now.
			poll.Unused = append(poll.Unused, path)
		}
		c.unused = c.unused[1:]
	}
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
	if len(poll.GetPlaces())+len(poll.GetSubtrees()) == 0 {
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
func (c *Cache) obey(ctx context.Context, notice *api.Notice, sent time.Time) {
	for i, path := range notice.GetRecalls() {
		if i == 0 && notice.GetKeep() > 0 {
			c.startKeeping(int(notice.GetKeep()))
		} else {
			c.recall(ctx, path)
		}
	}
	var k keeping
	if c.keeping != nil {
		k = *c.keeping
	}
	for _, path := range notice.GetPlaces() {
		p := c.granted(path)
		if !k.places[p] {
			p.since = notice.GetVersion()
		}
		delete(k.places, p)
		c.awaitRide(p)
	}
	for _, path := range notice.GetSubtrees() {
		p := c.granted(path)
		if p.subtree == nil {
			p.subtree = &subtree{path: path, since: notice.GetVersion()}
		}
		delete(k.subtrees, p)
	}
	c.published, c.quiet = max(c.published, notice.GetPublished()), notice.GetQuiet()
	c.seen = notice.GetSerial()
	c.takeTerm(notice)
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

func (c *Cache) granted(path string) *place {
	if c.byPath[path] == nil {
		c.byPath[path] = &place{path: path}
	}
	c.held.ReplaceOrInsert(c.byPath[path])
	return c.byPath[path]
}

// unobeyed is a recall of names that the kernel may still have.
type unobeyed struct {
	top     string // It is empty if no place is left to give up.
	before  uint64 // This is the serial of the last notice before it.
	expired <-chan struct{}
}

func (u unobeyed) covers(path string) bool { return u.top != "" && api.Within(path, u.top) }

func (u unobeyed) over() bool {
	select {
	case <-u.expired:
		return true
	default:
		return false
	}
}

func (c *Cache) lingering(top string) <-chan struct{} {
	if c.options.Lingering == nil {
		return nil
	}
	return c.options.Lingering(top)
}

// recall gives up the places at and beneath a path. If the kernel has names there, polls acknowledge that only once
// those have expired. The write waits until then, so the places are used until then too, but not given to the kernel.
func (c *Cache) recall(ctx context.Context, top string) {
	c.rememberWay(top)
	expired := c.lingering(top)
	if planted.On(planted.SkipKernelWait) {
		expired = nil
	}
	if expired == nil || top == "/" { // That may be of a new lease, which does not vouch for the old places.
		c.drop(top)
	}
	if expired == nil {
		return
	}
	c.unobeyed = append(c.unobeyed, unobeyed{top, c.seen, expired})
	c.signalAt(ctx, expired)
}

// signalAt has a poll sent once the kernel's names have expired.
func (c *Cache) signalAt(ctx context.Context, expired <-chan struct{}) {
	c.tasks.Go(func() {
		select {
		case <-expired:
			c.signal()
		case <-ctx.Done():
		}
	})
}

// noteRefused lets later lookups ask again for what a poll did not get.
func (c *Cache) noteRefused(poll *api.Poll) {
	for _, path := range poll.GetPlaces() {
		if p := c.byPath[path]; p != nil {
			p.asked = false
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
