//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// heirs has a token make another, and that a third while the first is revoked.
// None has a right that its maker lacks, and none outlives the first.
type heirs struct{ *run }

func (w *heirs) audit(context.Context, *client.Client) {}

func (w *heirs) start() {
	must(w.clients[0].Mkdir(w.ctx, "/heirs", client.MkdirOptions{}))
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			call := w.now()
			w.outcome(w.round(rng, fmt.Sprint("heir", n)), call, "a line of tokens")
			w.nap(2 * time.Second)
		}
	})
}

// beget makes a token, and returns a client that has it.
func (w *heirs) beget(maker *client.Client, name string, grant *admin.Grant) (*client.Client, error) {
	made, err := admin.Of(maker).CreateToken(w.ctx, name, admin.TokenOptions{Grants: []*admin.Grant{grant}})
	if err != nil {
		return nil, err
	}
	return client.Dial(w.ctx, client.Config{Servers: strings.Split(w.addresses(), ","), Token: made.Bearer(), CA: w.ca})
}

func (w *heirs) round(rng *rand.Rand, name string) error {
	reads := &admin.Grant{Path: "/heirs", Read: true}
	line := []*client.Client{w.client(rng)}
	defer func() { each(line[1:], closeClient) }()
	for i := range 2 {
		c, err := w.beget(line[i], fmt.Sprint(name, "-", i), reads)
		if err != nil {
			return err
		}
		line = append(line, c)
	}
	more := oneOf(rng, &admin.Grant{Path: "/", Read: true}, &admin.Grant{Path: "/heirs", Read: true, Write: true})
	if c, err := w.beget(line[2], name+"-more", more); err == nil {
		c.Close()
		w.violation("P93 a token has made a stronger one", "%s: %v", name, more)
	}
	last := make(chan *client.Client, 1)
	go func(maker *client.Client, delay float64) {
		sleep(delay)
		c, _ := w.beget(maker, name+"-last", reads)
		last <- c
	}(line[2], 0.1*rng.Float64())
	sleep(0.1 * rng.Float64())
	_, err := admin.Of(line[0]).RevokeToken(w.ctx, name+"-0")
	if c := <-last; c != nil {
		line = append(line, c)
	}
	if err != nil {
		return err
	}
	for i, c := range line[1:] {
		if _, err := c.Stat(w.ctx, "/heirs"); !errors.Is(err, client.ErrDenied) && !api.CodeOf(err).Transient() {
			w.violation("P93 a token outlives its maker", "generation %d of %s: %v", i, name, err)
		}
	}
	w.count("lines of tokens revoked")
	return nil
}
