package register_test

import (
	"crypto/sha256"
	"path"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/register"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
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

// restCleanly stops a process on purpose, on a machine that stays up.
func (s *scenario) restCleanly(address string) {
	_ = s.Node(address).Retire(s.t.Context()) // It may have nobody to leave its record with.
	s.Kill(address)
}

// In each story c ends up gone or useless, and a and b have their disks and their memos.
func TestTwoMembersWithTheirMemosServe(t *testing.T) {
	for name, story := range map[string]func(s *scenario){
		"both are stopped cleanly": func(s *scenario) {
			s.Crash("c")
			s.restCleanly("a")
			s.restCleanly("b")
		},
		"c dies while b is stopped cleanly": func(s *scenario) {
			s.Separate("b", "a") // If b chose a holder, it would be c.
			time.AfterFunc(10*time.Millisecond, s.Heal)
			s.restCleanly("b")
			s.write("a")
			s.Crash("c")
		},
		"c has promised what its disk did not take": func(s *scenario) {
			s.Kill("c")
			s.Disk("c").SetFull(true)
			s.Boot("c")
			s.wantServing("a", "b")
			s.Kill("b")
		},
		"the others have regrouped while b was down": func(s *scenario) {
			s.Kill("b")
			for _, address := range []string{"a", "c"} {
				s.respawn(address)
				s.wantServing("a", "c")
			}
			s.Crash("c")
		},
		"b crashes between a promise and its group": func(s *scenario) {
			struck := make(chan struct{})
			strike := sync.OnceFunc(func() {
				s.Kill("b", "c")
				close(struck)
			})
			s.Intercept(func(c registertest.Call) {
				if path.Base(c.Method) == "Install" {
					strike()
				}
			})
			s.restartOn("c", nil)
			<-struck
		},
		"a member has been replaced while b was down": func(s *scenario) {
			s.Boot("d")
			check(s.t, s.Node("a").Add(s.t.Context(), "d"))
			s.wantWhole("a", "b", "c", "d")
			s.Kill("b")
			check(s.t, s.Node("a").Remove(s.t.Context(), "d", false))
			s.wantServing("a", "c")
			s.Crash("c", "d")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				s.write("a")
				story(s)
				s.Boot("a")
				s.Boot("b")
				s.pass(5 * time.Second)
				s.wantServing("a", "b")
			})
		})
	}
}

// b goes on elsewhere by its final record, and writes with c. Its only holder, a, hears nothing more, and restarts.
func TestAHolderRemembersThatItHasGivenARecordOut(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		play(t, 3, func(s *scenario) {
			s.Kill("c")
			s.restCleanly("b")
			disk, memo := s.Disk("b").Image(), s.Disk("b").Memo()
			s.Disk("b").SetMemo(nil)
			s.Intercept(func(c registertest.Call) {
				if c.From == "a" || c.To == "a" && path.Base(c.Method) != "Reclaim" {
					retry.Sleep(s.t.Context(), time.Hour)
				}
			})
			s.Boot("b")
			s.Boot("c")
			s.pass(10 * time.Second)
			s.wantServing("b", "c")

			s.Kill("a", "b", "c")
			s.Intercept(nil)
			s.Disk("b").Restore(disk)
			s.Disk("b").SetMemo(memo)
			if wentBack {
				s.dropAdmissions("a")
			}
			s.Boot("a")
			s.Boot("b")
			s.wantWaiting("waiting for c", "a", "b")
		})
	}
}

// dropAdmissions leaves a stopped member's disk and memo as a run of an earlier release would.
func (s *scenario) dropAdmissions(address string) {
	disk, record := s.Disk(address), new(pb.Record)
	check(s.t, proto.Unmarshal(disk.Image().Record, record))
	record.Admissions = nil
	data, err := proto.Marshal(record)
	check(s.t, err)
	disk.Restore(&registertest.Image{Record: data, Parcels: disk.Image().Parcels})
	sum := sha256.Sum256(data)
	disk.SetMemo(sum[:])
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
		"it has run elsewhere, and c has lost its disk since": func(s *scenario) (image, []byte) {
			disk, memo := leave(s)
			s.wantWhole("a", "b", "c")
			s.restartOn("c", nil)
			s.wantWhole("a", "b", "c")
			return disk, memo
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

// Nobody can tell this from TestNoMemoLetsAnOldDiskVote: see journal/one-rule-for-a-memo.md.
func TestTwoMembersServeAfterAPowerCutOfOne(t *testing.T) {
	known.Bug(t)
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		s.write("a")
		s.restartOn("b", s.Disk("b").Image())
		s.wantServing("a", "b")
	})
}

// The other holder alone cannot give b its record, since c alone could let b's memo count: see journal/one-rule-for-a-memo.md.
func TestTwoMembersServeIfTheThirdFailsDuringAReboot(t *testing.T) {
	known.Bug(t)
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.stopCleanly("b")
		s.Disk("c").SetFull(true)
		s.Boot("b")
		s.wantServing("a", "b")
	})
}

func TestACrashDuringTheReplacementOfADeadMember(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		s.Boot("d")
		struck := make(chan struct{})
		strike := sync.OnceFunc(func() {
			s.Kill("a", "b")
			close(struck)
		})
		s.Intercept(func(c registertest.Call) {
			if path.Base(c.Method) == "Install" {
				strike()
				<-s.t.Context().Done()
			}
		})
		a := s.Node("a")
		go func() { _ = a.Add(s.t.Context(), "d") }()
		<-struck
		s.Intercept(nil)
		s.Boot("a")
		s.Boot("b")
		s.pass(5 * time.Second)
		s.wantServing("a", "b", "d")
	})
}
