package leases

// A question is for a client, and not for its read lease, which a mount may lose in an outage and keep its open files.
//
// Only time in which a mount could have answered counts against it. It is counted in ticks of this process, and a tick
// counts only if the register still shows this epoch. An answer may need a commit, so a mount that polls is not
// charged while commits are held up either.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// maxFiles is the most files that a question lists. Beyond that it is about all.
	maxFiles = 64
	askTick  = 100 * time.Millisecond
)

// Questions has, for each client, what it is to be asked.
type Questions map[string]*api.Question

// Everybody is the key in Questions for each client that has a lease.
const Everybody = ""

// add does nothing if there is no client.
func (qs Questions) add(client []byte, q *api.Question) {
	if len(client) == 0 || planted.On(planted.SkipAsking) {
		return
	}
	if qs[string(client)] == nil {
		qs[string(client)] = &api.Question{}
	}
	widen(qs[string(client)], q)
}

// widen makes q cover another question too.
func widen(q, other *api.Question) {
	q.Files = append(q.Files, other.GetFiles()...)
	for _, claim := range other.GetClaims() {
		if !slices.Contains(q.Claims, claim) {
			q.Claims = append(q.Claims, claim)
		}
	}
	for rule, cutoff := range other.GetExpiring() {
		if q.Expiring == nil {
			q.Expiring = map[uint64]uint64{}
		}
		q.Expiring[rule] = max(q.Expiring[rule], cutoff)
	}
	if q.GetAll() || other.GetAll() || len(q.GetFiles()) > maxFiles {
		q.All = true
		q.Files = nil
	}
}

// inbox is the unanswered questions of one client.
type inbox struct {
	questions map[uint64]*question
	unsent    [topics]*question // All who ask about one topic before the next notice share a question.
	silent    time.Duration     // The client has not polled for so long while it was asked. It may have written.
}

// topic is what an answer waits for. The release of a lock waits for its client's writes, and a write may be waiting for
// an answer about writers. So if the two topics shared a question, two clients could wait for each other.
type topic int

const (
	aboutWriters topic = iota
	aboutLocks
	topics
)

func topicOf(q *api.Question) topic {
	if len(q.GetClaims()) > 0 {
		return aboutLocks
	}
	return aboutWriters
}

type question struct {
	*api.Question
	made    time.Time
	waited  time.Duration
	done    chan struct{}
	failure *api.Error // If it is set when done is closed, the mount has had no fair chance to answer.
}

// Ask puts the questions to their clients, all at once. It returns when each has answered, or has been silent for a
// Term, or has had AskTimeout. Whatever is still open or locked then counts as such.
// It fails if the epoch has ended, or if an outage keeps a client from answering.
func (t *Table) Ask(ctx context.Context, questions Questions) *api.Error {
	var asked []*question
	t.mu.Lock()
	if t.closed {
		t.mu.Unlock()
		return errClosed()
	}
	for client, q := range questions {
		switch {
		case client == Everybody:
			for each := range t.byClient {
				asked = append(asked, t.ask(each, q))
			}
		case !t.unmounted[client]:
			asked = append(asked, t.ask(client, q))
		}
	}
	t.mu.Unlock()

	for _, q := range asked {
		select {
		case <-q.done:
		case <-ctx.Done():
			return errClosed()
		}
		if q.failure != nil {
			return q.failure
		}
	}
	return nil
}

func (t *Table) ask(client string, about *api.Question) *question {
	in := t.inboxes[client]
	if in == nil {
		in = &inbox{questions: map[uint64]*question{}}
		t.inboxes[client] = in
		t.silence.watch(client)
	}
	q := in.unsent[topicOf(about)]
	if q == nil {
		q = &question{Question: &api.Question{Id: rand.Uint64()}, made: time.Now(), done: make(chan struct{})}
		in.unsent[topicOf(about)] = q
		in.questions[q.GetId()] = q
		if h := t.byClient[client]; h != nil {
			t.give(h, &order{question: q.Question})
		}
		t.startTicks()
	}
	widen(q.Question, about)
	return q
}

