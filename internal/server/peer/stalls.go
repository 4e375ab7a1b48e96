package peer

// A server that often stands still, or loses packets, answers everything in the end, so no timeout catches it. Its
// clients cannot tell it from a busy cluster, and thousands of them must not each probe a second server. So each
// server judges itself, by pinging a few witnesses, and tells its clients to leave. So does one on a virtual machine
// whose host takes its processors away, in slices too short to count as stalls.
// See journal/unsteady-servers.md.
//
// Invariants:
//   - A server calls itself unsteady only on the word of two witnesses that are steady and have a prompt link
//     themselves. So if all are slow, none does, and of three servers only one does at a time.
//   - A server whose processors are busy is overloaded and not unsteady. Its clients would only overload the others.
//   - No answer depends on a verdict. It decides only where clients go, and who leads.

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	witnesses = 3
	// Pings are calmGap apart, or alertGap for a window after one of this server's has stalled.
	calmGap, alertGap = 200 * time.Millisecond, 10 * time.Millisecond
	// A ping has stalled if it took so much longer than the quickest. One that takes pingTimeout shows an outage instead.
	stallAt, pingTimeout = 75 * time.Millisecond, 3 * time.Second
	// A link is bad if leastStalls have ended within stallWindow, and have taken badShare of it.
	stallWindow = 4 * time.Second
	leastStalls = 3
	badShare    = 0.15
	// unsteadyFor is how long a verdict outlasts its evidence.
	unsteadyFor = 20 * time.Second
)

// Steadiness is a server's judgment of itself. Its zero value is ready for use.
type Steadiness struct {
	mu      sync.Mutex
	links   map[string]*witnessLink
	stallAt time.Time // This is when the last stall on any link ended.
	busyAt  time.Time // This is when its processors were last busy.
	theft   theft
	verdict string
	until   time.Time
}

// witnessLink is what the pings to one witness have shown.
type witnessLink struct {
	heard    time.Time // It is zero if the last ping failed.
	steady   bool      // So the witness said then.
	stolen   float64   // This is its Echoed.Stolen.
	quickest time.Duration
	stalls   []stall
}

type stall struct {
	ended time.Time
	took  time.Duration
}

// lost returns the time that the stalls of the last window have taken.
func (l *witnessLink) lost() (total time.Duration) {
	l.stalls = slices.DeleteFunc(l.stalls, func(s stall) bool { return time.Since(s.ended) > stallWindow })
	for _, s := range l.stalls {
		total += s.took
	}
	return min(total, stallWindow)
}

// Unsteady returns why clients should leave this server, or nothing.
func (s *Steadiness) Unsteady() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.until) {
		return ""
	}
	return s.verdict
}

// echo returns what this server tells one that pings it.
func (s *Steadiness) echo() *Echoed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Echoed{MayWitness: s.mayWitness(), Stolen: s.theft.share()}
}

// mayWitness reports whether this server is steady, and has a link that has not stalled of late. It needs the mutex.
func (s *Steadiness) mayWitness() bool {
	for _, l := range s.links {
		if time.Since(l.heard) < stallWindow && l.lost() == 0 {
			return time.Now().After(s.until)
		}
	}
	return false
}

// Watching is what a Steadiness needs of its server.
type Watching struct {
	Self    string
	Servers func() []string // These are running, and are sorted.
	// Connect returns how to ping a server, on a connection that carries nothing else: other traffic would hide a loss.
	Connect func(address string) (ping func(context.Context) (*Echoed, error), hangUp func())
	// Times returns for how long the machine's processors have run so far, and have waited for its host. It may be nil.
	Times   func() (ran, stolen time.Duration)
	Busy    func() bool // It reports whether the processors have just been busy.
	Changed func()      // It is called when a verdict begins or ends.
}

// Run keeps the verdict up to date until ctx ends.
func (s *Steadiness) Run(ctx context.Context, w Watching) {
	var pingers sync.WaitGroup
	defer pingers.Wait()
	stops := map[string]context.CancelFunc{}
	for was := false; retry.Sleep(ctx, calmGap); {
		chosen := chooseWitnesses(w.Self, w.Servers())
		for _, address := range slices.Collect(maps.Keys(stops)) {
			if !slices.Contains(chosen, address) {
				stops[address]()
				delete(stops, address)
			}
		}
		for _, address := range chosen {
			if stops[address] == nil {
				pinging, stop := context.WithCancel(ctx)
				stops[address] = stop
				pingers.Go(func() { s.keepPinging(pinging, w, address) })
			}
		}
		s.judge(w.Busy())
		s.judgeTheft(w.Times)
		if is := s.Unsteady() != ""; is != was {
			was = is
			w.Changed()
		}
	}
}

