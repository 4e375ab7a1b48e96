package register_test

import (
	"path"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// respawn ends processes and starts them again, on machines that stay up.
func (s *scenario) respawn(addresses ...string) {
	s.Kill(addresses...)
	for _, address := range addresses {
		s.Boot(address)
	}
}

func TestProcessesThatCrashRejoinWhileAnotherMemberIsGone(t *testing.T) {
	for _, c := range []struct{ gone, left []string }{{machines[2:3], machines[:2]}, {machines[3:], machines[:3]}} {
		play(t, len(c.gone)+len(c.left), func(s *scenario) {
			s.Crash(c.gone...)
			for _, crashed := range [][]string{{"a"}, {"b"}, {"b"}, c.left} {
				s.write("a")
				s.respawn(crashed...)
				s.respawn(crashed...)
				s.wantServing(c.left...)
			}
		})
	}
}

func TestACrashDuringASaveLeavesAMemoThatMatches(t *testing.T) {
	for delay := time.Duration(0); delay < 6*time.Millisecond; delay += 200 * time.Microsecond {
		play(t, 3, func(s *scenario) {
			s.Crash("c")
			time.AfterFunc(delay, func() { s.respawn("b") })
			if s.swap(s.Node("a")) != nil {
				s.count++ // It is in the leader's log, which is the newest.
			}
			s.wantServing("a", "b")
		})
	}
}

// Only a and b have the last write. Then a dies, and b must not carry on with c, whatever its machine remembers.
func TestNoMemoLetsAnOldDiskVote(t *testing.T) {
	// leave has b's process die, and go on where no memo is. It returns what b has left behind.
	leave := func(s *scenario) (image, []byte) {
		s.Kill("b")
		disk, memo := s.Disk("b").Image(), s.Disk("b").Memo()
		s.Disk("b").SetMemo(nil)
		s.Boot("b")
		return disk, memo
	}
	for name, begin := range map[string]func(s *scenario) (old image, memoLeft []byte){
		"the disk is restored": func(s *scenario) (image, []byte) { return s.Disk("b").Image(), nil },
		"it has run elsewhere": func(s *scenario) (image, []byte) {
			defer s.wantWhole("a", "b", "c")
			return leave(s)
		},
		"it has reclaimed its final record elsewhere": func(s *scenario) (image, []byte) {
			s.Separate("c", "a", "b")
			check(s.t, s.Node("b").Retire(s.t.Context()))
			defer s.wantServing("a", "b")
			return leave(s)
		},
		"it has been vouched for here": func(s *scenario) (image, []byte) {
			s.Separate("c", "a", "b")
			old, _ := leave(s)
			check(s.t, s.vouch("b"))
			s.wantServing("a", "b")
			return old, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				s.pass(time.Second)
				old, memoLeft := begin(s)
				s.Separate("c", "a", "b")
				s.write("a")
				s.Kill("a", "b")
				s.Disk("b").Restore(old)
				if memoLeft != nil {
					s.Disk("b").SetMemo(memoLeft)
				}
				s.Heal()
				for range 2 {
					s.respawn("b")
					s.wantWaiting("waiting for a", "b", "c")
				}
				s.Boot("a")
				s.wantWhole("a", "b", "c")
			})
		})
	}
}

func TestAPromiseFromAnOldDiskLeavesNoMemo(t *testing.T) {
	play(t, 3, func(s *scenario) {
		old := s.Disk("b").Image()
		s.write("a")
		s.pass(time.Second)
		s.Kill("b")
		s.Disk("b").Restore(old)
		promised := make(chan struct{})
		strike := sync.OnceFunc(func() {
			s.Kill("a", "b")
			close(promised)
		})
		s.Intercept(func(c registertest.Call) {
			if path.Base(c.Method) == "Promise" && c.To == "c" {
				strike()
				<-s.t.Context().Done()
			}
		})
		s.Boot("b")
		<-promised
		s.Boot("b")
		s.wantWaiting("waiting for a", "b", "c")
	})
}

func TestAValueIsUncheckedOnlyIfItRestsOnDisks(t *testing.T) {
	all := machines[:3]
	for name, c := range map[string]struct {
		restart   func(s *scenario)
		unchecked bool
	}{
		"no restart":          {restart: func(*scenario) {}},
		"one power cut":       {restart: func(s *scenario) { s.Crash("a") }},
		"three crashes":       {restart: func(s *scenario) { s.Kill(all...) }},
		"a cut and two crash": {restart: func(s *scenario) { s.Crash("a"); s.Kill(all...) }},
		"three clean stops": {restart: func(s *scenario) {
			for _, address := range all {
				_ = s.Node(address).Retire(s.t.Context()) // The last has nobody to leave its record with.
				s.Kill(address)
			}
		}},
		"two power cuts": {unchecked: true, restart: func(s *scenario) { s.Crash("b", "c") }},
		"two old disks": {unchecked: true, restart: func(s *scenario) {
			b, c := s.Disk("b").Image(), s.Disk("c").Image()
			s.write("a")
			s.pass(time.Second)
			s.Kill(all...)
			s.Disk("b").Restore(b)
			s.Disk("c").Restore(c)
		}},
		"an operator's word": {unchecked: true, restart: func(s *scenario) {
			s.Crash("b", "c")
			s.Boot("b")
			check(s.t, s.vouch("b"))
			s.wantServing("a", "b")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				remote := s.Remote("follower")
				want := func(unchecked bool) register.View {
					s.t.Helper()
					for _, address := range all {
						s.Boot(address)
					}
					s.wantWhole(all...)
					s.wantCurrent(remote)
					inside, _ := s.Node("b").Watch()
					outside, _ := remote.Watch()
					if inside.Unchecked != unchecked || outside.Unchecked != unchecked {
						s.t.Fatalf("a member sees %+v, and a follower %+v", inside, outside)
					}
					return outside
				}
				s.write("a")
				c.restart(s)
				first := want(c.unchecked)
				s.Kill(all...)
				second := want(c.unchecked)
				check(s.t, remote.SwapCarrying(s.t.Context(), second.Value, second.Value, register.Cargo{Checked: first.Lineage}))
				want(c.unchecked)
				view, _ := remote.Watch()
				check(s.t, remote.SwapCarrying(s.t.Context(), view.Value, view.Value, register.Cargo{Checked: view.Lineage}))
				want(false)
			})
		})
	}
}
