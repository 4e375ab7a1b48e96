package conn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// A paused server accepts a connection and never sends its hello. The wait for it
	// doubles with each round of all servers, in case they are only slow.
	firstHelloWait = time.Second
	lastHelloWait  = 16 * time.Second
	MaxServers     = 1024
	// The pause after all servers have denied the token grows to this, or the workers of a revoked one would flood
	// them with handshakes.
	maxDeniedBackoff = time.Minute
	// The pause after a server has turned the client away lies between these. It is then one of a crowd.
	minBusyBackoff, maxBusyBackoff = time.Second, 16 * time.Second
	// moveDelay delays a move to a new server: a short-lived client need not make it, and the others not all at once.
	moveDelay = 3 * time.Second
	// sparedWithin is shorter: a server that has just become the committer may be falling behind.
	sparedWithin = time.Second
	// leftMemory is how long a client must stay with one server to forget which it has left.
	leftMemory = time.Minute
	// Only maxUnlikely of the servers that are not running go before those that were left.
	// Many may have gone for good, and each takes a second.
	maxUnlikely = 2
)

// link keeps one session with one server, for a Conn and its forks.
//
// It makes before it breaks: a doubted session is left only once another
// server has said hello. When a whole machine is busy no other is faster, so the
// doubted one speaks first and its clients stay where they are.
//
// A server that it has left is tried again only after the other running ones, and after a few that a hello
// does not name as running: the server that says so may be cut off. Those take turns, so each gets one.
type link struct {
	config Options
	ctx    context.Context // ends on close
	stop   context.CancelFunc
	done   chan struct{} // closed when run returns

	current   atomic.Pointer[session]
	newest    watermark // of any server, for Write.since
	ids       atomic.Uint64
	knocks    atomic.Uint64 // It chooses the server for the next knock.
	historyMs atomic.Uint64 // by the last hello
	tree      ownTree
	hurry     chan struct{}             // It ends the pause between two rounds of dials.
	horizon   watermark                 // The history keeps no version before this.
	head      atomic.Pointer[api.Head]  // This is the newest that a server has told of.
	full      atomic.Pointer[api.Error] // This is the last refusal for want of room in the bucket.
	pins      pins
	timeout   timeout
	prober    prober
	spare     spareCalls
	// upkeeper sends renewals, and the pins of reads. As a caller's own writes they would keep awaited one that it has
	// given up, which could then follow its next. They would also have the servers forget one that it means to repeat.
	upkeeper *Conn
	// These say that a server has been too busy, or too slow, in this round of dials. They belong to run.
	turnedAway, timedOut bool

	holder  atomic.Pointer[knocker] // Each dial carries its knock. It is nil if there is no claim lease.
	renews  atomic.Bool             // The client has had a claim lease, so sessions keep room for its renewals.
	keptOut atomic.Bool             // The last dial was turned away.

	mu          sync.Mutex
	servers     []string // in the order in which they are tried
	running     []string // by the last hello or, before one, as configured
	named       []string // by the last hello, whether they run or not
	destination string   // the last newcomer chosen
	left        []string // These servers have been left lately, the last of them at leftAt.
	leftAt      time.Time
	failure     *api.Error    // of the last dial, if it failed
	denied      bool          // Every server has refused the client, so requests fail without waiting for the next dial.
	changed     chan struct{} // closed and replaced after each dial
}

func newLink(config Options) *link {
	l := &link{config: config, done: make(chan struct{}), changed: make(chan struct{}), hurry: make(chan struct{}, 1)}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.knocks.Store(uint64(rand.Uint32()))
	l.upkeeper = newConn(l)
	l.pins.versions = map[uint64]*readVersion{}
	for _, address := range config.Servers {
		if !slices.Contains(l.servers, address) {
			l.servers = append(l.servers, address)
		}
	}
	l.running = slices.Clone(l.servers)
	if !config.InOrder {
		shuffle(l.servers)
	}
	go l.run()
	return l
}

func (l *link) close() {
	l.dropIdlePins(0)
	l.stop()
	<-l.done
}

