package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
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
