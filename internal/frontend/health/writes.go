package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// slowPut is the average beyond which hedging no longer hides the store from writers.
	slowPut = 250 * time.Millisecond
	// throttledSpacing is twice the usual time between commits.
	throttledSpacing = 30 * time.Millisecond
	// A commit that has waited for slowCommit is no mere bad luck, and one that has waited for stalledCommit has clients worried.
	slowCommit, stalledCommit = time.Second, 5 * time.Second
)

// examineWrites says why a server's commits fail, stall or are slow.
func examineWrites(s Server) Finding {
	store, writes := s.Status.GetStore(), s.Status.GetWrites()
	put := time.Duration(store.GetPutUs()) * time.Microsecond
	waiting := time.Duration(writes.GetWaitingMs()) * time.Millisecond
	trip := time.Duration(store.GetRoundTripUs()) * time.Microsecond
	spacing := time.Duration(store.GetSpacingUs()) * time.Microsecond
	const checkStore = "Check the store, and the network between it and the servers. Writes resume by themselves."
	switch {
	case writes.GetFailure() != "":
		return Finding{
			Grave: true, Advice: checkStore,
			Problem: fmt.Sprintf("writes fail: %s could not store a commit: %s", s.Address, cmp.Or(store.GetPutError(), writes.GetFailure())),
		}
	case !s.Status.GetCommitting():
	case waiting >= slowCommit && store.GetPutError() != "":
		return Finding{Grave: true, Problem: "writes stall, because the store fails PUTs: " + store.GetPutError(), Advice: checkStore}
	case spacing > throttledSpacing && waiting < stalledCommit:
		return Finding{
			Problem: fmt.Sprintf("the store throttles PUTs, so commits are %v apart", spacing.Round(time.Millisecond)),
			Advice:  "Nothing is lost. Raise the store's limit on requests, or find what else uses it up.",
		}
	case trip > slowPut && trip > put/2 && waiting < stalledCommit: // A thin link delays large requests far more than small ones.
		return Finding{
			Problem: fmt.Sprintf("writes are slowed by the store, which takes %v or more to answer even a small request of %s",
				trip.Round(time.Millisecond), s.Address),
			Advice: "If another member is answered much sooner, it takes over within seconds. Otherwise check the store's load, and the network.",
		}
	case store.GetCongested() && store.GetBytesPerSecond() > 0 && max(put, waiting) > slowPut:
		return Finding{
			Problem: fmt.Sprintf("writes are slowed by the link from %s to the store: it carries about %.0f Mbit/s, and %.1f MiB are on their way",
				s.Address, float64(store.GetBytesPerSecond())*8/1e6, float64(store.GetBytesInFlight())/(1<<20)),
			Advice: `Nothing is lost. Write less at a time, or widen the link. See "A thin link to the store" in docs/operate/troubleshooting.md.`,
		}
	case waiting >= slowCommit:
		return Finding{
			Grave: waiting >= stalledCommit, Advice: checkStore,
			Problem: fmt.Sprintf("writes stall: a commit of %s has waited %v for the store or the register", s.Address, waiting.Round(time.Second)),
		}
	case put > slowPut:
		return Finding{
			Problem: fmt.Sprintf("the store takes %v for a PUT", put.Round(time.Millisecond)),
			Advice:  "Every write waits for a PUT. Check the store's load and the committer's network.",
		}
	}
	return fine
}

func (c Cluster) examineSpace() Finding {
	const advice = "Raise the bucket's quota, or delete files, empty the trash and run 'coppice gc'. Writes resume by themselves. " +
		`See "A full bucket" in docs/operate/troubleshooting.md.`
	var refused []string
	for _, s := range c.Servers {
		refused = append(refused, s.Status.GetStore().GetRefusedTokens()...)
	}
	slices.Sort(refused)
	switch {
	case c.any(func(s Server) bool { return s.Status.GetStore().GetFull() }):
		return Finding{Grave: true, Problem: "the bucket is full, so only deletes are taken", Advice: advice}
	case len(refused) > 0:
		const problem = "the bucket is nearly full, so these tokens, which have of late stored more than their quotas, can only delete: "
		return Finding{Problem: problem + strings.Join(slices.Compact(refused), ", "), Advice: advice}
	case c.any(func(s Server) bool { return s.Status.GetStore().GetUploadFoundFull() }):
		return Finding{Problem: "a client says that the bucket had no room for an upload in the last few minutes", Advice: advice}
	}
	return fine
}
