package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

const (
	stormRoot = "/storm"
	haystack  = stormRoot + "/haystack"
	// stormSize is how many files a batch has, how many creates a client has under way, and the haystack's fan-out.
	stormSize = 1000
)

// A step is what one client of a storm does again and again. It adds the files that it makes, or lists, to done.
type step func(ctx context.Context, c *client.Client, done *atomic.Int64) error

// A tokenChoice returns the token of a storm.
type tokenChoice func(context.Context, *run) (string, error)

func sharedToken(_ context.Context, r *run) (string, error) { return r.target.client.Token, nil }

func ownToken(ctx context.Context, r *run) (string, error) {
	c, err := client.Dial(ctx, r.target.client)
	if err != nil {
		return "", err
	}
	defer c.Close()
	grants := []*admin.Grant{{Path: stormRoot, Read: true, Write: true}}
	credential, err := admin.Of(c).CreateToken(ctx, "storm", admin.TokenOptions{Grants: grants})
	if err != nil {
		return "", err
	}
	return credential.Bearer(), nil
}

// storm returns a fault in which some clients, spread over the servers, work as fast as they can.
func storm(token tokenChoice, clients int, do step) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) (err error) {
		setUp, cancel := context.WithTimeout(context.WithoutCancel(ctx), dialWithin) // A short run may end meanwhile.
		defer cancel()
		config := r.target.client
		if config.Token, err = token(setUp, r); err != nil {
			return err
		}
		p, err := dialPool(setUp, config, clients)
		if err != nil {
			return err
		}
		defer p.close()
		var done atomic.Int64
		var all errgroup.Group
		began := time.Now()
		for _, c := range p {
			all.Go(func() error { return repeat(ctx, func() error { return do(ctx, c, &done) }) })
		}
		err = all.Wait()
		r.report.Spared.StormPerS = ratio(float64(done.Load()), time.Since(began).Seconds())
		return err
	}
}

// repeat calls do until it fails, or the load has ended. A failure at the very end is only the load's deadline.
func repeat(ctx context.Context, do func() error) error {
	end, _ := ctx.Deadline()
	for ctx.Err() == nil {
		if err := do(); err != nil && ctx.Err() == nil && time.Until(end) > time.Second {
			return fmt.Errorf("the storm: %w", err)
		}
	}
	return nil
}

func stormFile() string { return fmt.Sprint(stormRoot, "/flat/", rand.Int64()) }

func batches(ctx context.Context, c *client.Client, done *atomic.Int64) error {
	tx := c.Begin()
	for range stormSize {
		tx.Put(stormFile(), []byte("result"), client.PutOptions{Parents: true})
	}
	if _, err := tx.Commit(ctx); err != nil {
		return err
	}
	done.Add(stormSize)
	return nil
}

func creates(ctx context.Context, c *client.Client, done *atomic.Int64) error {
	create := func() error {
		if _, err := c.Put(ctx, stormFile(), []byte("result"), client.PutOptions{Parents: true}); err != nil {
			return err
		}
		done.Add(1)
		return nil
	}
	var all errgroup.Group
	for range stormSize {
		all.Go(func() error { return repeat(ctx, create) })
	}
	return all.Wait()
}

func search(ctx context.Context, c *client.Client, done *atomic.Int64) error {
	for _, err := range c.List(ctx, haystack, client.ListOptions{Recursive: true}) {
		if err != nil {
			return err
		}
		done.Add(1)
	}
	return nil
}

// plantHaystack makes a million files, by clones.
func plantHaystack(ctx context.Context, r *run) error {
	c, err := client.Dial(ctx, r.target.client)
	if err != nil {
		return err
	}
	defer c.Close()
	files, clones := c.Begin(), c.Begin()
	for i := range stormSize {
		files.Put(fmt.Sprint(haystack, "/0/", i), []byte("x"), client.PutOptions{Parents: true})
		if i > 0 {
			clones.Copy(haystack+"/0", fmt.Sprint(haystack, "/", i), client.CopyOptions{})
		}
	}
	if _, err := files.Commit(ctx); err != nil {
		return err
	}
	_, err = clones.Commit(ctx)
	return err
}
