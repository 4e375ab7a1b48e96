package register

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// keepReconfiguring forms a new group whenever one is needed and can be had. While
// there is a leader that is its job. Without one it falls to whoever notices,
// low addresses first; ballots make it harmless if several do.
func (n *Node) keepReconfiguring(ctx context.Context) {
	var waits waits
	for ; ctx.Err() == nil; n.clock.sleep(ctx, retryTicks) {
		n.mu.Lock()
		idle := n.group.content() || n.record.GetTip() == nil
		n.mu.Unlock()
		if idle {
			waits.stranded, waits.recalling = 0, 0
		} else {
			waits = n.review(ctx, waits)
		}
	}
}

// waits counts the roll calls in a row that found the register stranded, and those that found a node about to be proven by its memo.
type waits struct{ stranded, recalling int }

// maxRecalling bounds the wait for such a node, which may be unable to call the roll itself.
const maxRecalling = 3

func (n *Node) takeTurn(ctx context.Context) error {
	n.queued.Add(1)
	defer n.queued.Add(-1)
	select {
	case n.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// review calls the roll and acts on it. It returns the new counts.
func (n *Node) review(ctx context.Context, before waits) waits {
	r := n.callRoll(ctx)
	n.recall(ctx, r)
	if r.awaitsRecall() && before.recalling < maxRecalling {
		return waits{before.stranded, before.recalling + 1}
	}
	r = r.able(involved(r.newest()))
	if r[n.address] == nil || !r.suffices() {
		return waits{}
	}
	serving := r.serving()
	switch {
	case serving[n.address].GetLeader() == n.address:
		if n.decided() == nil && len(serving) == len(r.able(r.newest().GetMembers())) {
			return waits{}
		}
	case !r.stranded():
		return waits{}
	case before.stranded < 2*slices.Index(r.addresses(), n.address):
		return waits{before.stranded + 1, before.recalling}
	}
	select {
	case n.turn <- struct{}{}:
		if err := n.reconfigure(ctx, r); err != nil {
			n.logger.Info("register: no group formed", "error", err)
		}
		<-n.turn
	default: // whoever has the turn is about to make this roll out of date
	}
	return waits{}
}

func (n *Node) callRoll(ctx context.Context) roll {
	n.mu.Lock()
	record := n.record
	n.mu.Unlock()
	addresses := involved(record.GetTip())
	if !n.isLeading() { // a leader knows the members, and should not wait for seeds that are long gone
		addresses = union(addresses, n.seeds)
	}
	return n.peers.callRoll(ctx, record.GetIdentity(), addresses)
}

func (n *Node) isLeading() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.group.leading()
}

// decided returns this node's tip if its successors are known to be committed.
func (n *Node) decided() *pb.Tip {
	n.mu.Lock()
	defer n.mu.Unlock()
	if frozen(n.group.committed()) {
		return n.record.GetTip()
	}
	return nil
}

// reconfigure tries to form a group of the nodes on the roll. The caller holds the turn.
func (n *Node) reconfigure(ctx context.Context, r roll) error {
	n.update(func() { n.forming = true })
	defer n.update(func() { n.forming = false })
	ballot := &pb.Ballot{Identity: r[n.address].GetRecord().GetIdentity(), Number: r.nextBallot(), Coordinator: n.address}
	ballot.Admissions = r.admissions(ballot.GetNumber())
	decided := n.decided()
	before, _ := n.Watch()

	awaitsDisks := func(promised roll) bool {
		return n.stillSaving(ctx, ballot, r, without(r.addresses(), promised.addresses()...))
	}

	// Newcomers promise first: until the others do, the old group keeps serving,
	// and a newcomer with a slow or failing disk costs it nothing.
	promised, rest := make(roll), r.addresses()
	if n.isLeading() && decided == nil {
		rest = r.serving().addresses()
		newcomers := without(r.addresses(), rest...)
		promised = n.collect(ctx, ballot, newcomers, nil, func(promised roll) bool {
			return len(promised) == 0 && n.isLeading() && n.stillSaving(ctx, ballot, r, newcomers)
		})
		if len(promised) == 0 {
			return errors.New("no newcomer promised")
		}
		defer n.drain(ctx)()
	} else if sound := r.sound(); decided == nil && len(sound) > 0 && len(sound) < len(r) {
		// Without a leader too, those who serve promise last. They may hold final records, which must not be lost for nothing.
		rest = sound.addresses()
		promised = n.collect(ctx, ballot, without(r.addresses(), rest...), sound, awaitsDisks)
		if !promised.suffices() {
			return errors.New("too few newcomers promised")
		}
		maps.DeleteFunc(promised, func(address string, _ *pb.Report) bool { return sound[address] != nil })
	}
	promised = n.collect(ctx, ballot, rest, promised, awaitsDisks)

	confirmed := n.confirm(ctx, ballot, promised)
	if !confirmed.suffices() {
		return fmt.Errorf("only %v hold to ballot %d", confirmed.addresses(), ballot.GetNumber())
	}
	configuration := confirmed.configuration(ballot, decided)
	configuration.Id = rand.Uint64()
	if r.serving()[n.address] != nil && confirmed.carriesOnFrom(r) {
		configuration.Lineage = before.Lineage
	}
	if state := configuration.GetState(); state.GetUnchecked() != 0 || (configuration.GetLineage() == 0 && confirmed.restsOnDisks()) {
		configuration.State = stateWith(state, state.GetParcels())
		configuration.State.Unchecked = cmp.Or(configuration.GetLineage(), configuration.GetId())
	}
	n.install(ctx, configuration, confirmed)
	return nil
}

// collect asks for promises, and returns them together with the earlier ones.
// It waits for promiseTicks, and then for as long as worthWaiting says so of the promises that it has.
func (n *Node) collect(ctx context.Context, ballot *pb.Ballot, addresses []string, earlier roll, worthWaiting func(roll) bool) roll {
	ctx, cancel := n.clock.within(ctx, slowPromiseTicks)
	defer cancel()
	withEarlier := func(r roll) roll {
		maps.Copy(r, earlier)
		return r
	}
	var soFar atomic.Pointer[roll]
	soFar.Store(&earlier)
	go func() {
		defer cancel()
		for wait := promiseTicks; n.clock.sleep(ctx, wait) && worthWaiting(*soFar.Load()); {
			wait = retryTicks
		}
	}()
	return withEarlier(n.peers.gather(ctx, addresses,
		func(ctx context.Context, address string) (*pb.Report, error) {
			return n.peers.client(address).Promise(ctx, ballot)
		},
		func(r roll) bool {
			all := withEarlier(maps.Clone(r))
			soFar.Store(&all)
			return all.suffices()
		}))
}

// stillSaving reports whether an attempt that began with a roll waits only for the disks of some nodes. To give it up
// would gain nothing then, since the next ballot would have to be saved by the same disks.
func (n *Node) stillSaving(ctx context.Context, ballot *pb.Ballot, before roll, awaited []string) bool {
	now := n.callRoll(ctx)
	now = now.able(involved(now.newest()))
	same := maps.EqualFunc(before, now, func(was, is *pb.Report) bool {
		return is.GetIncarnation() == was.GetIncarnation() && is.GetTrusted() == was.GetTrusted() &&
			is.GetRecord().GetPromised() <= ballot.GetNumber()
	})
	saving := now.able(awaited).where(func(_ string, report *pb.Report) bool {
		return report.GetSaving() && report.GetRecord().GetPromised() == ballot.GetNumber()
	})
	return same && len(saving) == len(awaited) && n.queued.Load() == 0
}

// confirm returns the nodes that still hold to their promise.
//
// Promises come in one by one. A node could give its own, restart on an old disk
// and serve a lower ballot, all before the last promise is given; the two groups
// would then know nothing of each other. Those who answer a second time, in the
// same incarnation, were all bound at the moment between the two questions.
//
// Only the first answer has the parcels, so a node whose tip has changed since is left out. So is one that has restarted
// since the roll call, unless the ballot admits it.
func (n *Node) confirm(ctx context.Context, ballot *pb.Ballot, promised roll) roll {
	confirmed := n.peers.describe(ctx, promised.addresses()).where(func(address string, report *pb.Report) bool {
		return report.GetIncarnation() == promised[address].GetIncarnation() &&
			(report.GetProven() || lastAdmitted(ballot.GetAdmissions(), address) == ballot.GetNumber()) &&
			report.GetRecord().GetPromised() == ballot.GetNumber() &&
			compareTips(report.GetRecord().GetTip(), promised[address].GetRecord().GetTip()) == 0
	})
	for address, report := range confirmed {
		report.Record = recordWith(report.GetRecord(), parcelsOf(promised[address].GetRecord()))
	}
	return confirmed
}

// maxBriefBytes is how much a call can carry, and still be expected back at once.
const maxBriefBytes = 256 << 10

// install starts the group, its first candidate last so that the voters are
// ready. A node that misses this is a newcomer to the next group.
func (n *Node) install(ctx context.Context, configuration *pb.Configuration, r roll) {
	start := func(address string) {
		if sizeOf(configuration.GetState().GetParcels()) > maxBriefBytes {
			ctx, cancel := n.clock.within(ctx, promiseTicks)
			defer cancel()
			_, _ = n.peers.client(address).Install(ctx, configuration)
			return
		}
		_ = n.peers.briefly(ctx, address, func(ctx context.Context, c pb.RegisterClient) error {
			_, err := c.Install(ctx, configuration)
			return err
		})
	}
	var voters sync.WaitGroup
	for _, address := range without(r.able(configuration.GetMembers()).addresses(), configuration.GetFirst()) {
		voters.Go(func() { start(address) })
	}
	voters.Wait()
	start(configuration.GetFirst())
}
