//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// limits checks two promises of access.md: a quota is exact however writers race, and a revoked token does no more.
type limits struct{ *run }

func (w *limits) audit(context.Context, *client.Client) {}

func (w *limits) start() {
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			w.quota(rng, fmt.Sprint("/quota/", n))
			if w.token != "" {
				w.revoke(rng, fmt.Sprint("t", n))
			}
			w.nap(2 * time.Second)
		}
	})
}

// quota has 200 clients make a file each, in ten directories under one quota.
func (w *limits) quota(rng *rand.Rand, root string) {
	room, tx := 1+rng.IntN(199), w.client(rng).Begin()
	for i := range 10 {
		tx.Mkdir(fmt.Sprint(root, "/", i), client.MkdirOptions{Parents: true})
	}
	quota := []client.Quota{{Entries: uint64(10 + room)}, {Bytes: uint64(room)}}[rng.IntN(2)]
	if _, err := tx.SetQuota(root, quota).Commit(w.ctx); w.unexpected(err, "setting a quota") {
		return
	}
	var wg sync.WaitGroup
	var made atomic.Int64
	for i := range 200 {
		c := w.client(rng)
		wg.Go(func() {
			if _, err := c.Put(w.ctx, fmt.Sprint(root, "/", i%10, "/", i), []byte{1}, client.PutOptions{}); err == nil {
				made.Add(1)
			} else if !errors.Is(err, client.ErrOverQuota) {
				w.unexpected(err, "a put under a quota")
			}
		})
	}
	wg.Wait()
	if u, err := w.client(rng).Usage(w.ctx, root); !w.unexpected(err, "du") && (made.Load() != int64(room) || u.Files != uint64(room)) {
		w.violation("P63 a quota is not exact", "%s has room for %d; %d were acknowledged, and it holds %d", root, room, made.Load(), u.Files)
	}
	w.count("quota races of 200")
}

func (w *limits) revoke(rng *rand.Rand, name string) {
	operator, at := w.client(rng), w.sticky[rng.IntN(len(w.sticky))]
	cred, err := admin.Of(operator).CreateToken(w.ctx, name, admin.TokenOptions{Grants: []*admin.Grant{{Path: "/tokens", Read: true, Write: true}}})
	if w.unexpected(err, "making a token") {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	status, err := admin.Of(at).Status(ctx)
	if err != nil {
		return
	}
	c, err := client.Dial(ctx, client.Config{Servers: []string{status.Address}, NoDiscovery: true, Token: cred.Bearer(), CA: w.ca, Timeout: 2 * time.Second})
	if err != nil {
		return
	}
	defer c.Close()
	_, _ = c.Stat(w.ctx, "/tokens")
	if _, err := admin.Of(operator).RevokeToken(w.ctx, name); w.unexpected(err, "revoking a token") {
		return
	}
	_, write := c.Mkdir(w.ctx, "/tokens/"+name, client.MkdirOptions{Parents: true})
	_, read := c.Stat(w.ctx, "/tokens")
	for _, code := range []api.Code{api.CodeOf(write), api.CodeOf(read)} {
		if code != client.ErrDenied && !code.Transient() {
			w.violation("P62 a revoked token still works", "a revoked token was answered: %v", code)
		}
	}
	w.count("revocations")
}
