package register_test

import (
	"context"
	"path"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

func (s *scenario) stopCleanly(address string) {
	s.t.Helper()
	check(s.t, s.Node(address).Retire(s.t.Context()))
	s.Crash(address)
}

func (s *scenario) vouch(address string) error {
	return register.Vouch(s.t.Context(), s.Start("operator").Dial, address)
}

// wantServing gives the register five seconds, and wants the newest value from each of these members.
func (s *scenario) wantServing(addresses ...string) {
	s.t.Helper()
	s.pass(5 * time.Second)
	for _, address := range addresses {
		s.wantCurrent(s.Node(address))
		s.write(address)
	}
}

// replaceC puts the new machine d in the place of the dead member c.
func (s *scenario) replaceC() {
	s.t.Helper()
	s.Boot("d")
	check(s.t, s.Node("a").Add(s.t.Context(), "d"))
	check(s.t, s.Node("a").Remove(s.t.Context(), "c", false))
	s.wantWhole("a", "b", "d")
}

func TestOneCutLinkAndARestartOfTheThirdMember(t *testing.T) {
	for _, cut := range [][3]string{{"a", "b", "c"}, {"a", "c", "b"}, {"b", "c", "a"}} {
		t.Run(cut[2], func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				s.Separate(cut[0], cut[1])
				s.wantServing(cut[2])
				s.restartOn(cut[2], s.Disk(cut[2]).Image())
				s.wantServing("a", "b", "c")
			})
		})
	}
}

func TestACleanRestartWhileAnotherMemberIsDead(t *testing.T) {
	for name, spoil := range map[string]func(old, last image) image{
		"sound": func(_, last image) image { return last },
		"old":   func(old, _ image) image { return old },
		"empty": func(_, _ image) image { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				s.Crash("c")
				for _, address := range []string{"b", "a", "a"} {
					old := s.Disk(address).Image()
					s.write("a")
					s.stopCleanly(address)
					s.restartOn(address, spoil(old, s.Disk(address).Image()))
					s.wantServing("a", "b")
				}
				s.replaceC()
			})
		})
	}
}

func TestACleanRestartWhileTwoOfFiveAreDead(t *testing.T) {
	play(t, 5, func(s *scenario) {
		s.Crash("d", "e")
		s.write("a")
		s.stopCleanly("b")
		s.restartOn("b", nil)
		s.wantServing("a", "b", "c")
	})
}

// The holder lags, and the only other copy of a write dies. The final record must bring the write back.
func TestAFinalRecordHoldsWhatItsHolderMissed(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Separate("c", "a")
		s.write("a")
		s.Crash("a")
		s.stopCleanly("b")
		s.restartOn("b", nil)
		s.wantServing("b", "c")
	})
}

// b stops cleanly and rejoins, acknowledges a write that a misses, and returns with the disk of its clean stop.
func TestAFinalRecordIsGoodForOneRestartOnly(t *testing.T) {
	for name, reclaims := range map[string]bool{"reclaimed": true, "never reclaimed": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				s.stopCleanly("b")
				old := s.Disk("b").Image()
				blocked, unblock := context.WithCancel(s.t.Context())
				s.Intercept(func(c registertest.Call) {
					if path.Base(c.Method) == "Reclaim" && !reclaims {
						<-blocked.Done()
					}
				})
				s.Boot("b")
				s.wantWhole("a", "b", "c")
				s.Intercept(nil)
				defer unblock()

				s.Separate("a", "b", "c")
				s.wantServing("b", "c")
				s.Crash("b", "c")
				s.Heal()
				s.restartOn("b", old)
				s.wantWaiting("waiting for c", "a", "b")
			})
		})
	}
}

// Here the holder is cut off as soon as it has given the record, and so never promises.
func TestAHolderGivesARecordToOneIncarnation(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.stopCleanly("b")
		old := s.Disk("b").Image()
		s.Cut("a", "c")
		s.Cut("c", "a")
		s.Intercept(func(c registertest.Call) {
			if c.To == "a" && path.Base(c.Method) != "Reclaim" || c.From == "a" && c.To == "b" {
				retry.Sleep(s.t.Context(), time.Hour)
			}
		})
		s.Boot("b")
		s.pass(10 * time.Second)
		s.wantServing("b", "c")

		s.Crash("b", "c")
		s.Intercept(nil)
		s.Heal()
		s.restartOn("b", old)
		s.wantWaiting("waiting for c", "a", "b")
	})
}

func TestAnOperatorVouchesAfterAPowerCut(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.Crash("a", "b", "c")
		s.Boot("a")
		s.Boot("b")
		s.wantWaiting("coppice member vouch a b", "a", "b")
		check(s.t, s.vouch("a"))
		s.wantWaiting("coppice member vouch b", "a", "b") // The last write may be on b and c alone.
		check(s.t, s.vouch("b"))
		s.wantServing("a", "b")
		s.replaceC()
	})
}

func TestNobodyCanVouchForAnEmptyDisk(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		s.restartOn("b", nil)
		wantError(s.t, s.vouch("b"), register.ErrInvalid)
		s.wantWaiting("waiting for c", "a", "b")
	})
}
