package access_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A diff resumes from its start, so if what it has read ahead left no room for the changes that it keeps, it would be refused every time.
func TestADiffIsNotRefusedForWhatItHasReadAhead(t *testing.T) {
	const limit, depth = 8 << 20, 100
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.TokenLimits = access.Limits{Memory: limit}
		cfg.Commit.CheckpointEvery = time.Hour
	})}}
	l.admin = l.cluster.Client()
	h := l.holder("r:/p")
	l.prepare("mkdir /p")
	var versions []*api.At
	for i := range 2 {
		l.putMany(fmt.Sprint("/wide", i), 4000, make([]byte, 200+i))
		_ = l.do(l.admin, "rm /p/g -r -force")
		l.prepare("cp /wide%d /p/g", i)
		level := fmt.Sprintf("cp /wide%d /p/h; mv /p/g /p/h/!; mv /p/h /p/g", i) // The directory sorts before the files.
		l.prepare("%s", strings.Repeat(level+"; ", depth-1)+level)
		versions = append(versions, &api.At{Which: &api.At_Number{Number: l.version()}})
	}
	call, err := l.deafTree(h).Diff(l.Context(), &api.DiffRequest{Path: "/p/g", From: versions[0], To: versions[1]})
	l.ok(err)
	l.ok(receive(call, 2))
}
