package server_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestMembersWithOldDisksDoNotServeAnOlderTree(t *testing.T) {
	for name, members := range map[string]int{"two of three": 3, "a lone member": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old := servertest.Start(t, members, checkpointNever), min(members, 2)
			do(t, c.Client(), "mkdir /first")
			var restores []func()
			for i := range members {
				c.Kill(i)
			}
			for i := range members {
				restores = append(restores, c.Snapshot(i))
				c.Restart(i)
			}
			for i := range members {
				c.Await(i, (*api.ServerStatus).GetReady)
			}
			if members > old {
				c.Kill(old)
			}
			do(t, c.Client(0), "mkdir /later")
			c.Restart(0) // With one member away, the others cannot form a group now.
			for _, restore := range restores {
				restore()
			}
			for range 2 {
				for i := range members {
					c.Restart(i)
				}
				for i := range members {
					c.Await(i, func(s *api.ServerStatus) bool { return s.GetReady() || s.GetRolledBack() != "" })
					mentions(t, c.Node(i).Check(t.Context()), "older than the bucket")
				}
			}
		})
	}
}
