package peer

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// feedStream notes the one byte of each pack that is sent.
type feedStream struct {
	Peer_FeedServer
	ctx  context.Context
	sent []byte
}

func (s *feedStream) Context() context.Context { return s.ctx }

func (s *feedStream) Send(p *Pack) error {
	s.sent = append(s.sent, p.GetData()...)
	return nil
}

func TestANewFeederSendsWhatWasMissed(t *testing.T) {
	for _, c := range []struct {
		name    string
		request func(*blockstore.Store) *FeedRequest
		want    string
	}{
		{"the packs of checkpoints", catchUpRequest, "mn"},
		{"but not to a server that does not ask", func(*blockstore.Store) *FeedRequest { return new(FeedRequest) }, "n"},
		{"nor commits", func(*blockstore.Store) *FeedRequest { return &FeedRequest{Commits: true} }, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := blockstore.Config{Layout: "tree", RecentBytes: 1 << 20}
			feeder, fed := blockstore.New(t.Context(), config), blockstore.New(t.Context(), config)
			keep := func(d *blockstore.Store, kind block.Kind, name byte) {
				d.Keep(block.PackID{Kind: kind, Number: uint64(name)}, []byte{name})
			}
			keep(feeder, block.Nodes, 'o') // It is too old.
			time.Sleep(FeedGap)
			keep(feeder, block.Nodes, 'h') // The other has it.
			keep(fed, block.Nodes, 'h')
			keep(feeder, block.Nodes, 'm') // It was missed.
			keep(feeder, block.Commit, 'c')
			time.Sleep(absentAfter + attendEvery)

			ctx, cancel := context.WithCancel(metadata.NewIncomingContext(t.Context(), metadata.Pairs(treeHeader, "tree")))
			defer cancel()
			stream := &feedStream{ctx: ctx}
			service := Service{Parts: func() (*blockstore.Store, *commit.Committer, error) { return feeder, nil, nil }}
			go func() { _ = service.Feed(c.request(fed), stream) }()
			synctest.Wait()
			keep(feeder, block.Nodes, 'n') // It is new.
			synctest.Wait()
			if !slices.Equal(stream.sent, []byte(c.want)) {
				t.Errorf("%s: it sent %q, want %q", c.name, stream.sent, c.want)
			}
		})
	}
}
