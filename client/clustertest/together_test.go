package clustertest

import (
	"os"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestChangesThatBelongTogetherNeverPassForWholeInPart(t *testing.T) {
	appendAndCut := func(size int64) func(*client.Writer) {
		return func(w *client.Writer) {
			ok(t, second(w.Append([]byte("new,"))))
			ok(t, w.Truncate(size))
		}
	}
	c, ctx := start(t), t.Context()
	for _, test := range []struct {
		change     func(*client.Writer)
		savesEarly bool
		want       string
	}{
		{appendAndCut(6), false, "oldnew"},
		{appendAndCut(3), false, "old"},
		{appendAndCut(2), false, "ol"},
		{appendAndCut(8), true, "oldnew,\x00"},
		{func(w *client.Writer) {
			for i := range int64(17_000) {
				ok(t, second(w.WriteAt([]byte("O"), 2*i)))
			}
			ok(t, w.Truncate(3))
		}, true, "OlO"},
	} {
		for _, syncs := range []bool{false, true} {
			must(t)(c.Put(ctx, "/f", []byte("old"), client.PutOptions{Replace: true}))
			w, err := c.OpenWriter(ctx, "/f", client.WriterOptions{Together: true, Spool: t.TempDir()})
			ok(t, err)
			test.change(w)
			if syncs {
				ok(t, second(w.Sync()))
			}
			ok(t, w.Close())
			info, err := c.Stat(ctx, "/f")
			ok(t, err)
			switch {
			case syncs:
				wantFile(t, c, "/f", []byte(test.want))
			case !test.savesEarly:
				wantFile(t, c, "/f", []byte("old"))
			case !info.Unfinished || info.GetWriter() != nil:
				t.Errorf("want a dead writer after a part of %q; got %v", test.want, info.Entry)
			}
		}
	}
}

// The write makes the Writer save its append, and is then refused. So Sync has nothing left to send.
func TestASyncFinishesWhatAnEarlySaveHasLeftUnfinished(t *testing.T) {
	t.Parallel()
	c := dialWith(t, servertest.Start(t, 1), func(c *client.Config) { c.Budget = client.NewBudget(1 << 20) })
	must(t)(c.Put(t.Context(), "/f", []byte("old"), client.PutOptions{}))
	w, err := c.OpenWriter(t.Context(), "/f", client.WriterOptions{Together: true, Spool: os.DevNull})
	ok(t, err)
	defer w.Close()
	ok(t, second(w.Append([]byte("new"))))
	if _, err := w.WriteAt(make([]byte, 4<<20), 6); err == nil {
		t.Fatal("the spool has taken the write")
	}
	ok(t, second(w.Sync()))
	wantFile(t, c, "/f", []byte("oldnew"))
}
