package access_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// The last answer that is let in can take a token a little past what its calls may hold. A message that is held stands in for that here.
func TestARequestOfAFullTokenIsRefusedAndItsConnectionStaysOpen(t *testing.T) {
	const limit = 32 << 20
	const taken = limit - limit/8 + 128<<10
	l := newLimitedLab(t, access.Limits{Memory: limit})
	long := "/" + strings.Repeat("a", 250) + "/" + strings.Repeat("b", 250) // A connection always has room for a shorter request.
	l.prepare("mkdir -p %s", long)
	h := l.holder("r:/")
	tree := api.NewTreeClient(l.connect(h.Bearer()))
	session, err := tree.Session(l.Context())
	l.ok(err)
	stat := func() {
		l.Helper()
		l.ok(session.Send(&api.Requests{Requests: []*api.Request{{Request: &api.Request_Stat{Stat: &api.Stat{Paths: []string{"/"}}}}}}))
		for {
			frame, err := session.Recv()
			if l.ok(err); len(frame.GetResponses()) > 0 {
				return
			}
		}
	}
	stat()
	l.stallFramed(h.Bearer(), taken)
	l.until("the message is charged", func() bool { return l.usage(h.name()).GetMemoryBytes() >= taken })

	call, err := tree.List(l.Context(), &api.ListRequest{Path: long})
	l.ok(err)
	l.atLimit(failure(call.Recv()), h.name(), "--token-memory")
	stat()
}
