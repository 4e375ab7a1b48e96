package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// The first frame of a watch needs nothing from the store, so a server that cannot read the history still sends it.
func TestAWatchLeavesAServerThatFailsAfterEachFirstFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		s.watch = func(a *actor, r *api.WatchRequest, stream api.Tree_WatchServer) error {
			_ = stream.Send(&api.Events{Through: r.After})
			if a.name == "a" {
				return errBreak
			}
			return stream.Send(&api.Events{Through: 8, Events: []*api.Event{{Path: "/x"}}})
		}
		for _, err := range s.dial().Watch(within(t, time.Minute), "/", 5) {
			ok(t, err)
			break
		}
	})
}

// A diff starts again after each break, and so always gets its first page.
func TestADiffThatGetsNoFurtherFailsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		s.diff = func(_ *actor, _ *api.DiffRequest, stream api.Tree_DiffServer) error {
			_ = stream.Send(&api.Differences{From: 3, To: 7, Differences: []*api.Difference{{Path: "/x"}}})
			return errBreak
		}
		s.inTurn(applied(11))
		c := s.dial(func(config *client.Config) { config.Timeout = 5 * time.Second })
		got, err := names(c.Diff(within(t, time.Minute), c.At(3), c.At(7), "/"), (*client.Difference).GetPath)
		wantNames(t, got, "/x")
		wantCode(t, err, client.ErrUnavailable)
		if errors.Is(err, context.DeadlineExceeded) {
			t.Error("it went on for as long as its context lasted")
		}
	})
}

// Each server that restarts breaks the diff, which then takes longer than Timeout to get back to where it was.
func TestASlowDiffOutlastsARollingRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d", "e")
		all := []string{"/1", "/2", "/3", "/4", "/5", "/6", "/7", "/8"}
		var tries atomic.Int32
		s.diff = func(_ *actor, _ *api.DiffRequest, stream api.Tree_DiffServer) error {
			restarts := int(tries.Add(1)) <= len(s.names)
			for i, path := range all {
				if restarts && i == len(all)/2 {
					return errBreak
				}
				_ = stream.Send(&api.Differences{From: 3, To: 7, Differences: []*api.Difference{{Path: path}}})
				time.Sleep(10 * time.Second)
			}
			return nil
		}
		s.inTurn(applied(11))
		c := s.dial(func(config *client.Config) { config.Timeout = 30 * time.Second })
		got, err := names(c.Diff(within(t, time.Hour), c.At(3), c.At(7), "/"), (*client.Difference).GetPath)
		ok(t, err)
		wantNames(t, got, all...)
	})
}