// session returns a session that has had its hello, and waits if there is none.
func (l *link) session(ctx context.Context) (*session, *api.Error) {
	if s := l.current.Load(); s.usable() {
		return s, nil
	}
	for {
		l.mu.Lock()
		s, changed := l.current.Load(), l.changed
		denied, failure := l.denied, l.failure
		l.mu.Unlock()
		if s.usable() {
			return s, nil
		}
		if denied && l.ctx.Err() == nil {
			if !l.config.TokenFile.hasAnother() {
				return nil, failure
			}
			signal(l.hurry)
		}
		select {
		case <-changed:
			if failure := l.lastFailure(); !failure.Code.Transient() {
				return nil, failure
			}
		case <-ctx.Done():
			return nil, l.lastFailure()
		case <-l.ctx.Done():
			return nil, errClosed()
		}
	}
}

func (l *link) lastFailure() *api.Error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "no server has answered")
	}
	return l.failure
}

// run replaces the session whenever it breaks or is doubted.
func (l *link) run() {
	defer close(l.done)
	var old *session
	for l.ctx.Err() == nil {
		started := time.Now()
		if s := l.connect(old); s != nil {
			old.retire()
			old = s
		}
		// A server that says hello and then hangs up must not make us spin.
		retry.Sleep(l.ctx, retry.FirstBackoff-time.Since(started))
		if old != nil {
			old.awaitDoubt()
			l.tryLast(old.address)
		}
	}
}

// tryLast puts a server that is being left behind the others.
func (l *link) tryLast(address string) {
	if l.config.InOrder {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgetLeft()
	l.leftAt = time.Now()
	if slices.Contains(l.servers, address) {
		l.servers = putLast(l.servers, address)
		l.left = putLast(l.left, address)
	}
}

// passOver puts a server that has not answered behind the others, so that the next of its rank gets a turn.
func (l *link) passOver(address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.config.InOrder && slices.Contains(l.servers, address) {
		l.servers = putLast(l.servers, address)
	}
}

// forgetLeft forgets the servers that were left long ago. It needs the mutex.
func (l *link) forgetLeft() {
	if time.Since(l.leftAt) > leftMemory {
		l.left = nil
	}
}

func putLast(servers []string, address string) []string {
	return append(slices.DeleteFunc(servers, func(other string) bool { return other == address }), address)
}

// connect tries the servers in turn, from the one after old's. It returns nil
// if the link closes, or if old turns out to be well.
func (l *link) connect(old *session) *session {
	wait, address := firstHelloWait, ""
	var slack time.Duration // If the last server had a crowd, all of that may be dialling now.
	if old != nil {
		slack, address = old.slack(), old.address
		wait += slack
	}
	var pause retry.Backoff
	var denial *api.Error // It stands until a server says otherwise, since a denied client hears of no new servers.
	for {
		token := l.config.TokenFile.Token()
		var refusal *api.Error // This is the last of this round: a denial, or another tree.
		allRefused := true
		l.turnedAway, l.timedOut = false, false
		for range l.known() {
			address = l.after(address)
			s, failure := l.dial(address, wait)
			if l.ctx.Err() != nil || old.well() {
				s.end(errClosed())
				return nil
			}
			if s != nil {
				l.publish(s, nil)
				return s
			}
			told := api.Errorf(failure.Code, "", "server %s: %s", address, failure.Detail)
			switch {
			case l.retired(address):
				told.Code = api.Code_UNAVAILABLE
			case failure == errOtherTree || failure == errOldServer:
				refusal = told
				told = api.Errorf(api.Code_UNAVAILABLE, "", "%s", told.Detail)
			case failure.Code == api.Code_DENIED:
				refusal, denial = told, told
			default:
				allRefused = false
			}
			l.publish(nil, told)
			l.passOver(address)
			if l.turnedAway { // The others have the same crowd.
				break
			}
		}
		if l.timedOut {
			wait = min(2*wait, lastHelloWait)
		}
		most := maxDialBackoff + min(4*slack, api.MaxSlack)
		switch {
		case l.turnedAway:
			pause.Ceiling, most = max(pause.Ceiling, minBusyBackoff/2), maxBusyBackoff
			denial = nil
		case token != l.config.TokenFile.Token():
			denial, pause = nil, retry.Backoff{}
		case allRefused && refusal != nil:
			most = maxDeniedBackoff
			l.publishDenial(refusal)
		case denial != nil:
			l.publish(nil, denial)
		}
		if !l.rest(pause.Next(most)) || old.well() {
			return nil
		}
	}
}

// retired reports whether only an earlier hello has named an address. Whatever has it now does not speak for the tree.
func (l *link) retired(address string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.Contains(l.config.Servers, address) && !slices.Contains(l.named, address)
}

// rest pauses between two rounds of dials. It reports false if the link closes.
func (l *link) rest(pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-l.hurry:
		return retry.Sleep(l.ctx, retry.Jitter(maxDialBackoff))
	case <-l.ctx.Done():
		return false
	}
}

