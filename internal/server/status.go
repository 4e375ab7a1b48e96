package server

import (
	"context"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/release"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Status implements api.AdminServer.
func (s *Server) Status(ctx context.Context, _ *api.StatusRequest) (*api.ServerStatus, error) {
	status := s.Describe()
	status.Tokens = access.From(ctx).Usage()
	if access.From(ctx).Administers() {
		status.FailedSaves = s.failedSaves.list(time.Now())
	}
	if t := s.tree.Load(); t != nil {
		status.Store.RefusedTokens = t.counter.refusedTokens(access.From(ctx))
	}
	return status, nil
}

// Describe answers from memory, and never waits.
func (s *Server) Describe() *api.ServerStatus {
	view, _ := s.cfg.Register.Watch()
	status := &api.ServerStatus{
		Address: s.cfg.Address, Committer: view.Leader, Servers: s.allServers(), Draining: s.draining.Err() != nil,
		Counters: s.Counters(), Store: s.describeStore(), Console: s.cfg.Console,
		WriteLatency: s.latency.write.Describe(), ReadLatency: s.latency.read.Describe(),
		Build: release.Build(), WritesFormat: commitlog.Format, TreeFormat: uint32(s.treeFormat()),
	}
	if root, err := commitlog.DecodeRoot(view.Value); err == nil {
		status.Replicated, status.Stored = root.Replicated, root.Stored()
	}
	status.ExpiringTokens = s.tokenGate.Load().Expiring()
	status.Unsteady = s.steadiness.Unsteady()
	status.ClockAheadMs = s.clock.aheadMs()
	s.probed.Load().describe(status.Store)
	fitness := s.fitness.Load()
	if fitness.err != nil && fitness.checked() {
		status.Store.Trouble = fitness.err.Error()
		status.Store.Denied = fitness.denied()
	}
	if t := s.tree.Load(); t != nil { // These may be why it is not ready.
		status.StoppedByRecovery, status.RolledBack = t.marker.Stopped(), t.rollback.Evidence()
		status.CheckingDisks = t.rollback.Waiting()
		if err := t.rollback.Failure(); err != nil && status.Store.Trouble == "" {
			status.Store.Trouble = strings.ToValidUTF8(err.Error(), "?")
		}
		for _, damage := range t.log.BlockStore.Damage() {
			status.Damage = append(status.Damage, &api.DamagedBlock{Block: damage.Ref.String(), Spared: damage.Spared})
		}
	}
	if t, err := s.ready(); err == nil && fitness.checked() && t.rollback.AllowsReads() {
		state := t.replica.Current()
		status.Checkpoints = t.committer.DescribeCheckpoints(state)
		status.Writes = t.committer.DescribeWrites(state)
		status.Ready, status.Committing = true, t.committer.Accepting()
		status.Version, status.Epoch, status.Checkpointed = state.Number, uint64(state.Head.Epoch.Number), state.Checkpoint.Number
		if err := t.replica.Stuck(); err != nil {
			status.Stuck = strings.ToValidUTF8(err.Error(), "?")
		}
		resident := catalog.Open(t.log.BlockStore.Resident(), state.Catalog) // the rest is not worth waiting for
		status.Horizon, _ = resident.Horizon()
		if version, _ := oldestSkipped(resident); version != 0 {
			status.SkippedWrites = commitlog.SkippedName(version)
		}
		off, _ := catalog.Settings.Get(resident, catalog.CollectionOffKey)
		status.CollectionOff = off.Value != nil
		backups, _ := catalog.Backups.Get(resident, catalog.SingleBackups)
		status.Backups = uint32(len(backups.Value.GetLeases()))
		if t.collector.HeldByFollower() {
			status.Backups++
		}
		if kept, err := resident.Retention(); err == nil {
			status.Retention = describeRetention(kept)
		}
		status.AskedRetention = describeRetention(s.cfg.askedRetention())
		status.Upkeep = t.collector.Describe()
	}
	return status
}

func (s *Server) describeStore() *api.StoreStatus {
	stats := s.meter.Stats()
	inFlight, delivered := s.link.Load()
	store := &api.StoreStatus{
		ByVerb: make(map[string]*api.Traffic),
		PutUs:  uint64(stats.PutLatency.Microseconds()), GetUs: uint64(stats.GetLatency.Microseconds()),
		FailingMs:   uint64(max(stats.Failing(), s.storeSilence()).Milliseconds()),
		Full:        s.full.Load(),
		RoundTripUs: s.storeTrip.Load().us(), SpacingUs: uint64(s.link.Spacing(uplink.Urgent).Microseconds()),
		Congested: s.link.Congested(uplink.Urgent), BytesInFlight: uint64(inFlight), BytesPerSecond: uint64(delivered),
	}
	if last := s.uploadFoundFull.Load(); last != nil {
		store.UploadFoundFull = time.Since(*last) < uploadFullMemory
	}
	if stats.PutError != nil {
		store.PutError = strings.ToValidUTF8(stats.PutError.Error(), "?")
	}
	for verb, t := range stats.ByVerb {
		store.ByVerb[string(verb)] = &api.Traffic{
			Requests: uint64(t.Requests), Bytes: uint64(t.Bytes), Missing: uint64(t.Missing), Errors: uint64(t.Errors),
		}
	}
	return store
}

// Check returns nil if a client should be sent here: the server could answer a linearizable read just now,
// and the store accepts it.
func (s *Server) Check(ctx context.Context) error {
	if err := s.stopped(); err != nil {
		return err
	}
	if s.draining.Err() != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "this server is stopping")
	}
	if err := s.fitness.Load().refusal(); err != nil {
		return err
	}
	t, err := s.ready()
	if err == nil {
		_, err = t.replica.Latest(ctx)
	}
	return err
}

