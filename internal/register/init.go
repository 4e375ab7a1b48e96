package register

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Init makes a register that holds value, out of the blank nodes at the given
// addresses. It waits for all of them, and returns once all vote.
//
// Init may be repeated: it finishes what an earlier call began, and succeeds
// if the register has these members and this value. Otherwise it is ErrExists.
// If ctx ends first, the error is ErrUnknown.
func Init(ctx context.Context, dial Dial, addresses []string, value []byte) error {
	if err := checkStart(addresses, &pb.State{Value: value}); err != nil {
		return err
	}
	p := newPeers(dial, newClock(0))
	defer p.close()
	members := union(addresses)
	fresh := &pb.Record{Identity: rand.Text(), Tip: &pb.Tip{Members: members, State: &pb.State{Value: value}}}
	ours := map[string]bool{} // These identities have been seen with the value, which may move on before Init returns.
	for {
		r := p.describe(ctx, members)
		if err := r.checkNames(members...); err != nil {
			return err
		}
		record, err := r.founding(fresh)
		if err != nil {
			return err
		}
		if bytes.Equal(record.GetTip().GetState().GetValue(), value) {
			ours[record.GetIdentity()] = true
		}
		switch {
		case len(r) < len(members):
			err = fmt.Errorf("no answer from %v", without(members, r.addresses()...))
		case !r.started():
			err = p.found(ctx, record)
		case !ours[record.GetIdentity()]:
			return fmt.Errorf("%w: register %s holds another value", ErrExists, record.GetIdentity())
		case r.status().Waiting == "" && p.readable(ctx, members):
			return nil
		}
		if !p.clock.sleep(ctx, 1) {
			return fmt.Errorf("%w: init is unfinished, and may be repeated (%s): %w", ErrUnknown, explain(r, err), ctx.Err())
		}
	}
}

// AwaitBlank waits until every node at these addresses answers. It returns ErrExists if one has a register,
// unless that is one of these members which never started. Then it returns the value with which Init would finish it.
func AwaitBlank(ctx context.Context, dial Dial, addresses []string) (begun []byte, err error) {
	p := newPeers(dial, newClock(0))
	defer p.close()
	members := union(addresses)
	for {
		r := p.describe(ctx, members)
		if r.started() {
			return nil, ErrExists
		}
		if len(r) == len(members) {
			if err := r.checkNames(members...); err != nil {
				return nil, err
			}
			record, err := r.founding(&pb.Record{Tip: &pb.Tip{Members: members}})
			return record.GetTip().GetState().GetValue(), err
		}
		if !p.clock.sleep(ctx, 1) {
			return nil, fmt.Errorf("no answer from %v: %w", without(members, r.addresses()...), ctx.Err())
		}
	}
}

// started reports whether any of these nodes has been in a group.
func (r roll) started() bool {
	return r.any(func(report *pb.Report) bool { return report.GetRecord().GetTip().GetBallot() > 0 })
}

func explain(r roll, err error) string {
	if err != nil {
		return err.Error()
	}
	return r.status().Waiting
}

// founding returns the record that Init should spread: the newest that an
// earlier attempt left on these nodes, or else the fresh one.
func (r roll) founding(fresh *pb.Record) (*pb.Record, error) {
	if r.newest() == nil && len(r) < len(fresh.GetTip().GetMembers()) {
		return fresh, nil // A node that has only promised a ballot names no members, so the rest must be heard.
	}
	identity := ""
	for _, address := range r.addresses() {
		theirs := r[address].GetRecord().GetIdentity()
		if theirs == "" {
			continue
		}
		if (identity != "" && theirs != identity) || !slices.Equal(r.newest().GetMembers(), fresh.GetTip().GetMembers()) {
			return nil, fmt.Errorf("%w: %s belongs to register %s", ErrExists, address, theirs)
		}
		identity = theirs
	}
	if identity == "" {
		return fresh, nil
	}
	return &pb.Record{Identity: identity, Tip: r.newest()}, nil
}

// found writes the first record to each member, after which an ordinary cold
// start forms the first group. It goes in order, so that the first member
// decides between two calls of Init that race.
func (p *peers) found(ctx context.Context, record *pb.Record) error {
	for _, address := range record.GetTip().GetMembers() {
		ctx, cancel := p.clock.within(ctx, promiseTicks)
		_, err := p.client(address).Found(ctx, record)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", address, err)
		}
	}
	return nil
}

func (p *peers) readable(ctx context.Context, addresses []string) bool {
	return !slices.ContainsFunc(addresses, func(address string) bool {
		_, err := p.read(ctx, address)
		return err != nil
	})
}
