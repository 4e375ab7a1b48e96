package register

// Beside its value the register can carry a short queue of parcels: bytes that must last as the value does, until
// their owner has put them elsewhere. A swap changes both at once.
//
// The parcels are part of the State. So whatever hands a state on (an entry, a snapshot, a promise, a configuration or
// a final record) hands them on, and no tip can be saved without them. Only what forms no group leaves them out.

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

const (
	// MaxParcels and MaxParcelBytes bound all that the register carries, which must fit in one message.
	MaxParcels     = 2048
	MaxParcelBytes = 4 << 20
	// MaxAddedBytes bounds the parcels of one swap, behind which a heartbeat may have to wait.
	MaxAddedBytes = 1 << 20
)

// Cargo is what a swap does besides replacing the value.
type Cargo struct {
	Drop int      // So many of the oldest go.
	Add  [][]byte // These follow the rest, and must not be changed afterwards.
	// Checked is a lineage whose value the caller has found to be the newest, or 0. See View.Unchecked.
	Checked uint64
}

// command returns a swap for the log.
func (c Cargo) command(old, next []byte) (*pb.Command, error) {
	if c.Drop < 0 || c.Drop > MaxParcels || len(c.Add) > MaxParcels || sizeOf(c.Add) > MaxAddedBytes {
		return nil, fmt.Errorf("%w: a swap that drops %d parcels, and adds %d of %d bytes",
			ErrInvalid, c.Drop, len(c.Add), sizeOf(c.Add))
	}
	return &pb.Command{Old: old, Next: next, Drop: uint32(c.Drop), Add: c.Add, Checked: c.Checked}, checkValue(old, next)
}

// parcelsAfter returns the parcels that a swap would leave.
func parcelsAfter(s *pb.State, c *pb.Command) ([][]byte, error) {
	if int(c.GetDrop()) > len(s.GetParcels()) {
		return nil, fmt.Errorf("%w: a swap that drops %d parcels of %d", ErrInvalid, c.GetDrop(), len(s.GetParcels()))
	}
	parcels := slices.Concat(s.GetParcels()[c.GetDrop():], c.GetAdd())
	return parcels, checkParcels(parcels)
}

func checkParcels(parcels [][]byte) error {
	if size := sizeOf(parcels); len(parcels) > MaxParcels || size > MaxParcelBytes {
		return fmt.Errorf("%w: %d parcels of %d bytes are too much to carry", ErrInvalid, len(parcels), size)
	}
	return nil
}

func sizeOf(parcels [][]byte) (size int) {
	for _, parcel := range parcels {
		size += len(parcel)
	}
	return size
}

// Parcels implements Register.
func (n *Node) Parcels() [][]byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	return parcelsOf(n.record)
}

// Parcels implements Register. Only members have any.
func (*Remote) Parcels() [][]byte { return nil }

// ReadCarried is Read, and returns the parcels that go with the value too.
func (r *Remote) ReadCarried(ctx context.Context) (Remains, error) {
	r.findLeader(ctx)
	view, _ := r.Watch()
	if view.Leader == "" {
		return Remains{}, ErrUnavailable
	}
	state, err := r.peers.client(view.Leader).ReadCarried(ctx, &pb.Empty{})
	if err != nil {
		return Remains{}, fmt.Errorf("%w: %s: %w", ErrUnavailable, view.Leader, err)
	}
	return Remains{state.GetValue(), state.GetParcels()}, nil
}

func parcelsOf(record *pb.Record) [][]byte { return record.GetTip().GetState().GetParcels() }

// stateWith returns a state with other parcels.
func stateWith(s *pb.State, parcels [][]byte) *pb.State {
	if s == nil {
		return nil
	}
	return &pb.State{Value: s.GetValue(), Swaps: s.GetSwaps(), Successors: s.GetSuccessors(), Unchecked: s.GetUnchecked(), Parcels: parcels}
}

// recordWith returns a record with other parcels.
func recordWith(record *pb.Record, parcels [][]byte) *pb.Record {
	tip := record.GetTip()
	if tip == nil {
		return record
	}
	return &pb.Record{Identity: record.GetIdentity(), Promised: record.GetPromised(), Admissions: record.GetAdmissions(), Tip: &pb.Tip{
		Ballot: tip.GetBallot(), Term: tip.GetTerm(), Index: tip.GetIndex(), Members: tip.GetMembers(),
		Holders: tip.GetHolders(), State: stateWith(tip.GetState(), parcels),
	}}
}

// Remains is what the disk of one member holds. It may be out of date, or never have been committed.
type Remains struct {
	Value   []byte
	Parcels [][]byte
}

// Salvage reads the disk of a member of a register that is lost.
func Salvage(disk Disk) (Remains, error) {
	data, parcels, err := disk.Load()
	if err != nil {
		return Remains{}, err
	}
	record, err := decodeRecord(data)
	if err != nil || record.GetTip() == nil {
		return Remains{}, fmt.Errorf("%w: the disk holds no intact record of a register", ErrInvalid)
	}
	return Remains{record.GetTip().GetState().GetValue(), parcels}, nil
}
