package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coppicefs/coppice/api"
)

// totals explains those of a server's counters that only rise. Each is coppice_NAME_total.
var totals = map[string]string{
	"polls":                "Polls of mounts that this server has taken.",
	"reads":                "Stats and reads that this server has taken.",
	"writes":               "Writes that this server has committed.",
	"writes_rechecked":     "Writes checked again after a lost swing.",
	"writes_parked":        "Writes that waited for a block from the store, or for mounts.",
	"recalls":              "Times that a write waited for mounts to give up their leases on a directory.",
	"announcements":        "Times that a write waited for the announcement that it would displace a directory.",
	"writes_shed":          "Writes refused as overloaded.",
	"pages_paced":          "Pages of listings that took their turn, because others were at work.",
	"transactions_paced":   "Large transactions that took their turn, because others were at work.",
	"epochs":               "Times that this server has become the committer.",
	"commits":              "Commits that this server has made.",
	"swings":               "Swings of the root by this server.",
	"checkpoints":          "Checkpoints that this server has made.",
	"checkpoints_failed":   "Checkpoints that this server has given up, and PUTs of their packs that it had to repeat.",
	"block_reads":          "Reads of blocks that were not in memory.",
	"disk_cache_hits":      "Reads that the disk cache answered.",
	"disk_cache_failures":  "Writes to the disk cache that failed: its disk is full or broken.",
	"peer_reads":           "Reads from other servers, of what the store did not show yet.",
	"collections":          "Collections that freed data.",
	"collections_finished": "Collections that ran to their end.",
	"collections_full":     "Full collections.",
	"collections_failed":   "Collections that were given up.",
	"trash_expired":        "Items of the trash that this server has expired.",
	"gc_traced_blocks":     "Blocks that collections have traced.",
	"copies_repaired":      "Copies of commits and packs that were missing or damaged, and have been stored again.",
	"gc_audits":            "Audits of the reference counts that have ended, and found them right.",
	"gc_traced_bytes":      "Bytes that collections have traced.",
	"gc_copied_bytes":      "Bytes that collections have copied out of sparse packs.",
	"gc_deleted_objects":   "Objects that collections have deleted.",
	"gc_deleted_bytes":     "Bytes that collections have deleted.",

	"writes_serial":             "Times that a write was tried by itself, and not beside others.",
	"changes_replayed":          "Changes that this server has replayed to follow the committer.",
	"changes_replayed_serially": "Changes of large commits that it has had to replay on one core.",
}

// collector is unchecked, in Prometheus's words: it describes no metric in advance.
type collector struct{ server Server }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	s, out := c.server.Describe(), sink(metrics)
	for name, help := range totals {
		out.total(name, help, s.GetCounters()[name], nil)
	}
	out.flag("ready", "1 if this server has loaded the tree.", s.GetReady())
	out.flag("committing", "1 if this server is the committer.", s.GetCommitting())
	out.flag("has_committer", "1 if this server knows where to send writes.", s.GetCommitter() != "")
	out.flag("collection_off", "1 if collection is paused, or a backup holds it off.", s.GetCollectionOff() || s.GetBackups() > 0)
	out.gauge("expiring_tokens", "Tokens that are in use and near their end.", float64(s.GetExpiringTokens()))
	out.flag("unsteady", "1 if this server stutters or loses packets, and sends its clients elsewhere.", s.GetUnsteady() != "")
	out.gauge("commit_spacing_seconds", "How far apart commits are because the store throttles them.", float64(s.GetStore().GetSpacingUs())/1e6)
	out.flag("store_full", "1 if the bucket is full, so that only deletes are taken.", s.GetStore().GetFull())
	out.flag("store_refuses", "1 if the store refuses some kind of request.", s.GetStore().GetRefuses() != "")
	out.flag("store_denied", "1 if the store refuses this server's credentials or bucket.", s.GetStore().GetDenied())
	out.gauge("clock_ahead_seconds", "How far this server's clock is ahead of the time that dates commits.", float64(s.GetClockAheadMs())/1e3)
	out.gauge("version", "The newest version that this server has.", float64(s.GetVersion()))
	out.gauge("checkpointed_version", "The version of the newest checkpoint.", float64(s.GetCheckpointed()))
	out.gauge("checkpoint_overdue_seconds", "On the committer, for how long a checkpoint has been due.", float64(s.GetCheckpoints().GetOverdueMs())/1e3)
	out.gauge("tail_fill", "The share of its bound that the tail takes. Writes are slowed from 0.75, and refused at 1.", s.GetCheckpoints().GetTailFill())
	out.gauge("reply_cache_bytes", "The memory that the reply cache took when this server last committed.", float64(s.GetCounters()["reply_cache_bytes"]))
	out.flag("store_hides", "1 if this server has lately seen the store hide a new object.", s.GetCounters()["store_hides"] == 1)
	out.gauge("disk_cache_bytes", "About what the disk cache holds.", float64(s.GetCounters()["disk_cache_bytes"]))
	out.gauge("handover_bytes", "The memory that copies of fresh chunks take.", float64(s.GetCounters()["handover_bytes"]))
	out.gauge("damaged_blocks", "Damaged blocks that this server has met in the last hour.", float64(len(s.GetDamage())))
	out.gauge("horizon_version", "Older versions are kept only if named or pinned.", float64(s.GetHorizon()))
	out.gauge("epoch", "Rises with each new committer.", float64(s.GetEpoch()))
	out.gauge("sessions", "Connections of clients.", float64(s.GetCounters()["sessions"]))
	out.gauge("register_members", "Members of the register.", float64(s.GetCounters()["members"]))
	out.gauge("register_voters", "Members that answer this server, and vote.", float64(s.GetCounters()["voters"]))
	out.latency("write", s.GetWriteLatency())
	out.latency("read", s.GetReadLatency())
	out.store(s.GetStore())
	out.gauge("gc_garbage_waiting_seconds", "For how long every collection has left garbage to the next.",
		float64(s.GetCounters()["gc_garbage_waiting_ms"])/1e3)
	out.gauge("gc_audit_age_seconds", "How long ago the reference counts were last audited, or begun.",
		float64(s.GetCounters()["gc_audit_age_ms"])/1e3)
	out.flag("gc_miscounted", "1 if the reference counts are wrong, so that nothing is deleted.", s.GetCounters()["gc_miscounted"] > 0)
	out.gauge("backup_age_seconds", "The age of the newest version that a complete backup has, or 0 if there is none.",
		float64(s.GetCounters()["backup_age_ms"])/1e3)
	out.gauge("backup_follower_age_seconds", "The same, of the backups that a follower took.",
		float64(s.GetCounters()["backup_follower_age_ms"])/1e3)
	out.upkeep(s.GetUpkeep())
}

