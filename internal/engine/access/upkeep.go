package access

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// The gate's upkeep goes in rounds, and its other times are counted in those.
const (
	round = time.Second
	// logEvery spaces the lines of each kind about one token.
	logEvery = 60
	// limitedFor is how long after its last refusal a token is reported as being at a limit.
	limitedFor = 60
	// countLeasesEvery spaces the scans of the leases, unless a token is near its limit.
	countLeasesEvery = 30
	// lookupTimeout bounds a round's wait for the catalog.
	lookupTimeout = 30 * time.Second
	// inUseFor is how long after its last request a token counts as being in use. It covers a weekly job.
	inUseFor = 8 * 24 * 60 * 60
	// maxReported bounds the tokens in a server's status.
	maxReported = 256
	// strangers is the name under which callers without a valid token are counted. No token can have it.
	strangers = "(no valid token)"
)

// history is what the upkeep remembers of an account.
type history struct {
	requests, denied, limited logged
	seenLimited               uint64 // This was the count of refusals in the last round.
	limitedUntil              uint64 // a round
	endedRounds               int
}

// logged says how much of a counter is in the log.
type logged struct{ count, quietUntil uint64 }

// due returns what a counter has gained, if it is time to log that, and otherwise 0.
func (l *logged) due(count, now uint64) uint64 {
	gain := count - l.count
	if gain == 0 || now < l.quietUntil {
		return 0
	}
	*l = logged{count, now + logEvery}
	return gain
}

// Run logs what tokens do, counts their leases, and closes the connections of those that have ended.
func (g *Gate) Run(ctx context.Context, logger *slog.Logger) {
	for retry.Sleep(ctx, round) {
		g.mu.Lock()
		g.round++
		now := g.round
		passes := slices.Collect(maps.Values(g.passes))
		g.mu.Unlock()

		attempt, cancel := context.WithTimeout(ctx, lookupTimeout)
		g.log(logger, strangers, g.strangers)
		recount := false
		for _, p := range passes {
			g.log(logger, p.Name(), p.account)
			p.hangUpIfEnded(attempt, logger)
			urgent := max(p.account.leases.held.Load(), p.account.pins.held.Load()) >= p.account.leases.limit/2
			stale := p.account.leasesStale.Load()
			if stale && urgent || (stale || urgent) && now%countLeasesEvery == 0 {
				recount = true
			}
		}
		if recount {
			g.recountLeases(attempt, passes)
		}
		cancel()
	}
}

func (g *Gate) log(logger *slog.Logger, name string, a *account) {
	g.mu.Lock()
	h := &a.history
	count := a.limited.Load()
	if count != h.seenLimited {
		h.seenLimited = count
		h.limitedUntil = g.round + limitedFor
	}
	limited := h.limited.due(count, g.round)
	denied := h.denied.due(a.denied.Load(), g.round)
	requests := h.requests.due(a.requests.Load(), g.round)
	g.mu.Unlock()

	if limited > 0 {
		logger.Warn("a token is at a limit", "token", name, "refused", limited, "last", a.lastLimit.Load().GetDetail())
	}
	if denied > 0 {
		logger.Warn("denied a token's requests", "token", name, "denied", denied, "last", brief(a.lastDenial.Load()))
	}
	if requests > 0 {
		logger.Info("a token was used", "token", name, "requests", requests, "connections", a.connections.held.Load())
	}
}

// brief cuts an error short, since its path is the caller's choice.
func brief(err *api.Error) string {
	const most = 512
	if err == nil {
		return ""
	}
	text := err.Error()
	return text[:min(len(text), most)]
}

func (p *Pass) hangUpIfEnded(ctx context.Context, logger *slog.Logger) {
	a := p.account
	connections := a.connections.held.Load()
	if connections == 0 {
		return
	}
	denial := p.live(ctx)
	ended := denial.GetCode() == api.Code_DENIED || denial == errMayBeRenewed
	p.gate.mu.Lock()
	a.history.endedRounds++
	if !ended { // It may have been renewed or confirmed.
		a.history.endedRounds = 0
	}
	rounds := a.history.endedRounds
	p.gate.mu.Unlock()
	hangUpAfter := int(p.gate.Limits.orDefaults().Linger / round)
	if rounds == hangUpAfter+1 {
		logger.Info("closing the connections of a token that has ended", "token", p.Name(), "connections", connections)
	}
	if rounds > hangUpAfter {
		a.hangUp()
	}
}

