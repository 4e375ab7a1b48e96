package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestASaveThatIsTriedAgainWithTheSameTransactionAppendsOnce(t *testing.T) {
	c, ctx := start(t), t.Context()
	w := openWriter(t, c, "/run/log")
	ok(t, second(w.Append([]byte("line\n"))))
	tx := c.Begin().Put("/done", nil, client.PutOptions{})
	save := func() error { return second(w.SaveTo(tx, "/run/log", client.SaveOptions{Create: true})) }
	wantCode(t, save(), client.ErrNotFound)
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	ok(t, save())
	wantFile(t, c, "/run/log", []byte("line\n"))
}
