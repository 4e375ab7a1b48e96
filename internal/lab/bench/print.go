package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/lab/load"
)

// String lays the report out for a person.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-10s "+format+"\n", append([]any{label}, args...)...)
	}
	line(r.Workload, "seed %d, %s store, %d servers, %d workers via %s on %d connections; %.0f s measured, after %.0f s of warm-up",
		r.Seed, r.Store, r.Servers, r.Workers, r.Via, r.Connections, r.DurationS, r.WarmUpS)
	line("answered", "%.0f operations/s of %d offered; %.0f writes/s, of which %.1f%% changed the tree",
		r.OpsPerS, r.Rate, r.WritesPerS, 100*r.ChangedShare)
	if r.Unsent > 0 {
		line("carried", "%.0f operations/s in the measured time, with those left over from the warm-up", r.CarriedPerS)
	}
	line("writes", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms; longest gap %.0f ms",
		r.WriteP50MS, r.WriteP99MS, r.WriteP999MS, r.LongestGapMS)
	if r.ReadP999MS > 0 {
		line("reads", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms", r.ReadP50MS, r.ReadP99MS, r.ReadP999MS)
	}
	line("late", "%d over %v, with %d errors and %d never sent", r.Late, load.Limit, r.Errors, r.Unsent)
	if r.Spared != nil {
		line("fault", "%s: %v", r.Fault, r.Spared)
	}
	label := "analysts"
	for _, name := range slices.Sorted(maps.Keys(r.Analysts)) {
		a := r.Analysts[name]
		line(label, "%-10s %4d times, p99 %5.0f ms, at most %5.0f ms, on up to %d files", name, a.Count, a.P99MS, a.MaxMS, a.MaxFiles)
		label = ""
	}
	line("servers", "%.1f swings/s, %d collections, %.1f µs of CPU an operation, at most %.0f MiB",
		r.SwingsPerS, r.Collections, r.CPUUSPerOp, r.ServerRSSMiB)
	line("", "the committer's loop is %.0f%% busy, and a follower's replay %.0f%%; %.1f%% of that is on one core",
		100*r.CommitterBusy, 100*r.ReplayBusy, 100*r.SerialReplay)
	if r.DiskReadsPerS > 0 {
		line("disks", "%.0f reads/s", r.DiskReadsPerS)
	}
	if r.DiskLimitPerS > 0 {
		line("", "with no other load, the disks gave %.0f such reads a second", r.DiskLimitPerS)
	}
	if r.StorePutsPerS != nil {
		line("store", "%.1f PUT/s (%.1f of metadata), %.1f GET/s, %.0f bytes of metadata a write; it holds %.0f MiB",
			*r.StorePutsPerS, *r.MetadataPutsPerS, *r.StoreGetsPerS, *r.StoreBytesPerWrite, mib(*r.BucketBytes))
	}
	if r.MountCPUUSPerOp > 0 {
		line("mounts", "%.1f µs of CPU, %.2f reads, %.2f polls and %.2f writes an operation",
			r.MountCPUUSPerOp, r.ReadsPerOp, r.PollsPerOp, r.WritesPerOp)
	}
	if r.GhostKiB > 0 {
		line("", "that CPU includes the load's; a ghost took %.0f KiB at the start, and %.0f at the end", r.GhostKiB, r.GhostEndKiB)
	}
	if r.FailedMounts != (FailedMounts{}) {
		line("", "%v", r.FailedMounts)
	}
	if r.RTTMS > 0 {
		line("network", "%v ms more for each round trip, which took %.1f µs of CPU an operation", r.RTTMS, r.RelayCPUUSPerOp)
	}
	if r.StoreCPUUSPerOp != nil {
		line("apart", "%.1f µs of CPU an operation in the load, %.1f in the store", r.LoadCPUUSPerOp, *r.StoreCPUUSPerOp)
	}
	line("audit", "%v", r.Audit)
	line("wrong", "%d", r.Wrong)
	for _, example := range r.Examples {
		line("", "%s", example)
	}
	line("holds", "%v", r.Holds)
	if r.Sustained {
		line("sustained", "true; the bucket changed by %+.1f%% in the last third", 100**r.GarbageGrowth)
	} else {
		line("sustained", "false: %s", strings.Join(r.NotSustained, "; "))
	}
	return b.String()
}

func (a Audit) String() string {
	if !a.Finished {
		return "not finished"
	}
	text := fmt.Sprintf("%d files in %d directories, the bytes of %d, in %.1f s, by %s", a.Files, a.Directories, a.Read, a.Seconds, a.By)
	if a.Restarted {
		text += ", after every server was killed"
	} else {
		text += "; no server was killed, so their memory may have stood in for the store"
	}
	if a.Unread > 0 {
		text += fmt.Sprintf("; %d references by name only, since this store may lack their objects", a.Unread)
	}
	if a.ReadHeld > 0 {
		text += fmt.Sprintf("; the bytes of %d more in the held version", a.ReadHeld)
	}
	if a.Skimmed > 0 {
		text += fmt.Sprintf("; %d of the files by their totals only", a.Skimmed)
	}
	return text
}

func (s Second) String() string {
	return fmt.Sprintf("%4d s %7d ops  write p50 %5.0f p99 %5.0f  read p50 %6.1f p99 %6.1f ms  late %6d  wrong %d  files %d  bucket %.0f MiB  server %.0f MiB",
		s.Second, s.Ops, s.WriteP50MS, s.WriteP99MS, s.ReadP50MS, s.ReadP99MS, s.Late, s.WrongSoFar, s.LiveFiles, mib(s.BucketBytes), s.ServerRSSMiB)
}
