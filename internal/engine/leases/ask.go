package leases

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
)

// maxFiles is the most files that a question lists. Beyond that it is about all.
const maxFiles = 64

// Questions has, for each client, what it is to be asked.
type Questions map[string]*api.Question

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
	if q.GetAll() || other.GetAll() || len(q.GetFiles()) > maxFiles {
		q.All = true
		q.Files = nil
	}
}

// Ask puts the questions to those of their clients that have a lease, all at once. It returns when each has answered or
// lapsed, or after AskTimeout. Whatever is still open or locked then counts as such. It fails if the epoch has ended.
func (t *Table) Ask(ctx context.Context, questions Questions) *api.Error {
	var orders []*order
	t.mu.Lock()
	for client, q := range questions {
		if h := t.byClient[client]; h != nil && !t.closed {
			orders = append(orders, t.ask(h, q))
		}
	}
	t.mu.Unlock()

	wait, cancel := context.WithTimeout(ctx, t.cfg.AskTimeout)
	defer cancel()
	await(wait, orders)

	t.mu.RLock()
	silence := len(orders) < len(questions) || slices.ContainsFunc(orders, func(o *order) bool { return !o.answered })
	closed := t.closed
	t.mu.RUnlock()
	// Holders that have gone over to a newer committer only seem silent.
	if silence && (closed || t.confirm(ctx) != nil) {
		return errClosed()
	}
	return nil
}

// ask returns the order that will carry a question. All who ask before the next notice share one.
func (t *Table) ask(h *holder, q *api.Question) *order {
	if i := slices.IndexFunc(h.orders, func(o *order) bool { return o.serial == 0 && o.question != nil }); i >= 0 {
		widen(h.orders[i].question, q)
		return h.orders[i]
	}
	for id, o := range h.questions {
		if time.Since(o.made) > t.cfg.AskTimeout+Term { // All who joined it have given up.
			h.dropQuestion(id)
		}
	}
	o := t.give(h, &order{question: &api.Question{Id: rand.Uint64()}})
	widen(o.question, q)
	h.questions[o.question.GetId()] = o
	return o
}

func (h *holder) dropQuestion(id uint64) {
	close(h.questions[id].done)
	delete(h.questions, id)
}

func (h *holder) dropQuestions() {
	for id := range h.questions {
		h.dropQuestion(id)
	}
}
