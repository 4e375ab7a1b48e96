package register

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// gather calls nodes side by side until all have answered or ctx ends. Once the
// answers are enough, it waits for stragglers no longer than an election would.
func (p *peers) gather(ctx context.Context, addresses []string,
	ask func(ctx context.Context, address string) (*pb.Report, error), enough func(roll) bool,
) roll {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
		grace *time.Timer
		r     = make(roll)
	)
	for _, address := range addresses {
		calls.Go(func() {
			report, err := ask(ctx, address)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			r[address] = report
			if grace == nil && enough != nil && enough(r) {
				grace = time.AfterFunc(p.clock.ticks(electionTicks), cancel)
			}
		})
	}
	calls.Wait()
	if grace != nil {
		grace.Stop()
	}
	return r
}

func (p *peers) describe(ctx context.Context, addresses []string) roll {
	return p.gather(ctx, addresses, p.describeOne, nil)
}

func (p *peers) describeOne(ctx context.Context, address string) (report *pb.Report, err error) {
	err = p.briefly(ctx, address, func(ctx context.Context, c pb.RegisterClient) error {
		report, err = c.Describe(ctx, &pb.Empty{})
		return err
	})
	return report, err
}

// read makes a linearizable read through one node.
func (p *peers) read(ctx context.Context, address string) (view *pb.View, err error) {
	err = p.briefly(ctx, address, func(ctx context.Context, c pb.RegisterClient) error {
		view, err = c.Read(ctx, &pb.Empty{})
		return err
	})
	return view, err
}

// callRoll asks the given nodes, and any others that the newest log names. It
// leaves out those of another register. With no identity it takes the first it meets.
func (p *peers) callRoll(ctx context.Context, identity string, addresses []string) roll {
	r, asked := make(roll), []string(nil)
	for len(addresses) > 0 {
		answers := p.describe(ctx, addresses)
		for _, address := range answers.addresses() {
			theirs := answers[address].GetRecord().GetIdentity()
			if identity == "" {
				identity = theirs
			}
			if theirs == "" || theirs == identity {
				r[address] = answers[address]
			}
		}
		asked = slices.Concat(asked, addresses)
		addresses = without(involved(r.newest()), asked...)
	}
	return r
}