func (c *call) observe() {
	if latency := &c.session.server.latency; c.response.GetOutcome() != nil {
		latency.write.Observe(c.began)
	} else {
		latency.read.Observe(c.began)
	}
}

// Counters returns the server's totals and gauges by name.
func (s *Server) Counters() map[string]uint64 {
	counters := map[string]uint64{
		"reads": s.reads.Load(), "polls": s.polls.Load(), "sessions": uint64(s.crowd.Sessions.Load()),
		"members": uint64(len(s.memberList())), "voters": s.voters.Load(),
		"cpu_us": uint64(cpuTime().Microseconds()), "rss_bytes": residentBytes(),
	}
	counters["pages_paced"], counters["transactions_paced"] = s.storms.Scans.Paced.Load(), s.storms.Loads.Paced.Load()
	counters["handover_bytes"] = uint64(s.handover.Held())
	if s.visibility.hides.Load() {
		counters["store_hides"] = 1
	}
	if disk := s.cfg.DiskCache; disk != nil {
		counters["disk_cache_hits"], counters["disk_cache_failures"] = disk.Reads.Load(), disk.Failures.Load()
		counters["disk_cache_bytes"] = uint64(disk.Held())
	}
	t := s.tree.Load()
	if t == nil {
		return counters
	}
	c, d, g := t.committer, t.log.BlockStore, t.collector
	for name, counter := range map[string]interface{ Load() uint64 }{
		"epochs": &c.Epochs, "swings": &c.Swings, "commits": &c.Commits, "checkpoints": &c.Checkpoints, "writes": &c.Writes,
		"writes_rechecked": &c.Rechecked, "writes_parked": &c.Parked, "writes_shed": &c.Shed, "recalls": &c.Recalls,
		"announcements":      &c.Announced,
		"checkpoints_failed": &c.CheckpointFailures, "reply_cache_bytes": &c.ReplyBytes,
		"checkpoint_us": &c.CheckpointMicros, "collections_finished": &g.Finished, "collection_us": &g.Micros,
		"writes_serial": &c.Serial, "commit_loop_us": &c.LoopMicros, "replay_us": &t.replica.Replayed().Micros,
		"changes_replayed": &t.replica.Replayed().Changes, "changes_replayed_serially": &t.replica.Replayed().Serial,
		"block_reads": &d.BlockReads, "peer_reads": &d.PeerReads,
		"collections": &g.Collections, "collections_full": &g.Full, "collections_failed": &g.Failed,
		"gc_traced_blocks": &g.TracedBlocks, "gc_traced_bytes": &g.TracedBytes, "gc_copied_bytes": &g.CopiedBytes,
		"gc_deleted_objects": &g.DeletedObjects, "gc_deleted_bytes": &g.DeletedBytes, "trash_expired": &g.ExpiredTrash,
		"gc_audits": &g.Audits, "copies_repaired": &t.mender.Written,
	} {
		counters[name] = counter.Load()
	}
	backlog := g.Backlog()
	counters["gc_garbage_waiting_ms"] = uint64(backlog.GarbageWaiting.Milliseconds())
	counters["gc_audit_age_ms"] = uint64(backlog.AuditAge.Milliseconds())
	counters["backup_age_ms"] = uint64(backlog.BackupAge.Milliseconds())
	counters["backup_follower_age_ms"] = uint64(backlog.FollowerAge.Milliseconds())
	if backlog.Miscounted {
		counters["gc_miscounted"] = 1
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
