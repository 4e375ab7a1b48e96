package server_test

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A restore's source may exist only in memory, so the server must store it first.
// Its retry finds the source changed or gone, and must get the first outcome all the same.
func TestRestoresAndTheirRetries(t *testing.T) {
	t.Parallel()
	for name, checkpointing := range map[string]servertest.Option{"uncheckpointed": checkpointNever, "checkpointed": checkpointOften} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 3, servertest.RealTick, checkpointing)
			c, body := cluster.Client(), strings.Repeat("ACGT", 100)
			version := do(t, c, "mkdir -p /run/qc; put /run/qc/f %s; name before", body)
			removed := do(t, c, "put /run/g; rm -r /run -force")
			if name == "checkpointed" {
				cluster.Await(cluster.Committer(), func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= removed })
			}
			item, err := c.FindTrash(t.Context(), "/run")
			must(t, err)
			byName := copyOp("/run", "/by-name", 0)
			byName.GetCopy().At.Which = &api.At_Name{Name: "before"}
			follower := dial(t, cluster.Addresses[(cluster.Committer()+1)%3])
			first := map[*api.Write]*api.Outcome{}
			for _, op := range []*api.Op{
				{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: item.GetId()}}}, byName, copyOp("/run/qc/f", "/f", version),
			} {
				w := committest.WriteOf(op)
				if first[w] = follower.write(w); first[w].GetError() != nil {
					t.Fatalf("{%v}: %v", op, first[w])
				}
			}
			do(t, c, "release before; mv /f /file")

			for i := range 3 {
				cluster.Kill(i)
			}
			for i := range 3 {
				cluster.Restart(i)
			}
			c = cluster.Client(0)
			for w, want := range first {
				if got := dial(t, cluster.Addresses[0]).write(w); !proto.Equal(got, want) {
					t.Errorf("the retry of {%v} got {%v}, want {%v}", w.GetOps(), got, want)
				}
			}
			wantPaths(t, c.View, "/by-name", "/by-name/qc", "/by-name/qc/f", "/file", "/run", "/run/g", "/run/qc", "/run/qc/f")
			for _, path := range []string{"/by-name/qc/f", "/file", "/run/qc/f"} {
				if data, _, err := c.ReadFile(t.Context(), path); err != nil || string(data) != body {
					t.Errorf("%s holds %q: %v", path, data, err)
				}
			}
			if _, err := c.RestoreTrash(t.Context(), item.GetId(), "/again"); api.CodeOf(err) != api.Code_NOT_FOUND {
				t.Errorf("restoring it a second time: %v", err)
			}
		})
	}
}

func wantEvents(t *testing.T, next func() (*client.Event, error, bool), want ...string) {
	t.Helper()
	for _, want := range want {
		e, err, _ := next()
		must(t, err)
		if got := strings.TrimSpace(fmt.Sprint(e.GetVersion(), " ", e.GetType().String(), " ", e.GetPath(), " ", e.GetFrom())); got != want {
			t.Fatalf("got event %q, want %q", got, want)
		}
	}
}

func TestWatchSeesWhatConcernsItsPath(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, checkpointNever).Client()
	v := do(t, c, `mkdir -p /a/w/x; mkdir /a/wide; put /f; mv /f /a/w/f; touch /a mtime=1; touch /a/w/f mtime=1;
		cp /a/w /copy; cp /copy /a/w/c; mv /a/w/f /g; rm /a/w/x; mv /a /b`)
	next, stop := iter.Pull2(c.Watch(t.Context(), "/a/w", 1))
	defer stop()
	for _, want := range []string{
		"PUT /a", "PUT /a/w", "PUT /a/w/x", "MOVE /a/w/f /f", "UPDATE /a/w/f", "COPY /a/w/c /copy", "MOVE /g /a/w/f", "REMOVE /a/w/x", "MOVE /b /a",
	} {
		wantEvents(t, next, fmt.Sprint(v, " ", want))
	}
}

func TestWatchAcrossFailoversAndFromFarBack(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick, checkpointOften)
	c := cluster.Client()
	next, stop := iter.Pull2(c.Watch(t.Context(), "/", 1))
	defer stop()
	var all []string
	for i := range 100 {
		if i%30 == 29 {
			dead := cluster.Committer()
			cluster.Kill(dead)
			do(t, c, "guard / seen=1")
			cluster.Restart(dead)
			cluster.Await(dead, (*api.ServerStatus).GetReady)
		}
		all = append(all, fmt.Sprintf("%d PUT /%d", do(t, c, "put /%d", i), i))
		if i%7 == 0 {
			wantEvents(t, next, all[max(0, i-6):]...)
		}
	}
	late, stop := iter.Pull2(cluster.Client().Watch(t.Context(), "/", 1))
	defer stop()
	wantEvents(t, late, all...)
}
