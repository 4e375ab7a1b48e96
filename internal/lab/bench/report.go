package bench

import (
	"cmp"
	"math"
	"time"

	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/lab/workload"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// minChanged is the share of writes that have to change the tree.
const minChanged = 0.95

// Report is the result of a run. Its figures are of the operations that were
// due during the measured time. Those of servers and store include whatever else they did meanwhile,
// and are divided by the operations that were carried meanwhile.
type Report struct {
	Workload    string   `json:"workload"`
	Via         string   `json:"via"`              // sdk, mount, ghost or s3
	RTTMS       float64  `json:"rtt_ms,omitempty"` // This was added to each round trip with or between servers.
	Seed        uint64   `json:"seed"`
	Rate        int      `json:"rate"`
	Workers     int      `json:"workers"`
	Connections int      `json:"connections"`
	Servers     int      `json:"servers"`
	ServerFlags []string `json:"server_flags,omitempty"`
	ServerCores int      `json:"server_cores,omitempty"`
	Store       string   `json:"store"`  // hostile, calm, altered or unknown
	Tokens      bool     `json:"tokens"` // a client without one is turned away
	PreloadS    float64  `json:"preload_s"`
	WarmUpS     float64  `json:"warmup_s"`
	WarmUpRate  int      `json:"warmup_rate,omitempty"`
	DurationS   float64  `json:"duration_s"`
	Fault       Fault    `json:"fault,omitempty"`
	Spared      *Spared  `json:"spared,omitempty"` // It is nil without a fault.

	// Holds means both p99s within the limit, enough writes that changed the tree, a finished audit and nothing wrong.
	Holds bool `json:"holds"`
	// Sustained means that it held for long enough, with garbage level. NotSustained says what is lacking.
	Sustained    bool     `json:"sustained"`
	NotSustained []string `json:"not_sustained,omitempty"`

	OpsPerS    float64 `json:"ops_per_s"`
	WritesPerS float64 `json:"writes_per_s"`
	// CarriedPerS counts the answers that came during the measured time. Under overload it is the higher figure,
	// since workers then spend part of that time on what was due in the warm-up.
	CarriedPerS float64 `json:"carried_per_s"`
	// An operation without an answer is in the percentiles as one of a minute.
	WriteP50MS   float64 `json:"write_p50_ms"`
	WriteP99MS   float64 `json:"write_p99_ms"`
	WriteP999MS  float64 `json:"write_p999_ms"`
	ReadP50MS    float64 `json:"read_p50_ms"`
	ReadP99MS    float64 `json:"read_p99_ms"`
	ReadP999MS   float64 `json:"read_p999_ms"`
	LongestGapMS float64 `json:"longest_gap_ms"`
	Operations   int64   `json:"operations"` // that were answered
	Late         int64   `json:"late"`       // errors and unsent included
	Errors       int64   `json:"errors"`     // unavailable, overloaded or unknown
	Unsent       int64   `json:"unsent"`     // still behind another of their worker's at the end
	// Shares of the writes that were answered.
	ChangedShare float64 `json:"changed_share"`
	CreateShare  float64 `json:"create_share"`
	RenameShare  float64 `json:"rename_share"`
	LargestRun   int64   `json:"largest_run_files"` // that workers wrote into

	AnalystMaxMS float64            `json:"analyst_max_ms"`
	Analysts     map[string]Actions `json:"analysts,omitempty"`

	SwingsPerS      float64 `json:"swings_per_s"`
	Collections     int     `json:"collections"`
	BlockReadsPerOp float64 `json:"block_reads_per_op"`
	DiskReadsPerS   float64 `json:"disk_reads_per_s"`
	DiskLimitPerS   float64 `json:"disk_limit_per_s,omitempty"` // The idle disks gave so many reads, just before cold.
	CPUUSPerOp      float64 `json:"cpu_us_per_op"`              // of all servers together
	LoadCPUUSPerOp  float64 `json:"load_cpu_us_per_op"`
	ServerRSSMiB    float64 `json:"server_rss_mib"` // the most that any one had

	RelayCPUUSPerOp float64 `json:"relay_cpu_us_per_op,omitempty"` // The processes that add the delay took this.

	// These are only in a run through mounts. Ghosts share the load's process, so theirs is all of its time.
	MountFlags      []string     `json:"mount_flags,omitempty"`
	MountCPUUSPerOp float64      `json:"mount_cpu_us_per_op,omitempty"`
	FailedMounts    FailedMounts `json:"failed_mounts,omitzero"`
	// The load's process grew by so much for each ghost: once they had started, and with all else by the end.
	GhostKiB    float64 `json:"ghost_kib,omitempty"`
	GhostEndKiB float64 `json:"ghost_end_kib,omitempty"`
	// The servers were sent so many reads, polls and writes for each operation.
	ReadsPerOp    float64 `json:"server_reads_per_op,omitempty"`
	PollsPerOp    float64 `json:"server_polls_per_op,omitempty"`
	WritesPerOp   float64 `json:"server_writes_per_op,omitempty"`
	CommitterBusy float64 `json:"committer_busy"` // the share of the time that its loop spent on batches
	ReplayBusy    float64 `json:"replay_busy"`    // likewise, of a follower's replay
	SerialWrites  float64 `json:"serial_write_share"`
	SerialReplay  float64 `json:"serial_replay_share"`

	// These are null where the store's counters, or its process, are out of reach, or it was restarted.
	StoreCPUUSPerOp    *float64 `json:"store_cpu_us_per_op"`
	StorePutsPerS      *float64 `json:"store_puts_per_s"` // hedges, retries and uploads included
	MetadataPutsPerS   *float64 `json:"metadata_puts_per_s"`
	StoreGetsPerS      *float64 `json:"store_gets_per_s"`
	StoreBytesPerWrite *float64 `json:"store_bytes_per_write"` // all but uploads
	BucketBytes        *uint64  `json:"bucket_bytes"`
	PeakBucketBytes    *uint64  `json:"peak_bucket_bytes"`
	GarbageGrowth      *float64 `json:"garbage_growth"` // as a share, from the middle third of the run to the last

	Audit    Audit    `json:"audit"`
	Wrong    int64    `json:"wrong"`
	Examples []string `json:"wrong_examples,omitempty"`
}

// Audit says how the audit was made.
type Audit struct {
	workload.Audited
	By        string  `json:"by"`
	Restarted bool    `json:"restarted"` // every server was killed and started again first
	StartS    float64 `json:"start_s"`   // until its server was ready
	Seconds   float64 `json:"seconds"`   // in all
	Finished  bool    `json:"finished"`
}

// Second holds the operations that ended during one second. The gauges are up to a second older.
type Second struct {
	Second       int     `json:"second"` // not positive during the warm-up
	Ops          int64   `json:"ops"`
	Writes       int64   `json:"writes"`
	WriteP50MS   float64 `json:"write_p50_ms"`
	WriteP99MS   float64 `json:"write_p99_ms"`
	ReadP50MS    float64 `json:"read_p50_ms"`
	ReadP99MS    float64 `json:"read_p99_ms"`
	Late         int64   `json:"late"`
	Errors       int64   `json:"errors"`
	WrongSoFar   int64   `json:"wrong_so_far"`
	LiveFiles    uint64  `json:"live_files"`
	BucketBytes  uint64  `json:"bucket_bytes"`
	ServerRSSMiB float64 `json:"server_rss_mib"`
}

func (r *run) second(s load.Second, g *gauges) Second {
	wrong, _ := r.workload.Wrong()
	return Second{
		Second: int(math.Ceil(s.End.Seconds())), Ops: s.Reads + s.Writes, Writes: s.Writes,
		WriteP50MS: ms(s.Write.P50), WriteP99MS: ms(s.Write.P99), ReadP50MS: ms(s.Read.P50), ReadP99MS: ms(s.Read.P99),
		Late: s.Late, Errors: s.Failed, WrongSoFar: wrong,
		LiveFiles: g.liveFiles.Load(), BucketBytes: g.bucketBytes.Load(), ServerRSSMiB: mib(g.rss.Load()),
	}
}

func (r *Report) describe(o Options, connections int) {
	r.Via = string(cmp.Or(o.Via, workload.ViaSDK))
	r.MountFlags = o.MountFlags
	r.Workload, r.Seed, r.Rate, r.Workers, r.Connections = o.Workload, o.Seed, o.Rate, o.Workers, connections
	r.WarmUpS, r.DurationS, r.Fault = o.WarmUp.Seconds(), o.Duration.Seconds(), o.Fault
	r.WarmUpRate = o.WarmUpRate
}

func (r *Report) measure(duration time.Duration, l load.Result, g *gauges) {
	seconds, writes := duration.Seconds(), float64(l.Writes)
	r.OpsPerS, r.WritesPerS = ratio(float64(l.Reads+l.Writes), seconds), ratio(writes, seconds)
	r.WriteP50MS, r.WriteP99MS, r.WriteP999MS = ms(l.Write.P50), ms(l.Write.P99), ms(l.Write.P999)
	r.ReadP50MS, r.ReadP99MS, r.ReadP999MS = ms(l.Read.P50), ms(l.Read.P99), ms(l.Read.P999)
	r.LongestGapMS = ms(l.LongestGap)
	r.Operations, r.Late, r.Errors, r.Unsent = l.Reads+l.Writes, l.Late, l.Failed, l.Unsent
	r.ChangedShare = ratio(float64(l.Creates+l.Renames+l.Mkdirs), writes)
	r.CreateShare, r.RenameShare = ratio(float64(l.Creates), writes), ratio(float64(l.Renames), writes)

	ops := float64(l.Carried.Reads + l.Carried.Writes) // The counters below are of the same time as these.
	r.CarriedPerS = ratio(ops, seconds)
	r.Servers, r.ServerRSSMiB = len(g.servers), mib(g.peakRSS)
	r.SwingsPerS, r.Collections = ratio(g.counted("swings"), seconds), int(g.counted("collections"))
	r.BlockReadsPerOp, r.CPUUSPerOp = ratio(g.counted("block_reads"), ops), ratio(g.counted("cpu_us"), ops)
	r.CommitterBusy = ratio(g.counted("commit_loop_us"), 1e6*seconds)
	r.ReplayBusy = ratio(g.counted("replay_us"), 1e6*seconds*float64(r.Servers-1))
	r.SerialWrites = ratio(g.counted("writes_serial"), g.counted("writes"))
	r.SerialReplay = ratio(g.counted("changes_replayed_serially"), g.counted("changes_replayed"))
	r.DiskReadsPerS = ratio(g.counted("disk_cache_hits"), seconds)
	r.LoadCPUUSPerOp = ratio(float64((g.last.loadCPU - g.first.loadCPU).Microseconds()), ops)
	r.RelayCPUUSPerOp = ratio(float64((g.last.relayCPU - g.first.relayCPU).Microseconds()), ops)
	if r.Via == string(workload.ViaMount) || r.Via == string(workload.ViaGhost) {
		r.MountCPUUSPerOp = ratio(float64((g.last.frontendCPU - g.first.frontendCPU).Microseconds()), ops)
		r.PollsPerOp = ratio(g.counted("polls"), ops)
		r.ReadsPerOp, r.WritesPerOp = ratio(g.counted("reads"), ops), ratio(g.counted("writes"), ops)
	}
	if r.Via == string(workload.ViaGhost) {
		r.MountCPUUSPerOp = r.LoadCPUUSPerOp
	}
	if g.last.storeCPU > 0 && g.sameStore() {
		r.StoreCPUUSPerOp = new(ratio(float64((g.last.storeCPU - g.first.storeCPU).Microseconds()), ops))
	}
	if g.sameStore() {
		puts, metadataPuts, metadataBytes := g.traffic(objstore.VerbPut)
		gets, _, _ := g.traffic(objstore.VerbGet)
		r.StorePutsPerS, r.MetadataPutsPerS = new(ratio(puts, seconds)), new(ratio(metadataPuts, seconds))
		r.StoreGetsPerS, r.StoreBytesPerWrite = new(ratio(gets, seconds)), new(ratio(metadataBytes, float64(l.Carried.Writes)))
		r.BucketBytes, r.PeakBucketBytes = new(g.bucketBytes.Load()), new(g.peakBucketBytes)
		r.GarbageGrowth = g.trend.garbageGrowth()
	}
}

func (r *Report) conclude(w *workload.Workload, audited bool) {
	r.Wrong, r.Examples = w.Wrong()
	r.LargestRun, r.Audit.Finished = w.LargestRun(), audited
	r.Holds = max(r.WriteP99MS, r.ReadP99MS) <= ms(load.Limit) && r.ChangedShare >= minChanged && audited && r.Wrong == 0
	r.NotSustained = r.shortfalls()
	r.Sustained = len(r.NotSustained) == 0
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return round(a / b)
}

func ms(d time.Duration) float64 { return round(d.Seconds() * 1000) }

func mib(bytes uint64) float64 { return math.Round(float64(bytes) / (1 << 20)) }
