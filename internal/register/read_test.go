package register_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// The simulated network adds up to 1.1 ms to each message.
const (
	distance  = 5 * time.Millisecond
	roundTrip = 4*distance + 3*time.Millisecond
)

// spread puts the members and an outsider a round trip apart, and returns the outsider once it has read.
func (s *scenario) spread() *register.Remote {
	for _, address := range append([]string{"x"}, machines...) {
		s.SetDistance(address, distance)
	}
	remote := s.Remote("x")
	s.pass(time.Second)
	s.wantCurrent(remote)
	return remote
}

// wantQuickReads writes, and then makes reads that overlap. None may take longer than a limit.
func (s *scenario) wantQuickReads(limit time.Duration, readers ...register.Register) {
	s.t.Helper()
	for _, r := range readers {
		s.wantCurrent(r) // This opens the streams.
	}
	s.write("a")
	var reads sync.WaitGroup
	defer reads.Wait()
	for range 40 {
		for i, r := range readers {
			reads.Go(func() {
				began := time.Now()
				value, err := r.Read(s.t.Context())
				if took := time.Since(began); err != nil || string(value) != fmt.Sprint(s.count) || took > limit {
					s.t.Errorf("reader %d got %q, %v in %v; want %d within %v", i, value, err, took, s.count, limit)
				}
			})
		}
		s.pass(distance)
	}
}

func TestAReadTakesOneRoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		members int
		fault   func(s *scenario)
	}{
		"three":               {3, func(*scenario) {}},
		"five":                {5, func(*scenario) {}},
		"one of three dead":   {3, func(s *scenario) { s.Crash("c") }},
		"one of three silent": {3, func(s *scenario) { s.Separate("c", "a", "b", "x") }},
		"one of five slow, and one dead": {5, func(s *scenario) {
			s.SetDistance("c", time.Second)
			s.Crash("d")
		}},
		"one back with an empty disk, and another dead": {3, func(s *scenario) {
			s.restartOn("b", nil)
			s.pass(recovery)
			s.Crash("c")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, c.members, func(s *scenario) {
				remote := s.spread()
				c.fault(s)
				s.wantQuickReads(roundTrip, s.Node("a"), s.Node("b"), remote)
			})
		})
	}
}

func TestAMemberThatReachesOnlyTheLeaderReadsThroughIt(t *testing.T) {
	play(t, 5, func(s *scenario) {
		s.spread()
		s.Separate("b", "c", "d", "e")
		s.wantQuickReads(4*roundTrip, s.Node("b"))
		s.Heal()
		s.wantQuickReads(roundTrip, s.Node("b"))
	})
}

func TestReadsGoOnAmongMembersThatKnowNoQuestions(t *testing.T) {
	for _, older := range [][]string{{"a"}, {"b"}, {"b", "c"}} {
		t.Run(fmt.Sprint(older), func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				remote := s.Remote("x")
				for _, lacks := range []string{pb.Register_Canvass_FullMethodName, ""} {
					for _, address := range older {
						s.Lacks = map[string]string{address: lacks}
						s.Crash(address)
						s.Boot(address)
						s.pass(10 * time.Second)
					}
					s.leadFrom("a")
					s.wantQuickReads(roundTrip, s.Node("a"), s.Node("b"), s.Node("c"), remote)
				}
			})
		})
	}
}
