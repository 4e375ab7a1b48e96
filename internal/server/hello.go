package server

import (
	"slices"

	"github.com/coppicefs/coppice/api"
)

// The more servers there are, the more writes and read index requests each brings to the members,
// and the less is lost by sending their clients elsewhere. The committer is spared first.
const (
	spareCommitterFrom = 6
	spareMembersFrom   = 18
)

// hello tells a client where else it may go.
func (s *Server) hello() *api.Hello {
	running, members := *s.serverList.Servers(), s.memberList()
	view, _ := s.cfg.Register.Watch()
	absent := slices.DeleteFunc(slices.Clone(members), func(member string) bool { return slices.Contains(running, member) })
	avoided := slices.Concat(spared(len(running), members, view.Leader), s.serverList.Unsteady())
	if s.steadiness.Unsteady() != "" { // The leader may not have heard yet.
		avoided = append(avoided, s.cfg.Address)
	}
	return &api.Hello{
		Servers: slices.Concat(running, absent), Absent: absent, Spared: slices.Compact(slices.Sorted(slices.Values(avoided))),
		Draining: s.turnsClientsAway(),
	}
}

func spared(running int, members []string, leader string) []string {
	switch {
	case running >= spareMembersFrom:
		return members
	case running >= spareCommitterFrom && leader != "":
		return []string{leader}
	}
	return nil
}