func (l *link) publishDenial(denial *api.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = denial
	l.denied = true
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *link) publish(s *session, failure *api.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s != nil {
		l.current.Store(s)
	}
	l.failure = failure
	l.denied = false
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *link) known() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.servers)
}

// after returns the server to try next, or the first if address is not one.
func (l *link) after(address string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.servers[(slices.Index(l.servers, address)+1)%len(l.servers)]
}

// learn takes in the servers of a hello, shuffled so that the clients of a server that
// fails do not all go to the same other. Those that are not running are tried last.
//
// It also moves to a server that is new, or back, with the chance that evens out the load,
// and away from one that is to be spared.
func (l *link) learn(s *session, hello *api.Hello) {
	if l.config.NoDiscovery {
		return
	}
	named := slices.Clone(hello.Servers)
	shuffle(named)
	running := slices.DeleteFunc(slices.Clone(named), func(address string) bool {
		return slices.Contains(hello.Absent, address) || slices.Contains(hello.Spared, address)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgetLeft()
	before := l.running
	l.running = running
	l.named = named
	if s == l.current.Load() { // This hello brings news, so a server that it adds has come back.
		l.left = slices.DeleteFunc(l.left, func(address string) bool {
			return slices.Contains(running, address) && !slices.Contains(before, address)
		})
	}
	untried := func(address string) bool { return !slices.Contains(l.left, address) }
	if slices.Contains(hello.Spared, s.address) {
		stay := rand.N(sparedWithin)
		if len(l.left) > 0 && !slices.ContainsFunc(running, untried) {
			stay += leftMemory // It may be the only one that can serve.
		}
		time.AfterFunc(stay, s.shun)
	}
	for _, address := range named {
		if !slices.Contains(l.servers, address) {
			l.servers = append(l.servers, address)
		}
	}
	if !l.config.InOrder {
		move := len(running) > 0 && running[0] != s.address && !slices.Contains(before, running[0]) &&
			untried(running[0])
		if move {
			l.destination = running[0]
			time.AfterFunc(moveDelay+rand.N(moveDelay), s.shun)
		}
		l.sortServers(s.address)
	}
	l.servers = l.servers[:min(len(l.servers), MaxServers)]
}

// sortServers starts the order at the server in use. One that is no longer named is not
// forgotten: it may be the server that told of it that is cut off.
func (l *link) sortServers(current string) {
	unlikely := slices.DeleteFunc(slices.Clone(l.servers), func(address string) bool {
		return address == current || slices.Contains(l.left, address) || slices.Contains(l.running, address)
	})
	unlikely = unlikely[:min(len(unlikely), maxUnlikely)]
	rank := func(address string) int {
		switch {
		case address == current:
			return 0
		case slices.Contains(l.left, address):
			return 4 + slices.Index(l.left, address)
		case slices.Contains(unlikely, address):
			return 3
		case !slices.Contains(l.running, address):
			return 4 + len(l.left)
		case address == l.destination:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(l.servers, func(a, b string) int { return rank(a) - rank(b) })
}

func shuffle(servers []string) {
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
}
