package server

import (
	"context"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
)

// Status implements api.AdminServer.
func (s *Server) Status(context.Context, *api.StatusRequest) (*api.ServerStatus, error) {
	view, _ := s.cfg.Register.Watch()
	status := &api.ServerStatus{Address: s.cfg.Address, Committer: view.Leader, Servers: s.serverList(), Counters: s.Counters()}
	if t, err := s.ready(); err == nil {
		state := t.replica.Current()
		status.Ready, status.Committing = true, t.committer.Accepting()
		status.Version, status.Epoch, status.Folded = state.Number, uint64(state.Head.Epoch.Number), state.Fold.Number
		status.Horizon, _ = books.Open(t.log.Depot.Resident(), state.Books).Horizon() // not worth waiting for
	}
	return status, nil
}

// Counters returns the server's totals and gauges by name.
func (s *Server) Counters() map[string]uint64 {
	counters := map[string]uint64{
		"reads": s.reads.Load(), "sessions": uint64(s.sessions.Load()),
		"cpu_us": uint64(cpuTime().Microseconds()), "rss_bytes": residentBytes(),
	}
	t := s.tree.Load()
	if t == nil {
		return counters
	}
	c, d, g := t.committer, t.log.Depot, t.collector
	for name, counter := range map[string]interface{ Load() uint64 }{
		"terms": &c.Terms, "swings": &c.Swings, "commits": &c.Commits, "folds": &c.Folds, "writes": &c.Writes,
		"writes_rebased": &c.Rebased, "writes_parked": &c.Parked, "writes_shed": &c.Shed,
		"block_reads": &d.BlockReads, "peer_reads": &d.PeerReads,
		"collections": &g.Collections, "collections_full": &g.Full, "collections_failed": &g.Failed,
		"gc_traced_blocks": &g.TracedBlocks, "gc_traced_bytes": &g.TracedBytes, "gc_copied_bytes": &g.CopiedBytes,
		"gc_deleted_objects": &g.DeletedObjects, "gc_deleted_bytes": &g.DeletedBytes,
	} {
		counters[name] = counter.Load()
	}
	return counters
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// residentBytes returns 0 where there is no /proc.
func residentBytes() uint64 {
	statm, _ := os.ReadFile("/proc/self/statm")
	fields := strings.Fields(string(statm))
	if len(fields) < 2 {
		return 0
	}
	pages, _ := strconv.ParseUint(fields[1], 10, 64)
	return pages * uint64(os.Getpagesize())
}
