package register

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// These limits, with MaxValue, keep a record within one slot of its file.
const (
	maxMembers  = 7
	maxAddress  = 200
	maxIdentity = 64
)

// apply returns the state after a command, and the command's outcome. Like
// every message in this package, a state is never changed once it is made.
func apply(s *pb.State, c *pb.Command) (*pb.State, error) {
	switch {
	case frozen(s):
		return s, ErrUnavailable
	case len(c.GetSuccessors()) > 0:
		next := stateWith(s, s.GetParcels())
		next.Successors = c.GetSuccessors()
		return next, nil
	case !bytes.Equal(s.GetValue(), c.GetOld()):
		return s, ErrConflict
	}
	parcels, err := parcelsAfter(s, c)
	if err != nil {
		return s, err
	}
	next := &pb.State{Value: c.GetNext(), Swaps: s.GetSwaps() + 1, Parcels: parcels}
	if c.GetChecked() != s.GetUnchecked() {
		next.Unchecked = s.GetUnchecked()
	}
	return next, nil
}

// frozen reports whether the members have handed the value on. They may not
// even read it then: their successors could have changed it without them.
func frozen(s *pb.State) bool { return len(s.GetSuccessors()) > 0 }

// valueOf returns a copy of the state's value that is nil only if the state is.
func valueOf(s *pb.State) []byte {
	if s == nil {
		return nil
	}
	return append([]byte{}, s.GetValue()...)
}

// compareTips orders logs from old to new. Within a group this is Raft's rule
// for votes. The absent tip of an empty disk comes first.
func compareTips(a, b *pb.Tip) int {
	return cmp.Or(
		cmp.Compare(a.GetBallot(), b.GetBallot()),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
	)
}

func checkValue(values ...[]byte) error {
	for _, v := range values {
		if len(v) > MaxValue {
			return fmt.Errorf("%w: a value of %d bytes, over the limit of %d", ErrInvalid, len(v), MaxValue)
		}
	}
	return nil
}

func checkMembers(members []string) error {
	if len(members) == 0 || len(members) > maxMembers {
		return fmt.Errorf("%w: %d members, not 1 to %d", ErrInvalid, len(members), maxMembers)
	}
	for i, address := range members {
		if address == "" || len(address) > maxAddress || slices.Contains(members[:i], address) {
			return fmt.Errorf("%w: the address %q is empty, too long or repeated", ErrInvalid, address)
		}
	}
	return nil
}

func checkIdentity(identity string) error {
	if identity == "" || len(identity) > maxIdentity {
		return fmt.Errorf("%w: the identity %q is empty or too long", ErrInvalid, identity)
	}
	return nil
}

// checkStart vets the members and the state that a log starts from.
func checkStart(members []string, s *pb.State) error {
	if s == nil {
		return fmt.Errorf("%w: no state", ErrInvalid)
	}
	err := errors.Join(checkMembers(members), checkValue(s.GetValue()), checkParcels(s.GetParcels()))
	if frozen(s) {
		err = errors.Join(err, checkMembers(s.GetSuccessors()))
	}
	return err
}

// union returns the addresses in any of the lists, sorted.
func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// without returns the addresses that are not among the unwanted.
func without(addresses []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(unwanted, a) })
}