// recountLeases replaces the tokens' estimates by what the catalog holds. If that cannot be read, they stay.
func (g *Gate) recountLeases(ctx context.Context, passes []*Pass) {
	before := make([]leaseCount, len(passes))
	for i, p := range passes {
		before[i] = leaseCount{p.account.leases.held.Load(), p.account.pins.held.Load()}
	}
	counts, err := countLeases(g.tree.Catalog(ctx, g.tree.Current()))
	if err != nil {
		return
	}
	for i, p := range passes {
		p.account.leasesStale.Store(false)
		p.account.leases.held.Add(counts[p.Name()].leases - before[i].leases)
		p.account.pins.held.Add(counts[p.Name()].pins - before[i].pins)
	}
}

type leaseCount struct{ leases, pins int64 }

func countLeases(b catalog.Catalog) (map[string]leaseCount, error) {
	counts := map[string]leaseCount{}
	count := func(who string, isPin bool) {
		c := counts[who]
		if isPin {
			c.pins++
		} else {
			c.leases++
		}
		counts[who] = c
	}
	for row, err := range catalog.Leases.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		count(row.Value.GetWho(), row.Value.GetPinned() != 0)
	}
	for row, err := range catalog.ClaimLeases.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		if !row.Value.GetEnded() {
			count(row.Value.GetWho(), false)
		}
	}
	return counts, nil
}

// Usage describes the tokens that this server has seen, to the admin of "/". Any other caller is told of its own.
// Those at a limit come first, then those that are expiring, and then the busiest.
func (p *Pass) Usage() []*api.TokenUsage {
	if p == nil || p.gate == nil {
		return nil
	}
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if !p.has(admin, "/") {
		return []*api.TokenUsage{p.describe()}
	}
	all := []*api.TokenUsage{g.strangers.describe(strangers, g.round)}
	for _, other := range g.passes {
		all = append(all, other.describe())
	}
	slices.SortFunc(all, func(a, b *api.TokenUsage) int {
		return cmp.Or(
			cmp.Compare(b.GetAtLimit(), a.GetAtLimit()),
			cmp.Compare(b.GetExpiresInMs(), a.GetExpiresInMs()),
			cmp.Compare(b.GetRequests()+b.GetDenied(), a.GetRequests()+a.GetDenied()),
		)
	})
	return all[:min(len(all), maxReported)]
}

// Expiring counts the tokens that are in use on this server and near their end. A nil Gate has none.
func (g *Gate) Expiring() (count uint32) {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.passes {
		if p.expiresIn() > 0 {
			count++
		}
	}
	return count
}

// expiresIn returns 0 unless the token is in use and near its end. It needs Gate.mu.
func (p *Pass) expiresIn() time.Duration {
	_, nearEnd := timeLeft(p.newest(), p.gate.now())
	used := p.account.history.requests
	inUse := p.account.connections.held.Load() > 0 || used.count > 0 && p.gate.round < used.quietUntil+inUseFor
	if !nearEnd || !inUse {
		return 0
	}
	hurried, cancel := context.WithCancel(context.Background())
	cancel()
	_ = p.findRenewal(hurried) // A status never waits for the catalog, and goes by what is known.
	left, nearEnd := timeLeft(p.newest(), p.gate.now())
	if !nearEnd || p.newest().GetRevokedMs() != 0 {
		return 0
	}
	return left
}

// describe needs Gate.mu.
func (p *Pass) describe() *api.TokenUsage {
	usage := p.account.describe(p.Name(), p.gate.round)
	usage.ExpiresInMs = p.expiresIn().Milliseconds()
	return usage
}

// describe needs Gate.mu.
func (a *account) describe(name string, now uint64) *api.TokenUsage {
	usage := &api.TokenUsage{
		Name: name, Requests: a.requests.Load(), Denied: a.denied.Load(), Limited: a.limited.Load(),
		MemoryBytes: a.memory.held.Load(), Connections: a.connections.held.Load(), Watchers: a.watchers.held.Load(), Calls: a.calls.held.Load(),
	}
	if usage.GetLimited() != a.history.seenLimited || now < a.history.limitedUntil {
		usage.AtLimit = a.lastLimit.Load().GetDetail()
	}
	return usage
}
