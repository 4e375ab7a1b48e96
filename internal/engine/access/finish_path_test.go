package access_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The path of a mark that finishes is unused, so it is neither checked nor authorized. It must then cost the committer nothing.
func TestThePathOfAFinishingMarkCannotHoldTheCommitter(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	since := l.prepare("mkdir /a; mkdir /b")
	abuser, other := l.holder("rwd:/a"), l.holder("rw:/b")

	ops := optest.Ops("rm /a/0; rm /a/1; rm /a/2; rm /a/3; rm /a/4; rm /a/5; rm /a/6; rm /a/7; rm /a/8; rm /a/9")
	ops = append(ops, &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Path: strings.Repeat("/", 2<<20)}}})
	stream, err := api.NewTreeClient(l.connect(abuser.Bearer())).Session(l.Context())
	l.ok(err)
	l.ok(stream.Send(&api.Requests{Requests: []*api.Request{rawWrite(since, nil, ops...)}}))

	const patience = 15 * time.Second
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		ctx, cancel := context.WithTimeout(l.Context(), patience)
		_, err := other.Mkdir(ctx, "/b/d", client.MkdirOptions{Parents: true})
		cancel()
		if err != nil {
			t.Fatalf("one write has kept another token from writing for %v: %v", patience, err)
		}
	}
}
