package clustertest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A name is any bytes but a slash and NUL. This one is in Latin-1.
func TestKeptChangesGoToANameThatIsNotUTF8(t *testing.T) {
	c, ctx := start(t), t.Context()
	const path = "/r\xe9sultats.log"
	must(t)(c.Put(ctx, path, []byte("one\n"), client.PutOptions{}))
	w := openWriter(t, c, path)
	ok(t, second(w.Append([]byte("two\n"))))
	kept, err := w.Keep(t.TempDir(), client.Metadata{Attrs: map[string][]byte{"user.\xe9": {1}}})
	ok(t, errors.Join(err, w.Close()))

	saved, err := c.Resave(ctx, kept, "")
	ok(t, err)
	if saved.Path != path {
		t.Errorf("the changes went to %+q, and not to %+q", saved.Path, path)
	}
	wantFile(t, c, path, []byte("one\ntwo\n"))
	if info, err := c.Stat(ctx, path); err != nil || info.GetAttrs()["user.\xe9"] == nil {
		t.Errorf("the attributes are %q: %v", info.GetAttrs(), err)
	}
}

// restoredStream is a session whose hellos are those of a restore of its tree.
type restoredStream struct{ grpc.ClientStream }

func (s restoredStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if frame, isFrame := m.(*api.Responses); isFrame && frame.GetHello() != nil {
		frame.Hello.Identity += "1"
		frame.Hello.Restored = true
	}
	return err
}

func TestAKeptSaveIsNotSentToARestoreOfItsTreeUnasked(t *testing.T) {
	t.Parallel()
	cluster, ctx, spool := servertest.Start(t, 1), t.Context(), t.TempDir()
	live := cluster.Client()
	trial := dialWith(t, cluster, func(c *client.Config) {
		c.DialOptions = append(c.DialOptions, grpc.WithStreamInterceptor(func(
			ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, o...)
			return restoredStream{stream}, err
		}))
	})
	must(t)(live.Put(ctx, "/log", nil, client.PutOptions{}))
	for _, field := range []string{"identity", "unknown to format 6"} {
		h := servertest.OpenFile(t, live, "/log")
		ok(t, second(h.Append(ctx, []byte("new"))))
		name, err := h.Keep(spool, write.SaveOptions{Stage: api.Save_FINISHED})
		ok(t, err)
		h.Close()
		record, err := os.ReadFile(name + write.RecordSuffix)
		ok(t, err)
		ok(t, os.WriteFile(name+write.RecordSuffix, bytes.Replace(record, []byte("identity"), []byte(field), 1), 0o600))
		for want, c := range []*client.Client{trial, live} {
			if saved, err := c.Internal().Files.ResaveAll(ctx, spool); saved != want || err != nil {
				t.Fatalf("with the field %q, client %d has made %d saves: %v", field, want, saved, err)
			}
		}
	}
}
