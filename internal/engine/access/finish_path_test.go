package access_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// The path of a mark that finishes is not authorized, and has no use. It must cost the committer nothing.
func TestThePathOfAFinishingMarkCannotHoldTheCommitter(t *testing.T) {
	l := newLab(t)
	since := l.prepare("mkdir /a; mkdir /b")
	abuser, other := l.holder("rwd:/a"), l.holder("rw:/b")

	ops := optest.Ops("rm /a/0; rm /a/1; rm /a/2; rm /a/3; rm /a/4; rm /a/5; rm /a/6; rm /a/7; rm /a/8; rm /a/9")
	ops = append(ops, &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Path: strings.Repeat("/", 2<<20)}}})
	outcome := l.ask(abuser, rawWrite(since, nil, ops...)).GetOutcome()
	if outcome.GetError().GetCode() != api.Code_INVALID || outcome.GetVersion() != 0 {
		t.Errorf("it was not refused before it reached the committer: %.200v", outcome)
	}
	_, err := other.Mkdir(l.Context(), "/b/d", client.MkdirOptions{})
	l.ok(err)
}
