package catalog

import "github.com/coppicefs/coppice/api"

// These settings hold the Downtime, and the last Outage.
const (
	downtimeKey     = "downtime"
	outageEndKey    = "outage-end"
	outageLengthKey = "outage-length"
)

// Downtime is how many milliseconds there have been in the tree's life in which nobody could commit.
// A lease notes it at each renewal, and lasts longer by as much as it has grown since.
type Downtime uint64

// Downtime returns that of the tree.
func (b Catalog) Downtime() (Downtime, error) {
	row, err := Settings.Get(b, downtimeKey)
	return Downtime(row.Value.GetValue()), err
}

// Row returns d as the catalog has it. Whoever ends a lease for its age must expect this row.
func (d Downtime) Row() Change {
	if d == 0 {
		return Settings.Delete(downtimeKey)
	}
	return Settings.Set(downtimeKey, &Setting{Value: uint64(d)})
}

// Expiring is a Lease or a BackupLease.
type Expiring interface {
	GetExpiresMs() int64
	GetDowntimeMs() uint64
}

// EndMs returns the time at which a lease runs out, unless there is more downtime.
func (d Downtime) EndMs(lease Expiring) int64 {
	return lease.GetExpiresMs() + max(0, int64(d)-int64(lease.GetDowntimeMs()))
}

// Outage is a stretch of downtime. Those that follow one another within api.RecentArrival count as one.
type Outage struct{ EndMs, LengthMs int64 }

// LastOutage returns the zero Outage if none has been recorded.
func (b Catalog) LastOutage() (Outage, error) {
	end, err := Settings.Get(b, outageEndKey)
	if err != nil {
		return Outage{}, err
	}
	length, err := Settings.Get(b, outageLengthKey)
	return Outage{int64(end.Value.GetValue()), int64(length.Value.GetValue())}, err
}

// Rows returns o as the catalog has it.
func (o Outage) Rows() []Change {
	return []Change{
		Settings.Set(outageEndKey, &Setting{Value: uint64(o.EndMs)}),
		Settings.Set(outageLengthKey, &Setting{Value: uint64(o.LengthMs)}),
	}
}

// Then returns the last outage once another has followed o.
func (o Outage) Then(next Outage) Outage {
	next.LengthMs += o.recentMs(next.EndMs - next.LengthMs)
	return next
}

// RecentFromMs returns the time from which a move counts as a recent arrival.
func (o Outage) RecentFromMs(nowMs int64) int64 {
	return nowMs - api.RecentArrival.Milliseconds() - o.recentMs(nowMs)
}

// recentMs returns o's length, or 0 if no move from before its end can still be recent at a time.
func (o Outage) recentMs(atMs int64) int64 {
	if atMs-o.EndMs > api.RecentArrival.Milliseconds() {
		return 0
	}
	return o.LengthMs
}
