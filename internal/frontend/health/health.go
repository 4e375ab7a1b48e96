// Package health asks every server how it is, and says what that means and what
// to do about it. It serves `coppice status` and the console, and needs no quorum.
package health

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// Cluster is all that a survey has learned.
type Cluster struct {
	Servers   []Server
	Committer string // empty if no server says that it commits
	Version   uint64 // the newest that any server has
	// Members is 0 if the register's members are not known.
	Members, Voters int
	Quorum          bool
	Findings        []Finding // the gravest first

	waiting string // the register's own account of what is amiss
}

// Server is one server's report, set against the others'.
type Server struct {
	admin.Report
	Member *api.Member // nil if it only follows
	Lag    uint64      // versions behind the newest
}

// Survey waits up to three times config.Timeout for servers that do not answer.
func Survey(ctx context.Context, config client.Config) Cluster {
	var (
		membership *api.Membership
		group      sync.WaitGroup
	)
	group.Go(func() { membership = askMembers(ctx, config) })
	reports := admin.Servers(config).Survey(ctx)
	group.Wait()
	if !config.NoDiscovery {
		config.Servers, config.NoDiscovery = unasked(membership, reports), true
		reports = append(reports, admin.Servers(config).Survey(ctx)...)
	}
	return Judge(reports, membership)
}

// unasked returns the members that no server has told of, as happens just after one is added.
func unasked(membership *api.Membership, reports []admin.Report) (addresses []string) {
	for _, m := range membership.GetMembers() {
		itsOwn := func(r admin.Report) bool {
			return r.Address == m.GetAddress() || r.Status.GetAddress() == m.GetAddress()
		}
		if !slices.ContainsFunc(reports, itsOwn) {
			addresses = append(addresses, m.GetAddress())
		}
	}
	return addresses
}

// askMembers returns nil if no server answers.
func askMembers(ctx context.Context, config client.Config) *api.Membership {
	if len(config.Servers) == 0 {
		return nil
	}
	answers := make([]*api.Membership, len(config.Servers))
	var group sync.WaitGroup
	for i, address := range config.Servers {
		one := config
		one.Servers = []string{address}
		group.Go(func() { answers[i], _ = admin.Servers(one).Members(ctx) }) // the server's own report has the reason
	}
	group.Wait()
	return reconcile(config.Servers, answers)
}

// reconcile returns the gloomiest answer that shows a quorum, since two members may both reach the leader
// and not each other. If none shows one, it returns the best. That nothing is amiss takes the word of all.
func reconcile(servers []string, answers []*api.Membership) *api.Membership {
	best, worst := 0, -1 // The worst is of those with a quorum.
	var doubt string
	for i, answer := range answers {
		voters, quorum := count(answer)
		if most, _ := count(answers[best]); voters > most || answer != nil && len(answers[best].GetMembers()) == 0 {
			best = i
		}
		if quorum && (worst < 0 || missing(answer) > missing(answers[worst])) {
			worst = i
		}
		if !quorum {
			doubt = servers[i] + " does not confirm that it reaches a quorum of the members"
		}
	}
	if worst < 0 {
		return answers[best]
	}
	if missing(answers[worst]) > missing(answers[best]) {
		answers[worst].Waiting = "as " + servers[worst] + " sees it, " + answers[worst].GetWaiting()
	}
	answers[worst].Waiting = cmp.Or(answers[worst].GetWaiting(), doubt)
	return answers[worst]
}

func missing(membership *api.Membership) int {
	voters, _ := count(membership)
	return len(membership.GetMembers()) - voters
}

// count returns how many members vote, and whether they are a majority and have a leader.
func count(membership *api.Membership) (voters int, quorum bool) {
	members := membership.GetMembers()
	for _, m := range members {
		if m.GetVotes() {
			voters++
		}
	}
	return voters, voters > len(members)/2 && slices.ContainsFunc(members, (*api.Member).GetLeads)
}

// Judge makes a Cluster of the servers' answers. The membership may be nil.
func Judge(reports []admin.Report, membership *api.Membership) Cluster {
	c := Cluster{Members: len(membership.GetMembers()), waiting: membership.GetWaiting()}
	members := make(map[string]*api.Member)
	for _, m := range membership.GetMembers() {
		members[m.GetAddress()] = m
	}
	c.Voters, c.Quorum = count(membership)
	for _, r := range reports {
		c.Version = max(c.Version, r.Status.GetVersion())
	}
	for _, r := range reports {
		s := Server{Report: r, Member: members[cmp.Or(r.Status.GetAddress(), r.Address)]}
		if r.Status.GetReady() {
			s.Lag = c.Version - r.Status.GetVersion()
		}
		if r.Status.GetCommitting() {
			c.Committer = r.Address
		}
		c.Servers = append(c.Servers, s)
	}
	slices.SortFunc(c.Servers, func(a, b Server) int { return cmp.Compare(a.Address, b.Address) })
	c.Findings = c.examine()
	return c
}

// Serving reports whether some server is ready and knows of a committer.
func (c Cluster) Serving() bool {
	return slices.ContainsFunc(c.Servers, func(s Server) bool { return s.Status.GetReady() && s.Status.GetCommitter() != "" })
}

// Whole reports whether every server serves and every member votes, so that any one may be stopped.
func (c Cluster) Whole() bool {
	led := c.Committer != "" || c.awaitsUpgrade()
	return c.Quorum && c.Voters == c.Members && c.waiting == "" && led && !slices.ContainsFunc(c.Servers, func(s Server) bool {
		return !s.Status.GetReady() || s.Status.GetDraining() || s.Status.GetCommitter() == "" || s.Status.GetStuck() != "" ||
			s.lags() || s.Status.GetStore().GetTrouble() != "" || s.storeFailing() >= failingFor || c.outdated(s)
	})
}

// State says what the server is doing, in a word or two.
func (s Server) State() string {
	switch {
	case api.CodeOf(s.Err) == api.Code_DENIED:
		return "denies access"
	case s.Err != nil:
		return "down"
	case s.Status.GetStoppedByRecovery(), s.Status.GetRolledBack() != "":
		return "stopped for good"
	case s.Status.GetDraining():
		return "stopping"
	case s.Status.GetStore().GetDenied():
		return "store denies"
	case !s.Status.GetReady():
		return "starting"
	case s.Status.GetCommitting():
		return "committing"
	case s.Status.GetCommitter() == "":
		return "no committer"
	}
	return "following"
}

// Role says what part the server has in the register.
func (s Server) Role() string { return Role(s.Member) }

// Role says in a word what a member of the register is doing. A server that is none has a dash.
func Role(m *api.Member) string {
	switch {
	case m == nil:
		return "-"
	case !m.GetReachable():
		return "absent"
	case m.GetLeads():
		return "leads"
	case m.GetVotes():
		return "votes"
	}
	return "rejoining"
}

// StoreTraffic adds up the server's requests to the store, and those that failed.
func (s Server) StoreTraffic() (requests, failed uint64) {
	for _, t := range s.Status.GetStore().GetByVerb() {
		requests, failed = requests+t.GetRequests(), failed+t.GetErrors()
	}
	return requests, failed
}