type sink chan<- prometheus.Metric

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("coppice_"+name, help, nil, labels)
}

func (out sink) total(name, help string, value uint64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(describe(name+"_total", help, labels), prometheus.CounterValue, float64(value))
}

func (out sink) gauge(name, help string, value float64) {
	out <- prometheus.MustNewConstMetric(describe(name, help, nil), prometheus.GaugeValue, value)
}

func (out sink) flag(name, help string, on bool) {
	var value float64
	if on {
		value = 1
	}
	out.gauge(name, help, value)
}

// latency scales the sample up, so that its count estimates the requests.
func (out sink) latency(kind string, l *api.Latency) {
	var count uint64
	buckets := make(map[float64]uint64)
	for i, n := range l.GetCounts() {
		if count += n * sampleEvery; i < len(api.LatencyBounds) {
			buckets[api.LatencyBounds[i].Seconds()] = count
		}
	}
	desc := describe("request_duration_seconds", "From a request's arrival to its answer, estimated from a sample.", prometheus.Labels{"kind": kind})
	out <- prometheus.MustNewConstHistogram(desc, count, float64(l.GetSumUs()*sampleEvery)/1e6, buckets)
}

func (out sink) store(s *api.StoreStatus) {
	for _, verb := range []string{"put", "get", "head", "delete", "list"} {
		t, labels := s.GetByVerb()[verb], prometheus.Labels{"verb": verb}
		out.total("store_requests", "Requests to the store, hedges and retries included.", t.GetRequests(), labels)
		out.total("store_bytes", "Bytes sent to the store, or received.", t.GetBytes(), labels)
		out.total("store_missing", "Requests for an object that the store did not show.", t.GetMissing(), labels)
		out.total("store_errors", "Requests to the store that failed.", t.GetErrors(), labels)
	}
	out.gauge("store_put_seconds", "A moving average of the time that a PUT takes.", float64(s.GetPutUs())/1e6)
	out.gauge("store_get_seconds", "A moving average of the time that a GET takes.", float64(s.GetGetUs())/1e6)
	out.gauge("store_failing_seconds", "For how long every request to the store has failed.", float64(s.GetFailingMs())/1e3)
}

func (out sink) upkeep(tasks []*api.Upkeep) {
	for _, t := range tasks {
		labels := prometheus.Labels{"task": t.GetTask()}
		late := describe("upkeep_late_seconds", "How long ago a routine task should have done its work; 0 if it keeps up.", labels)
		out <- prometheus.MustNewConstMetric(late, prometheus.GaugeValue, float64(t.GetLateMs())/1000)
		var value float64
		if t.GetFailure() != "" {
			value = 1
		}
		failing := describe("upkeep_failing", "1 if a routine task keeps failing on this server.", labels)
		out <- prometheus.MustNewConstMetric(failing, prometheus.GaugeValue, value)
	}
}
