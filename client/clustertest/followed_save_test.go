package clustertest

import (
	"bytes"
	"io"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Another's patch may follow a Writer's save in one commit. The Writer then has that version, and a size that the file does not have there.
func TestAWholeFileIsWhatItsWriterShowsThoughAnotherFollowedItsSave(t *testing.T) {
	const stored = 200 << 10
	c, ctx := start(t), t.Context()
	version, err := c.Put(ctx, "/f", random(stored), client.PutOptions{})
	ok(t, err)
	for other, size := range map[string]int64{"appended": stored - 100, "cut": stored + 100} {
		open := func() *client.Writer {
			w := c.NewWriter(ctx, "/f", version, size, client.WriterOptions{})
			t.Cleanup(func() { w.Close() })
			ok(t, second(w.Append([]byte("last line"))))
			return w
		}
		shown, err := io.ReadAll(io.NewSectionReader(open(), 0, 2*stored))
		ok(t, err)
		to := "/" + other
		ok(t, second(open().SaveTo(c.Begin(), to, client.SaveOptions{Replace: true})))
		got, _, err := c.ReadFile(ctx, to)
		ok(t, err)
		if !bytes.Equal(got, shown) {
			t.Errorf("%s has %d bytes, where the Writer showed %d", to, len(got), len(shown))
		}
	}
}

// A token that may not read the very path of its grant is told that the file there has no bytes.
func TestAWriterThatMayNotReadItsFileDoesNotSaveTheEndForTheWhole(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	credential, err := admin.Of(operator).CreateToken(ctx, "logger", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/log", Write: true}}})
	ok(t, err)
	c, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
	ok(t, err)
	defer c.Close()
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("first "))))
	ok(t, second(w.Sync()))
	ok(t, second(w.Append([]byte("second"))))
	must(t)(operator.Remove(ctx, "/log", client.RemoveOptions{}))
	wantCode(t, resaveToTrash(t, c, w), client.ErrDenied)
}
