package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxLag is a few seconds of commits. Servers are not asked at the same instant, so a little lag means nothing.
	maxLag = 300
	// slowPut is the average beyond which hedging no longer hides the store from writers.
	slowPut = 250 * time.Millisecond
	// failingFor tells an outage from a run of bad luck.
	failingFor = time.Second
)

// Finding is something amiss, and what to do about it.
type Finding struct {
	Grave   bool   `json:"grave"` // clients are failing
	Problem string `json:"problem"`
	Advice  string `json:"advice"`
}

type findings []Finding

func (f *findings) add(grave bool, advice, format string, args ...any) {
	*f = append(*f, Finding{Grave: grave, Problem: fmt.Sprintf(format, args...), Advice: advice})
}

func (c Cluster) examine() []Finding {
	var f findings
	switch {
	case c.any(func(s Server) bool { return s.Err == nil }):
	case c.any(func(s Server) bool { return api.CodeOf(s.Err) == api.Code_DENIED }):
		f.add(true, "Check COPPICE_TOKEN.", "the servers refuse this token")
		return f
	default:
		f.add(true, "Check COPPICE_SERVER and COPPICE_CA, the network, and that the servers are running.", "no server answers")
		return f
	}
	c.examineRegister(&f)
	for _, s := range c.Servers {
		c.examineServer(&f, s)
		c.examineStore(&f, s)
	}
	if c.any(func(s Server) bool { return s.Status.GetCollectionOff() }) {
		f.add(false, "Once 'coppice fsck' is clean, run 'coppice gc --resume'.", "collection is off, so the bucket only grows")
	}
	grave := slices.DeleteFunc(slices.Clone(f), func(f Finding) bool { return !f.Grave })
	return append(grave, slices.DeleteFunc(f, func(f Finding) bool { return f.Grave })...)
}

func (c Cluster) any(test func(Server) bool) bool { return slices.ContainsFunc(c.Servers, test) }

func (c Cluster) examineRegister(f *findings) {
	switch {
	case c.Members == 0 && !c.Serving():
		f.add(true, "For a new cluster, run 'coppice init --peers'. If the bucket has a tree, do not: start its members, or if their disks are gone for good, run 'coppice recover'.",
			"the servers have no tree")
	case c.Members > 0 && !c.Quorum:
		f.add(true, `Start the missing members with their disks as they are, and restart no other. Nothing is lost meanwhile. If they are gone for good, see "A lost quorum" in docs/operations.md.`,
			"writes and linearizable reads are refused: %s", c.waiting)
	case !c.any(func(s Server) bool { return s.Status.GetCommitting() || s.Err != nil }):
		f.add(true, "This passes within seconds, unless the leader cannot write to the store: see its log.", "no server is committing")
	case c.Voters < c.Members && c.Voters == c.Members/2+1:
		f.add(false, "Stop no other member until they all vote again.", "one more failure would lose the quorum: %s", c.waiting)
	}
}

func (c Cluster) examineServer(f *findings, s Server) {
	switch {
	case s.Err != nil && !c.Quorum: // the register's finding has named it, and it must not be wiped lightly
	case s.Err != nil:
		f.add(false, `Start it again. If it is gone for good, see "Replacing a node" in docs/operations.md.`,
			"%s does not answer", s.Address)
	case !s.Status.GetReady() && c.Quorum:
		f.add(false, "Wait for it to read the newest commits. If that lasts, its log says what it waits for.", "%s has not loaded the tree", s.Address)
	case s.Lag > maxLag:
		f.add(false, "Its reads are slow, never wrong. Check its processor, its memory, and its way to the store and to the committer.",
			"%s is %d versions behind", s.Address, s.Lag)
	}
}

func (c Cluster) examineStore(f *findings, s Server) {
	store := s.Status.GetStore()
	failing, put := time.Duration(store.GetFailingMs())*time.Millisecond, time.Duration(store.GetPutUs())*time.Microsecond
	switch {
	case failing >= failingFor:
		f.add(s.Status.GetCommitting() || c.Committer == "", "Check the store, this server's credentials for it, and the network between them. The server's log has the error.",
			"the store has failed every request of %s for %v", s.Address, failing.Round(time.Second))
	case put > slowPut && s.Status.GetCommitting():
		f.add(false, "Every write waits for a PUT. Check the store's load and the committer's network.",
			"the store takes %v for a PUT", put.Round(time.Millisecond))
	}
}
