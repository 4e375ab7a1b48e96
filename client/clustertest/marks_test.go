package clustertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func wantUnfinished(t *testing.T, c *client.Client, path string, want bool) {
	t.Helper()
	info, err := c.Stat(t.Context(), path)
	if err != nil || info.GetUnfinished() != want {
		t.Fatalf("unfinished is %v, want %v: %v", info.GetUnfinished(), want, err)
	}
}

// However often a writer marks its file, and whether or not there is room for its claim, it finishes its own part and no other.
func TestAWriterCountsOnce(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	for name, prepare := range map[string]func(*testing.T, *client.Client) (path string){
		"claimed":  func(*testing.T, *client.Client) string { return "/claimed" },
		"too deep": func(*testing.T, *client.Client) string { return strings.Repeat("/d", api.MaxClaimDepth+1) },
		"too many": func(t *testing.T, c *client.Client) string {
			const batch = 128
			for i := uint64(0); i < api.MaxClaims; i += batch {
				tx := c.Begin().Put("/other", nil, client.PutOptions{Replace: true})
				for claim := range uint64(batch - 1) {
					tx.Add(&api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Claim: 1<<32 + i + claim, Path: "/other"}}})
				}
				_, err := tx.Mark(c.NewMark(), "/other", false).Commit(t.Context())
				wantError(t, fmt.Sprint("claim ", i), err, nil)
			}
			return "/many"
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, other := cluster.Client(), cluster.Client()
			path := prepare(t, c)
			commit := func(tx *client.Tx) {
				t.Helper()
				_, err := tx.Commit(t.Context())
				wantError(t, "commit", err, nil)
			}
			m := c.NewMark()
			commit(c.Begin().Mark(m, path, false).Put(path, nil, client.PutOptions{Parents: true}))
			wantUnfinished(t, other, path, true)
			commit(c.Begin().Mark(m, path, false))
			commit(c.Begin().Finish(m, path, false))
			wantUnfinished(t, other, path, false)

			dead := other.NewMark()
			commit(other.Begin().Mark(dead, path, false))
			dead.Abandon(t.Context())
			commit(c.Begin().Mark(m, path, false))
			commit(c.Begin().Mark(m, path, false))
			commit(c.Begin().Finish(m, path, false))
			commit(c.Begin().Finish(m, path, false))
			wantUnfinished(t, other, path, true)
			commit(c.Begin().Finish(m, path, true))
			wantUnfinished(t, other, path, false)
		})
	}
}

// The writer finishes only once the reader has been shown the unfinished file.
func TestAReaderWaitsAMomentForAFinish(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	writer, reader := cluster.Client(), cluster.Client()
	m := writer.NewMark()
	marked, err := writer.Begin().Put("/f", []byte("all"), client.PutOptions{}).Mark(m, "/f", false).Commit(ctx)
	wantError(t, "mark", err, nil)
	_, _, err = cluster.Client().At(marked).ReadFile(ctx, "/f")
	wantError(t, "read the version", err, client.ErrUnfinished)
	began := time.Now()
	read := make(chan error, 1)
	go func() {
		_, _, err := reader.ReadFile(ctx, "/f")
		read <- err
	}()
	for reader.Seen() < marked {
		time.Sleep(time.Millisecond)
	}
	_, err = m.Finish(ctx, nil)
	wantError(t, "finish", err, nil)
	if time.Since(began) > time.Second {
		t.Skip("the machine is so busy that the reader may have given up")
	}
	wantError(t, "read", <-read, nil)
}
