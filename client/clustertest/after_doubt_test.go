package clustertest

import (
	"io"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// appendInDoubt returns the Writer of a new file, whose first save was applied and ended in ErrUnknown.
func appendInDoubt(t *testing.T, path string) (*client.Client, *client.Writer) {
	t.Parallel()
	var s saboteur
	c := dialWith(t, servertest.Start(t, 1, servertest.WithKeys(t)), s.use)
	w := openWriter(t, c, path)
	ok(t, second(w.Append([]byte("results"))))
	saveInDoubt(t, w, &s, false)
	return c, w
}

func TestARepeatedFirstSaveDoesNotTakeUpAnotherFile(t *testing.T) {
	c, w := appendInDoubt(t, "/f")
	must(t)(c.Move(t.Context(), "/f", "/moved", client.MoveOptions{}))
	must(t)(c.Put(t.Context(), "/f", []byte("another's"), client.PutOptions{}))
	if _, err := w.Sync(); err == nil {
		if _, err := w.WriteAt([]byte("RES"), 0); err == nil {
			_, _ = w.Sync() // It has to be refused.
		}
	}
	wantFile(t, c, "/f", []byte("another's"))
}

func TestASaveElsewhereThatSucceedsAfterOneInDoubtIsNotEmpty(t *testing.T) {
	c, w := appendInDoubt(t, "/f")
	saved, err := w.SaveTo(c.Begin(), "/elsewhere", client.SaveOptions{Create: true})
	if err == nil {
		wantFile(t, c, saved.Path, []byte("results"))
	}
}

// Another's cut may follow a save in its version. The Writer then has the size of the save, and the version has the shorter file.
func TestAWriterReadsNoZerosWhereItsBaseWasCut(t *testing.T) {
	c := start(t)
	w := c.NewWriter(t.Context(), "/f", put(t, c, "/f"), 10, client.WriterOptions{})
	defer w.Close()
	data := make([]byte, 10)
	if n, err := w.ReadAt(data, 0); string(data[:n]) != "/f" || err != io.EOF {
		t.Fatalf("read %q, %v", data[:n], err)
	}
}

// The first attempt goes unanswered, as when the server stalls. Callers such as the S3 endpoint try another way only after a denial.
func TestAWriteWithoutTheRightIsDeniedAlsoWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	put(t, operator, "/run/f")
	credential, err := admin.Of(operator).CreateToken(ctx, "worker", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/run", Read: true, Write: true}}})
	ok(t, err)
	s := saboteur{once: true}
	c := dialWith(t, cluster, func(c *client.Config) {
		c.Token = credential.Bearer()
		s.use(c)
	})
	s.arm(false)
	wantCode(t, second(c.Remove(ctx, "/run/f", client.RemoveOptions{})), client.ErrDenied)
	put(t, c, "/run/next")
}
