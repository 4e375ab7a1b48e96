package health

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// scene is a sound cluster of three, in which a commits, for a test to spoil.
type scene struct {
	reports    []admin.Report
	membership *api.Membership
}

func sound() *scene {
	s := &scene{membership: new(api.Membership)}
	for _, address := range []string{"a", "b", "c"} {
		s.reports = append(s.reports, admin.Report{Address: address, Status: &api.ServerStatus{
			Address: address, Ready: true, Committer: "a", Committing: address == "a", Version: 1000, Store: new(api.StoreStatus),
		}})
		s.membership.Members = append(s.membership.Members, &api.Member{Address: address, Reachable: true, Votes: true, Leads: address == "a"})
	}
	return s
}

func (s *scene) fail(why error, servers ...int) {
	for _, i := range servers {
		s.reports[i].Status, s.reports[i].Err = nil, why
		s.membership.Members[i] = &api.Member{Address: s.reports[i].Address}
	}
}

func TestJudge(t *testing.T) {
	for _, c := range []struct {
		first        string // a part of the first finding
		grave, whole bool
		spoil        func(*scene)
	}{
		{"", false, true, func(s *scene) { s.reports[1].Status.Version -= 3 }},
		{"b is 900 versions behind", false, false, func(s *scene) { s.reports[1].Status.Version = 100 }},
		{"one more failure", false, false, func(s *scene) { s.fail(client.ErrUnavailable, 2) }},
		{"one more failure", false, false, func(s *scene) { s.membership.Members[2].Votes = false }},
		{"are refused", true, false, func(s *scene) { s.fail(client.ErrUnavailable, 1, 2) }},
		{"no server answers", true, false, func(s *scene) { s.fail(client.ErrUnavailable, 0, 1, 2) }},
		{"refuse this token", true, false, func(s *scene) { s.fail(client.ErrDenied, 0, 1, 2) }},
		{"no server is committing", true, false, func(s *scene) { s.reports[0].Status.Committing = false }},
		{"every request of a for 5s", true, false, func(s *scene) { s.reports[0].Status.Store.FailingMs = 5000 }},
		{"takes 400ms", false, true, func(s *scene) { s.reports[0].Status.Store.PutUs = 400_000 }},
		{"link from a to the store: it carries about 100 Mbit/s", false, true, func(s *scene) {
			s.reports[0].Status.Store = &api.StoreStatus{Congested: true, BytesPerSecond: 12_500_000, BytesInFlight: 16 << 20}
			s.reports[0].Status.Writes = &api.WriteStatus{WaitingMs: 1300}
		}},
		{"takes 1s or more to answer even a small request of a", false, true, func(s *scene) {
			s.reports[0].Status.Store = &api.StoreStatus{Congested: true, BytesPerSecond: 1e6, PutUs: 1_030_000, RoundTripUs: 1e6}
		}},
		{"link from a to the store", false, true, func(s *scene) {
			s.reports[0].Status.Store = &api.StoreStatus{Congested: true, BytesPerSecond: 1e6, PutUs: 1e6, RoundTripUs: 300_000}
		}},
		{"throttles PUTs, so commits are 80ms apart", false, true, func(s *scene) { s.reports[0].Status.Store.SpacingUs = 80_000 }},
		{"c stutters or loses packets", false, true, func(s *scene) { s.reports[2].Status.Unsteady = "its calls stalled" }},
		{"has waited 6s", true, true, func(s *scene) { s.reports[0].Status.Writes = &api.WriteStatus{WaitingMs: 6000} }},
		{"fails PUTs: 500", true, true, func(s *scene) {
			s.reports[0].Status.Store.PutError = "500"
			s.reports[0].Status.Writes = &api.WriteStatus{WaitingMs: 1000}
		}},
		{"b could not store a commit: silence", true, true, func(s *scene) { s.reports[1].Status.Writes = &api.WriteStatus{Failure: "silence"} }},
		{"the last few minutes: far", false, true, func(s *scene) { s.membership.Members[1].GaveWay = "far" }},
		{"a, takes 120ms to hear", false, true, func(s *scene) { s.membership.Members[0].RoundTripUs = 120_000 }},
		{"", false, true, func(s *scene) { s.membership.Members[1].RoundTripUs = 120_000 }},
		{"c takes 300ms to sync", false, true, func(s *scene) { s.membership.Members[2].SyncUs = 300_000 }},
		{"no room for an upload", false, true, func(s *scene) { s.reports[1].Status.Store.UploadFoundFull = true }},
		{"the bucket is full", true, true, func(s *scene) { s.reports[1].Status.Store.Full = true }},
		{"collection is off", false, true, func(s *scene) { s.reports[0].Status.CollectionOff = true }},
		{"", false, true, func(s *scene) {
			s.reports[0].Status.Checkpoints = &api.CheckpointStatus{OverdueMs: 3000, TailFill: 0.4}
		}},
		{"checkpoints are 1m0s behind", false, true, func(s *scene) { s.reports[0].Status.Checkpoints = &api.CheckpointStatus{OverdueMs: 60_000} }},
		{"the last failure: denied", false, true, func(s *scene) { s.reports[0].Status.Checkpoints = &api.CheckpointStatus{Failure: "denied"} }},
		{"writes are slowed", false, true, func(s *scene) { s.reports[0].Status.Checkpoints = &api.CheckpointStatus{TailFill: 0.8} }},
		{"writes are refused", true, true, func(s *scene) { s.reports[0].Status.Checkpoints = &api.CheckpointStatus{TailFill: 1} }},
		{"b found block y damaged in the store, and 2 more", false, true, func(s *scene) {
			s.reports[1].Status.Damage = []*api.DamagedBlock{{Block: "block x", Spared: true}, {Block: "block y"}, {Block: "block z", Spared: true}}
		}},
		{"the expiry of the trash is 1m30s behind", false, true, func(s *scene) {
			s.reports[2].Status.Upkeep = []*api.Upkeep{{Task: "collection"}, {Task: "expiry", LateMs: 90_000}}
		}},
		{"collection keeps failing on b: a pack is lost", false, true, func(s *scene) {
			s.reports[0].Status.Upkeep = []*api.Upkeep{{Task: "collection", LateMs: 1}}
			s.reports[1].Status.Upkeep = []*api.Upkeep{{Task: "collection", Failure: "a pack is lost"}}
		}},
		{"no tree", true, false, func(s *scene) {
			s.membership, s.reports = nil, []admin.Report{{Address: "a", Status: new(api.ServerStatus)}}
		}},
	} {
		s := sound()
		c.spoil(s)
		got := Judge(s.reports, s.membership)
		first := append(got.Findings, Finding{})[0]
		if !strings.Contains(first.Problem, c.first) || (c.first == "") != (first.Problem == "") || first.Grave != c.grave || got.Whole() != c.whole {
			t.Errorf("want %q, grave %v, whole %v; got whole %v and %+v", c.first, c.grave, c.whole, got.Whole(), got.Findings)
		}
	}
}

func TestCheckpointsThatFailAreNotSaidToCatchUpByThemselves(t *testing.T) {
	s := sound()
	s.reports[0].Status.Checkpoints = &api.CheckpointStatus{Failure: "the tail changes a missing or damaged block"}
	if advice := Judge(s.reports, s.membership).Findings[0].Advice; strings.Contains(advice, "by themselves") {
		t.Error(advice)
	}
}
