package clustertest

import (
	"bytes"
	"io"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// Another's patch may follow a Writer's save in one commit. The Writer then has that version, and a size that the file does not have there.
func TestAWholeFileIsWhatItsWriterShowsThoughAnotherFollowedItsSave(t *testing.T) {
	const stored = 200 << 10
	c, ctx := start(t), t.Context()
	version, err := c.Put(ctx, "/f", random(stored), client.PutOptions{})
	ok(t, err)
	for way, save := range map[string]func(w *client.Writer, to string) error{
		"replace": func(w *client.Writer, to string) error {
			return second(w.SaveTo(c.Begin(), to, client.SaveOptions{Replace: true}))
		},
		"trash": func(w *client.Writer, to string) error {
			ok(t, second(w.SaveToTrash(to, client.Metadata{})))
			return second(c.RestorePath(ctx, to, client.RestoreOptions{}))
		},
	} {
		for other, size := range map[string]int64{"appended": stored - 100, "cut": stored + 100} {
			open := func() *client.Writer {
				w := c.NewWriter(ctx, "/f", version, size, client.WriterOptions{})
				t.Cleanup(func() { w.Close() })
				ok(t, second(w.Append([]byte("last line"))))
				return w
			}
			shown, err := io.ReadAll(io.NewSectionReader(open(), 0, 2*stored))
			ok(t, err)
			to := "/" + way + "-" + other
			ok(t, save(open(), to))
			got, _, err := c.ReadFile(ctx, to)
			ok(t, err)
			if !bytes.Equal(got, shown) {
				t.Errorf("%s has %d bytes, where the Writer showed %d", to, len(got), len(shown))
			}
		}
	}
}