// chooseWitnesses returns the servers that follow self, in a ring.
func chooseWitnesses(self string, servers []string) []string {
	i, _ := slices.BinarySearch(servers, self)
	ring := slices.DeleteFunc(slices.Concat(servers[i:], servers[:i]), func(address string) bool { return address == self })
	if len(ring) < 2 {
		return nil
	}
	return ring[:min(len(ring), witnesses)]
}

// keepPinging times each ping from when it was due, since a process that stands still sends none.
func (s *Steadiness) keepPinging(ctx context.Context, w Watching, address string) {
	ping, hangUp := w.Connect(address)
	defer hangUp()
	link := new(witnessLink)
	s.mu.Lock()
	if s.links == nil {
		s.links = map[string]*witnessLink{}
	}
	s.links[address] = link
	s.mu.Unlock()
	dice := rand.New(rand.NewPCG(0, 0)) // A fixed gap could keep step with a stutter, and never meet it.
	for due := time.Now(); retry.Sleep(ctx, time.Until(due)); {
		attempt, cancel := context.WithTimeout(ctx, pingTimeout)
		echoed, err := ping(attempt)
		cancel()
		gap := s.record(link, time.Since(due), echoed, err)
		due = time.Now().Add(gap/2 + time.Duration(dice.Int64N(int64(gap))))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.links, func(_ string, other *witnessLink) bool { return other == link })
}

// record takes in a ping, and returns the gap before the next.
func (s *Steadiness) record(l *witnessLink, took time.Duration, echoed *Echoed, failure error) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if failure != nil {
		*l = witnessLink{}
		return calmGap
	}
	if l.heard.IsZero() {
		l.quickest = took
	}
	// The quickest creeps up, so that a route that has become longer stops counting.
	l.quickest = min(took, l.quickest+time.Since(l.heard)/1000)
	l.heard, l.steady, l.stolen = time.Now(), echoed.GetMayWitness(), echoed.GetStolen()
	if took > l.quickest+stallAt {
		s.stallAt = l.heard
		l.lost()
		l.stalls = append(l.stalls, stall{l.heard, took})
	}
	if time.Since(s.stallAt) < stallWindow && time.Since(s.busyAt) > stallWindow {
		return alertGap
	}
	return calmGap
}

// judge finds this server unsteady if its links to two steady witnesses are bad, and none is free of stalls.
func (s *Steadiness) judge(busy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if busy {
		s.busyAt = time.Now()
	}
	if time.Since(s.busyAt) < stallWindow {
		return
	}
	bad, least := 0, stallWindow
	for _, l := range s.links {
		if l.heard.IsZero() {
			continue
		}
		lost := l.lost()
		least = min(least, lost)
		if l.steady && len(l.stalls) >= leastStalls && lost.Seconds() >= badShare*stallWindow.Seconds() {
			bad++
		}
	}
	if bad >= 2 && least > 0 {
		s.verdict = fmt.Sprintf("its calls to other servers stalled for %.1f of %.0f s, and their own did not",
			least.Seconds(), stallWindow.Seconds())
		s.until = time.Now().Add(unsteadyFor)
	}
}

// Echo implements PeerServer.
func (s Service) Echo(context.Context, *EchoRequest) (*Echoed, error) {
	return s.Steadiness.echo(), nil
}

// Pinger is Watching.Connect.
func (p *Peers) Pinger(address string) (ping func(context.Context) (*Echoed, error), hangUp func()) {
	conn, err := p.cfg.Dial(address)
	if err != nil {
		return func(context.Context) (*Echoed, error) { return nil, err }, func() {}
	}
	ping = func(ctx context.Context) (*Echoed, error) { return NewPeerClient(conn).Echo(ctx, new(EchoRequest)) }
	return ping, func() { conn.Close() }
}
