package leases

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// askTimeout bounds the wait for holders that renew their leases and do not answer. A silent one lapses sooner.
	askTimeout = 10 * time.Second
	// maxFiles is the most files that a question lists. Beyond that it is about all.
	maxFiles = 64
)

// Questions has, for each client, what it is to be asked.
type Questions map[string]*api.Question

// Add asks a client about the file with this id.
func (qs Questions) Add(client, file []byte) {
	q := qs[string(client)]
	if q == nil {
		q = &api.Question{}
		qs[string(client)] = q
	}
	widen(q, &api.Question{Files: [][]byte{file}})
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
// lapsed, or after askTimeout. Whatever is still open or locked then counts as such. It fails if the epoch has ended.
func (t *Table) Ask(ctx context.Context, questions Questions) *api.Error {
	var orders []*order
	t.mu.Lock()
	for client, q := range questions {
		if h := t.byClient[client]; h != nil && !t.closed {
			orders = append(orders, t.ask(h, q))
		}
	}
	t.mu.Unlock()

	wait, cancel := context.WithTimeout(ctx, askTimeout)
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
		if time.Since(o.made) > askTimeout+Term { // All who joined it have given up.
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
