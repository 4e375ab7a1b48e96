package sim

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

var (
	ruleChanged = fault{"rule changed", 1, (*world).leader, (*world).changeRule}
	// The load that races is too slow to fill segments, or to have the register carry much when a fault comes.
	fastWriter = fault{"fast writer", 1, (*world).anyone, (*world).writeFast}
)

// under adds to the settings of a seed what a rule for answering writes calls for.
func (s *settings) under(ack api.Ack) *settings {
	if ack != api.AckReplicated {
		return s
	}
	d := dice{rand.New(rand.NewPCG(s.seed, 0xacc))}
	s.replicated, s.losesDisks = true, !s.harsh && d.chance(2)
	before := pick(d, s.blows...).at
	s.blows = append(s.blows, blow{fastWriter, max(0, before-d.between(0, 500*ms)), d.between(0, time.Second), d.fork()})
	if d.chance(4) {
		s.blows = append(s.blows, blow{ruleChanged, d.between(0, s.duration), d.between(0, 1500*ms), d.fork()})
	}
	return s
}

func (w *world) changeRule(ctx context.Context, d dice, _ *machine) {
	for replicated := false; retry.Sleep(ctx, d.between(0, 500*ms)); replicated = !replicated {
		w.logger.Info("the rule is changed", "replicated", replicated, "error", w.setRule(ctx, replicated))
	}
}

func (w *world) setRule(ctx context.Context, replicated bool) error {
	leader := w.leading()
	if leader == nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "there is no leader")
	}
	_, err := leader.server.SetAck(ctx, &api.AckRule{Replicated: replicated})
	return err
}

func (w *world) writeFast(ctx context.Context, _ dice, m *machine) {
	c, err := w.connect(ctx, m.address)
	if err != nil {
		return
	}
	defer c.Close()
	for retry.Sleep(ctx, ms) {
		_, _ = c.Mkdir(ctx, "/fast", client.MkdirOptions{Parents: true}) // The faults excuse a failure.
	}
	for key := range w.contents.Range {
		if strings.Contains(key.(string), "-x") {
			w.count("segments", 1)
		}
	}
}