// passQuestions gives a new holder what its client has yet to answer.
func (t *Table) passQuestions(h *holder) {
	delete(t.unmounted, h.client)
	t.Hear(h.client)
	if in := t.inboxes[h.client]; in != nil {
		for _, q := range in.questions {
			t.give(h, &order{question: q.Question})
		}
	}
}

// sealQuestions is for a notice that takes a client's questions along.
func (t *Table) sealQuestions(client string) {
	if in := t.inboxes[client]; in != nil {
		clear(in.unsent[:])
	}
}

// takeAnswers is for a poll that has just arrived.
func (t *Table) takeAnswers(client string, answered []uint64) {
	t.Hear(client)
	in := t.inboxes[client]
	if in == nil {
		return
	}
	in.silent = 0
	for _, id := range answered {
		if q := in.questions[id]; q != nil {
			t.settle(client, q, nil)
		}
	}
}

// settle ends the wait for a question.
func (t *Table) settle(client string, q *question, failure *api.Error) {
	q.failure = failure
	close(q.done)
	in := t.inboxes[client]
	delete(in.questions, q.GetId())
	if topic := topicOf(q.Question); in.unsent[topic] == q {
		in.unsent[topic] = nil
	}
	if len(in.questions) == 0 {
		delete(t.inboxes, client)
	}
}

func (t *Table) settleAll(client string, failure *api.Error) {
	if in := t.inboxes[client]; in != nil {
		for _, q := range in.questions {
			t.settle(client, q, failure)
		}
	}
}

// StopAsking ends the waits for a client whose claim lease has run out.
func (t *Table) StopAsking(client []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if in := t.inboxes[string(client)]; in != nil {
		in.silent = Term
	}
}

// noteUnmount is for a client that will not poll again. Its claim lease may outlast it, and lead to questions.
func (t *Table) noteUnmount(client string) {
	const claimsOutlast = 15 * time.Second
	t.settleAll(client, nil)
	t.unmounted[client] = true
	time.AfterFunc(claimsOutlast, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.unmounted, client)
	})
}

func (t *Table) startTicks() {
	select {
	case t.asked <- struct{}{}:
	default:
	}
}

// timeQuestions counts ticks while there is a mount, or a question.
func (t *Table) timeQuestions(ctx context.Context) {
	for {
		select {
		case <-t.asked:
		case <-ctx.Done():
			return
		}
		for retry.Sleep(ctx, askTick) && (t.silence.watchesAny() || t.hasQuestions()) {
			began := time.Now()
			confirmed := t.confirm(ctx) == nil
			t.tick(began, confirmed, t.cfg.Committing())
		}
	}
}

func (t *Table) hasQuestions() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.inboxes) > 0
}

// tick follows a read of the register that began at some time.
func (t *Table) tick(began time.Time, confirmed, committing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !confirmed {
		t.reachable = time.Now()
	}
	// After a failover or a loss of the quorum, mounts first get a Term to find the committer.
	findable := confirmed && time.Since(t.reachable) >= Term
	if findable {
		t.silence.tick()
	}
	for client, in := range t.inboxes {
		outOfReach := findable && t.silence.outOfReach(client)
		if findable {
			in.silent += askTick
		}
		for _, q := range in.questions {
			if confirmed && committing {
				q.waited += askTick
			}
			switch {
			case confirmed && (in.silent >= Term || q.waited >= t.cfg.AskTimeout):
				t.settle(client, q, nil)
			case outOfReach && !q.made.After(began): // Until then it cannot have found another committer.
				t.settle(client, q, nil)
			case time.Since(q.made) > 2*t.cfg.AskTimeout:
				t.settle(client, q, api.Errorf(api.Code_UNAVAILABLE, "", "a mount cannot finish its files now"))
			}
		}
	}
}
