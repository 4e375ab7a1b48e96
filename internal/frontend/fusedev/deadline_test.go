//go:build linux

package fusedev

import (
	"slices"
	"testing"
	"time"
)

func TestTheKernelTakesTheTimeoutsOutOfALateAnswer(t *testing.T) {
	d, err := NewDeadline()
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	written := func(parts [][]byte) *entryReply { return as[entryReply](slices.Concat(parts...)) }
	for range 2 * d.ring.events { // The ring goes round.
		reply := entryReply{}
		reply.NodeId = 7
		reply.SetEntryTimeout(Kept)
		reply.SetAttrTimeout(Kept)
		if got := written(d.parts(&reply, time.Now().Add(time.Hour))); *got != reply {
			t.Fatalf("in time, %+v became %+v", reply, got)
		}
		parts := d.parts(&reply, time.Now().Add(100*time.Microsecond))
		for end := time.Now().Add(time.Minute); !d.fired() && time.Now().Before(end); {
			time.Sleep(100 * time.Microsecond)
		}
		if got := written(parts); got.EntryValid != 0 || got.AttrValid != 0 || got.NodeId != 7 {
			t.Fatalf("too late, it was %+v", got)
		}
	}
}
