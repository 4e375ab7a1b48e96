package commitlog

// The reply cache makes a write apply exactly once: it remembers each outcome for as long as the client may ask for it again.
//
// It has to forget, and forgetting must not let a write apply twice. So every write carries Since, a version from before its first
// attempt, and the cache keeps floors: versions up to which it may have forgotten something. A write whose Since is below its
// floor is not applied, and its outcome is "unknown". Another committer's floors may be lower, so the commit that gives this answer has a floor note.
//
// Invariants:
//   - An outcome is dropped only if its client no longer waits for it, or if a floor of its token is at or above its version.
//   - Each token has a floor and a bound of its own, so one that floods the cache loses only its own outcomes.
//   - A write is called new only if every segment that could hold its outcome has been loaded.
//
// Only a committer needs the cache, so it is kept in maps. See replysegments.go for how it is stored.

import (
	"cmp"
	"container/list"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

// ReplyLimits bound a reply cache.
type ReplyLimits struct {
	Age   time.Duration // The outcomes of a client that has been silent for this long are forgotten.
	Bytes int           // The cache takes about this much memory at most, and one token a quarter of it.
}

const (
	tokenShare = 4
	// maxAnswers bounds the outcomes that one client may wait for, but for those of writes that have been overtaken.
	maxAnswers = 16 * api.MaxInFlight
	// These are about what each takes in memory, apart from its strings.
	clientBytes, answerBytes, refusalBytes, patchedBytes = 176, 56, 112, 80
)

// ReplyCache holds the outcomes that clients may still ask for again. Calls of Recall may run side by side, and no others.
type ReplyCache struct {
	limits ReplyLimits
	tokens map[string]*tokenReplies // These are keyed by the token's name.
	floor  uint64                   // This one applies to every token.
	bytes  int

	segments     []*Segment
	unloadedUpTo uint64 // This is the newest version that a segment not yet loaded has, or 0.
}

// tokenReplies is the part of the cache that belongs to one token.
type tokenReplies struct {
	clients map[ClientID]*client
	bySeen  list.List // It lists the clients, from the one that has been silent longest.
	unsaved []*client // These have answers that are in no segment.
	floor   uint64
	bytes   int
}

type client struct {
	id      ClientID
	token   *tokenReplies
	place   *list.Element // This is its place in token.bySeen.
	awaited uint64
	seenMs  int64
	answers []answer // They are in order of sequence.
	unsaved bool     // It is in token.unsaved.
}

type answer struct {
	sequence, version uint64
	refusal           *api.Error
	patched           *api.Patched
	described         Described
	segment           *Segment // It is nil until a checkpoint has taken the answer.
}

func (a *answer) bytes() int {
	if a.patched != nil {
		return answerBytes + patchedBytes + len(a.described)
	}
	if a.refusal == nil {
		return answerBytes + len(a.described)
	}
	return answerBytes + refusalBytes + len(a.refusal.GetOp()) + len(a.refusal.GetPath()) + len(a.refusal.GetDetail())
}

func newReplyCache(limits ReplyLimits) *ReplyCache {
	return &ReplyCache{limits: limits, tokens: map[string]*tokenReplies{}}
}

func (c *client) find(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(c.answers, sequence, func(a answer, s uint64) int { return cmp.Compare(a.sequence, s) })
}

// Bytes returns about how much memory the cache takes.
func (r *ReplyCache) Bytes() int { return r.bytes }

// Recall returns the answer for a write that must not be applied now, or nil for a new one.
// If it returns false, the answer depends on a segment that has not been loaded yet.
func (r *ReplyCache) Recall(who string, w *api.Write) (known *api.Outcome, certain bool) {
	if token := r.tokens[who]; token != nil {
		if outcome := token.recall(w); outcome != nil {
			return outcome, true
		}
	}
	// Any earlier attempt landed after w.Since. If nothing that new is forgotten or still to be loaded, there was none.
	if floor := r.floorOf(who); w.GetSince() < floor {
		return &api.Outcome{Stale: true, Error: api.Errorf(api.Code_UNKNOWN, "", "outcomes from before version %d are forgotten", floor)}, true
	}
	return nil, w.GetSince() >= r.unloadedUpTo
}

// Settled is the writes of one client that are known to have an outcome, or to be no longer awaited.
type Settled struct {
	client *client
	below  uint64 // It has all the sequences below this.
}

// Settled returns those of a client. The result is good until the cache changes.
func (r *ReplyCache) Settled(who string, id ClientID) Settled {
	var c *client
	if token := r.tokens[who]; token != nil {
		c = token.clients[id]
	}
	if c == nil {
		return Settled{}
	}
	first, _ := c.find(c.awaited)
	answers := c.answers[first:]
	gap := sort.Search(len(answers), func(i int) bool { return answers[i].sequence != c.awaited+uint64(i) })
	return Settled{c, c.awaited + uint64(gap)}
}

// Has reports whether the write with a sequence is one of them.
func (s Settled) Has(sequence uint64) bool {
	if sequence < s.below || s.client == nil {
		return sequence < s.below
	}
	_, found := s.client.find(sequence)
	return found
}

func (r *ReplyCache) floorOf(who string) uint64 {
	if token := r.tokens[who]; token != nil {
		return max(r.floor, token.floor)
	}
	return r.floor
}

// FloorNote returns what a commit must have among its outcomes, if w is below its floor, for that to hold under every later committer.
// The note is no write's outcome, and takes no room in the cache: its refusal is UNKNOWN, and its sequence is a floor of the token.
func (r *ReplyCache) FloorNote(who string, w *api.Write) (note Outcome, needed bool) {
	floor := w.GetSince() + 1
	return Outcome{Who: who, Sequence: floor, Awaited: floor, Refusal: &api.Error{Code: api.Code_UNKNOWN}}, w.GetSince() < r.floorOf(who)
}

func (o *Outcome) isFloorNote() bool { return o.Refusal.GetCode() == api.Code_UNKNOWN }

func (t *tokenReplies) recall(w *api.Write) *api.Outcome {
	c := t.clients[ClientID(w.GetClient())]
	if c == nil {
		return nil
	}
	i, ok := c.find(w.GetSequence())
	if ok {
		a := c.answers[i]
		return a.described.AddTo(&api.Outcome{Version: a.version, Error: a.refusal, Patched: a.patched})
	}
	if w.GetSequence() < c.awaited {
		return &api.Outcome{Stale: true, Error: api.Errorf(api.Code_UNKNOWN, "", "the client said that it no longer waits for this write")}
	}
	room := maxAnswers
	if i < len(c.answers) { // The later outcomes may be kept only because the client still waits for this one.
		room *= 2
	}
	if needed, _ := c.find(w.GetAwaited()); len(c.answers)-needed >= room {
		return &api.Outcome{Error: api.Errorf(api.Code_OVERLOADED, "", "the client waits for too many writes")}
	}
	return nil
}

// Record notes an outcome of a commit.
func (r *ReplyCache) Record(commit *Commit, o Outcome) {
	token := r.token(o.Who)
	if o.isFloorNote() {
		token.floor = max(token.floor, o.Sequence)
		return
	}
	c := r.client(token, o.Client)
	c.seenMs = commit.TimeMs
	token.bySeen.MoveToBack(c.place)
	r.acknowledge(c, o.Awaited)
	r.insert(c, answer{
		sequence: o.Sequence, version: commit.Number, refusal: o.Refusal, patched: o.Patched, described: o.Described,
	})
	c.markUnsaved()
	r.makeRoom(token)
}

// token returns a token's part of the cache, and adds one if there is none.
func (r *ReplyCache) token(who string) *tokenReplies {
	token := r.tokens[who]
	if token == nil {
		token = &tokenReplies{clients: map[ClientID]*client{}}
		r.tokens[strings.Clone(who)] = token
	}
	return token
}

// client returns one of a token's clients. If there is none it adds one, as the first to be forgotten.
func (r *ReplyCache) client(token *tokenReplies, id ClientID) *client {
	c := token.clients[id]
	if c == nil {
		c = &client{id: id, token: token}
		c.place = token.bySeen.PushFront(c)
		token.clients[id] = c
		r.charge(token, clientBytes)
	}
	return c
}

func (r *ReplyCache) charge(token *tokenReplies, bytes int) {
	token.bytes += bytes
	r.bytes += bytes
}

func (c *client) markUnsaved() {
	if !c.unsaved {
		c.unsaved = true
		c.token.unsaved = append(c.token.unsaved, c)
	}
}

func (r *ReplyCache) insert(c *client, a answer) {
	i, _ := c.find(a.sequence)
	c.answers = slices.Insert(c.answers, i, a)
	r.charge(c.token, a.bytes())
}

// acknowledge drops the answers that c has said it no longer waits for.
func (r *ReplyCache) acknowledge(c *client, awaited uint64) {
	c.awaited = max(c.awaited, awaited)
	done, _ := c.find(c.awaited)
	r.dropAnswers(c, done)
}

// dropAnswers drops the first n answers of c.
func (r *ReplyCache) dropAnswers(c *client, n int) {
	for _, a := range c.answers[:n] {
		r.charge(c.token, -a.bytes())
		if a.segment != nil {
			a.segment.live -= a.bytes()
		}
	}
	c.answers = slices.Delete(c.answers, 0, n)
	if cap(c.answers) > 4*len(c.answers)+64 {
		c.answers = slices.Clone(c.answers) // The room that a burst took is not charged for, so it is given back.
	}
}

// longestSilent returns the client that is next to be forgotten, or nil if there is none.
func (t *tokenReplies) longestSilent() *client {
	front := t.bySeen.Front()
	if front == nil {
		return nil
	}
	c, _ := front.Value.(*client)
	return c
}

// forget drops a client, and returns the version to which the caller must raise a floor.
func (r *ReplyCache) forget(c *client) (newest uint64) {
	for _, a := range c.answers {
		newest = max(newest, a.version)
	}
	r.dropAnswers(c, len(c.answers))
	c.answers = nil
	r.charge(c.token, -clientBytes)
	c.token.bySeen.Remove(c.place)
	delete(c.token.clients, c.id)
	return newest
}

// makeRoom brings the cache back within its bounds after a token's part has grown. The largest part pays for the total.
func (r *ReplyCache) makeRoom(grown *tokenReplies) {
	r.shrink(grown, r.limits.Bytes/tokenShare)
	for r.bytes > r.limits.Bytes {
		largest := grown
		for _, token := range r.tokens {
			if token.bytes > largest.bytes {
				largest = token
			}
		}
		r.shrink(largest, largest.bytes*15/16) // It frees more than is needed, so that the search is rare.
	}
}

func (r *ReplyCache) shrink(token *tokenReplies, bytes int) {
	for token.bytes > bytes {
		newest := r.forget(token.longestSilent())
		token.floor = max(token.floor, newest)
	}
}

// expire forgets the clients that have been silent since before a time.
func (r *ReplyCache) expire(beforeMs int64) {
	for who, token := range r.tokens {
		for c := token.longestSilent(); c != nil && c.seenMs < beforeMs; c = token.longestSilent() {
			newest := r.forget(c)
			r.floor = max(r.floor, newest)
		}
		if len(token.clients) == 0 && token.floor <= r.floor {
			delete(r.tokens, who)
		}
	}
}
