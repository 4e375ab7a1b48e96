package client

// An entry from before format 6 is undated: it has no change time. The history tells whether it changed after some time,
// as far as that reaches back, and it cannot have changed after the tree's upgrade. For a time before both, nothing tells.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
)

// readTimes finds what the history says of the search's times.
func (s *search) readTimes(ctx context.Context) (err error) {
	c := s.view.client
	var exactNewer, exactOlder bool
	s.pastNewer, exactNewer, err = c.versionBefore(ctx, s.Newer)
	if err != nil {
		return err
	}
	if exactNewer {
		s.old = s.pastNewer
		then, err := c.AtTime(s.Newer.Add(-time.Millisecond)).stat(ctx, []string{"/"})
		if err != nil && !errors.Is(err, ErrExpired) {
			return err
		}
		s.oldMs = then.GetTimeMs()
	}
	s.pastOlder, exactOlder, err = c.versionBefore(ctx, s.Older)
	if err != nil && !errors.Is(err, ErrInvalid) { // That time may not have come yet.
		return err
	}
	s.doubtsNewer = !exactNewer && s.pastNewer != math.MaxUint64
	s.doubtsOlder = !exactOlder && s.pastOlder != math.MaxUint64
	if !s.doubtsNewer && !s.doubtsOlder {
		return nil
	}
	stats, err := c.conn.Stat(ctx, &api.Stat{Paths: []string{s.top}, AsIs: true, Dating: true})
	s.datedFrom = cmp.Or(stats.GetDatedFrom(), math.MaxUint64)
	if err != nil || stats.DatedMs == 0 {
		return err
	}
	s.doubtsNewer = s.doubtsNewer && s.Newer.UnixMilli() < stats.DatedMs
	s.doubtsOlder = s.doubtsOlder && s.Older.UnixMilli() < stats.DatedMs
	return nil
}

// versionBefore returns the last version before a time. If the history starts later, it returns its first,
// which is not exact. For the zero time, or with an error, it returns the highest number.
func (c *Client) versionBefore(ctx context.Context, t time.Time) (version uint64, exact bool, _ error) {
	version = math.MaxUint64
	if t.IsZero() {
		return version, false, nil
	}
	wanted := t.Add(-time.Millisecond)
	expired, kept := wanted, time.Now()
	for at := wanted; at.Equal(wanted) || kept.Sub(expired) > time.Millisecond; at = expired.Add(max(kept.Sub(expired)/2, 1)) {
		switch found, err := c.AtTime(at).Version(ctx); {
		case errors.Is(err, ErrExpired):
			expired = at
		case err != nil:
			return math.MaxUint64, false, err
		case at.Equal(wanted):
			return found, true, nil
		default:
			version, kept = found, at
		}
	}
	return version, false, nil
}

// changeTime corrects that of an entry from before format 6, which has only its mtime, as far as the history tells.
func (s *search) changeTime(e *Entry) time.Time {
	changed, version := time.Unix(0, e.CtimeNs), e.Changed
	if e.CtimeNs != e.MtimeNs {
		return changed
	}
	if e.Kind == api.Kind_DIRECTORY { // Its Changed counts what is beneath it too.
		version = e.Attached
	}
	if version > s.pastOlder && changed.Before(s.Older) {
		changed = s.Older
	}
	return changed
}

// meetsTimes reports whether an entry is known to meet Newer and Older. It counts one of which nothing tells.
func (s *search) meetsTimes(e *Entry) bool {
	changed := s.changeTime(e)
	// The history knows better, if the entry is undated or its commit had to wait for the store.
	tooOld := changed.Before(s.Newer) && e.Attached <= s.pastNewer && !s.wasDelayed(e)
	switch {
	case !s.Older.IsZero() && !changed.Before(s.Older):
		return false
	case s.mayBeUndated(e) && (tooOld && s.doubtsNewer || !tooOld && s.doubtsOlder):
		s.untold.Add(1)
		return false
	}
	return !tooOld
}

// wasDelayed reports whether a change that is dated before Newer was made by a version that nobody could see by then.
// Changed alone does not tell, since it also counts what is beneath a directory, and the finish of a file.
func (s *search) wasDelayed(e *Entry) bool {
	changedMs := e.CtimeNs / 1e6
	return s.oldMs != 0 && s.oldMs < changedMs && changedMs < s.Newer.UnixMilli() && !s.mayBeUndated(e)
}

func (s *search) mayBeUndated(e *Entry) bool {
	const firstCommit = 2
	return e.CtimeNs == e.MtimeNs && max(e.Attached, firstCommit) < s.datedFrom
}

func (s *search) untoldError() error {
	if s.untold.Load() == 0 {
		return nil
	}
	const why = "%d entries from before format 6 were left out, since nothing records when they changed: give a time within the history, or after the upgrade"
	return api.Errorf(ErrExpired, s.top, why, s.untold.Load())
}
