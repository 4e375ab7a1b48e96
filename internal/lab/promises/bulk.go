//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/coppicefs/coppice/client"
)

// bulk copies a directory in with `put -r`, and out with `get -r`. What each leaves must agree with its exit code.
type bulk struct{ *run }

func (w *bulk) audit(context.Context, *client.Client) {}

func (w *bulk) start() {
	local, files := w.dir+"/bulk", map[string]string{}
	check(os.MkdirAll(local+"/in/sub", 0o755))
	for i := range 30 {
		name := fmt.Sprint(oneOf(w.rng, "", "sub/"), i)
		files[name] = newBlob(w.rng, w.rng.IntN(oneOf(w.rng, 1000, 1000, 1000, 200_000)))
		check(os.WriteFile(local+"/in/"+name, blob(files[name]), 0o644))
	}
	must(w.clients[0].Mkdir(w.ctx, "/bulk", client.MkdirOptions{}))
	w.spawn(func(rng *rand.Rand) {
		for n, c := 0, w.client(rng); w.going(); n++ {
			w.round(c, rng, local, fmt.Sprint("/bulk/", n), files)
			w.nap(2 * time.Second)
		}
	})
}

func (w *bulk) round(c *client.Client, rng *rand.Rand, local, dir string, files map[string]string) {
	call := w.now()
	_, err := w.coppice(rng, nil, "put", "-r", local+"/in", dir)
	put := w.outcome(err, call, "put -r to "+dir)
	if _, found := c.Stat(w.ctx, dir); put == nothing && found == nil {
		w.violation("P4 put -r says that nothing happened, and something did", "%s: %v", dir, err)
	}
	if put != done {
		return
	}
	check(os.RemoveAll(local + "/out"))
	_, err = w.coppice(rng, nil, "get", "-r", dir, local+"/out")
	got := w.outcome(err, call, "get -r of "+dir)
	for name, id := range files {
		if data, err := os.ReadFile(local + "/out/" + name); (got == done || err == nil) && !bytes.Equal(data, blob(id)) {
			w.violation("P5 get -r leaves a file that is missing or wrong", "%s/%s has %d bytes for %s: %v; the command's outcome: %s", dir, name, len(data), id, err, got)
		}
	}
	w.count("directories copied in and out")
	_, _ = c.RemoveAll(w.ctx, dir, client.Guarded{Force: true})
}
