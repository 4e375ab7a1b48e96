package commitlog

import "time"

// Clock tells the commit log's time, which dates commits and decides what has expired.
//
// That is the time of day, but never before the newest commit's. So after a
// committer's clock has jumped ahead and come back, the commit log is in the future. If it
// stood still there nothing would expire, and at full speed it would stay ahead
// for ever. It runs at half speed, until the time of day has caught up.
type Clock struct {
	commitMs int64     // the time of the newest commit seen
	seen     time.Time // when it first was; only the monotonic reading is used
}

// See notes the time of the newest commit.
func (c *Clock) See(commitMs int64) {
	if commitMs != c.commitMs || c.seen.IsZero() {
		c.commitMs, c.seen = commitMs, time.Now()
	}
}

// Ms returns the commit log's time, given the time of day. See must have been called.
func (c *Clock) Ms(now time.Time) int64 {
	return max(now.UnixMilli(), c.commitMs+time.Since(c.seen).Milliseconds()/2)
}
