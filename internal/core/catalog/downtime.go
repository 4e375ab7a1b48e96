package catalog

// downtimeKey is the setting that holds the Downtime.
const downtimeKey = "downtime"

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
