package register_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
)

func TestParcelsReachEveryMemberThatVotes(t *testing.T) {
	parcels := [][]byte{[]byte("first"), bytes.Repeat([]byte("second"), 100_000)}
	for name, story := range map[string]func(s *scenario, carry func()) (members []string){
		"by a snapshot": func(s *scenario, carry func()) []string {
			s.Disk("c").SetLatency(time.Second)
			s.Separate("c", "a", "b")
			for range 300 {
				s.write("a")
			}
			carry()
			for range 600 {
				s.write("a")
			}
			s.Disk("c").SetLatency(time.Millisecond)
			s.Heal()
			return machines[:3]
		},
		"after a power cut that empties a disk": func(s *scenario, carry func()) []string {
			s.Crash("c")
			carry()
			s.Crash("a", "b")
			s.restartOn("a", nil)
			s.Boot("b")
			s.Boot("c")
			return machines[:3]
		},
		"by a final record": func(s *scenario, carry func()) []string {
			s.Separate("a", "c")
			carry()
			s.Separate("a", "b")
			check(s.t, s.Node("b").Retire(s.t.Context()))
			s.restartOn("b", nil)
			s.pass(10 * time.Second)
			s.write("b")
			s.Heal()
			return machines[:3]
		},
		"when all members are replaced": func(s *scenario, carry func()) []string {
			carry()
			for i, address := range []string{"d", "e", "f"} {
				s.Boot(address)
				check(s.t, s.Node("c").Add(s.t.Context(), address))
				s.pass(recovery)
				check(s.t, s.Node(address).Remove(s.t.Context(), machines[i], false))
				s.pass(recovery)
			}
			return []string{"d", "e", "f"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				members := story(s, func() {
					value, err := s.Node("a").Read(s.t.Context())
					check(s.t, err)
					check(s.t, s.Node("a").SwapCarrying(s.t.Context(), value, value, register.Cargo{Add: parcels}))
				})
				s.pass(10 * time.Second)
				s.wantWhole(members...)
				for _, address := range members {
					left, err := register.Salvage(s.Disk(address).Mount(s.t.Context()))
					if err != nil || !slices.EqualFunc(left.Parcels, parcels, bytes.Equal) {
						s.t.Errorf("the disk of %s has %d parcels, %v", address, len(left.Parcels), err)
					}
				}
			})
		})
	}
}

func TestTheRegisterCarriesOnlySoMuch(t *testing.T) {
	play(t, 3, func(s *scenario) {
		carry := func(drop int, add ...[]byte) error {
			return s.Node("b").SwapCarrying(s.t.Context(), []byte("0"), []byte("0"), register.Cargo{Drop: drop, Add: add})
		}
		largest := make([]byte, register.MaxAddedBytes)
		wantError(s.t, carry(1), register.ErrInvalid)
		wantError(s.t, carry(0, largest, []byte("more")), register.ErrInvalid)
		for range register.MaxParcelBytes / register.MaxAddedBytes {
			check(s.t, carry(0, largest))
		}
		wantError(s.t, carry(0, []byte("more")), register.ErrInvalid)
		for range 40 { // That is enough to have the log compacted for its size.
			check(s.t, carry(1, largest))
		}
		s.wantWhole("a", "b", "c")
	})
}
