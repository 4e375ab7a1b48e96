package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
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
