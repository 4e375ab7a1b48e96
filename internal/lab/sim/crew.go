package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const crewSize = 3

// A crew is a few clients that use the SDK's Writers or locks, which package history does not model. It checks its own results.
type crew interface {
	// prepare makes the crew's files. It may be repeated.
	prepare(context.Context, *client.Client) error
	// work is one client's part. It returns the first thing that was wrong.
	work(context.Context, *worker) error
	// audit compares the files with what the clients were told.
	audit(context.Context, *client.Client) error
}

// worker is one client of a crew. It has an address of its own, and most often short deadlines.
type worker struct {
	dice
	world  *world
	name   string
	client *client.Client
	stop   <-chan struct{}
}

// runCrew returns when every worker has finished what it had begun before stop was closed.
func (w *world) runCrew(ctx context.Context, stop <-chan struct{}) {
	if w.crew == nil {
		return
	}
	var workers sync.WaitGroup
	for i := range crewSize {
		k := &worker{dice: w.dice.fork(), world: w, name: fmt.Sprint("worker", i), stop: stop}
		workers.Go(func() {
			if err := k.run(ctx); err != nil {
				w.fail(fmt.Sprintf("%s: %v", k.name, err))
			}
		})
	}
	workers.Wait()
}

func (k *worker) run(ctx context.Context) error {
	all := k.world.addresses()
	first, timeout := k.IntN(len(all)), pick(k.dice, 250*ms, 500*ms, 2000*ms, 0)
	k.note("begins", "timeout", timeout)
	err := insist(ctx, func() (err error) {
		k.client, err = k.world.connectFrom(ctx, k.name, timeout, slices.Concat(all[first:], all[:first])...)
		return err
	})
	if err != nil {
		return err
	}
	defer k.client.Close()
	return k.world.crew.work(ctx, k)
}

func (k *worker) note(what string, args ...any) { k.world.logger.Info(k.name+" "+what, args...) }

// going pauses, and reports whether the load goes on.
func (k *worker) going(most time.Duration) bool {
	select {
	case <-k.stop:
		return false
	case <-time.After(k.between(ms, most)):
		return true
	}
}

// cutOff holds up the worker's requests, or its answers, for a while from now. It may spare one server, to which the worker can then move.
func (k *worker) cutOff(length time.Duration) {
	answers, spared := k.chance(2), pick(k.dice, "", "", pick(k.dice, k.world.addresses()...))
	k.note("is cut off", "for", length, "answers", answers, "except from", spared)
	for _, server := range k.world.addresses() {
		if server == spared {
			continue
		}
		from, to := k.name, server
		if answers {
			from, to = to, from
		}
		k.world.network.Cut(from, to)
		time.AfterFunc(length, func() { k.world.network.Mend(from, to) })
	}
}

// passing reports whether the faults excuse a failure.
func passing(err error) bool {
	return api.CodeOf(err).Transient() || errors.Is(err, client.ErrOverQuota) && strings.Contains(err.Error(), "bucket is full")
}

// settle saves a Writer's changes, however many tries that takes.
func settle(ctx context.Context, writer *client.Writer) error {
	for {
		_, err := writer.Sync()
		if !passing(err) || !retry.Sleep(ctx, 100*ms) {
			return err
		}
	}
}

func openWriter(ctx context.Context, c *client.Client, path string, o client.WriterOptions) (writer *client.Writer, err error) {
	err = insist(ctx, func() (err error) {
		writer, err = c.OpenWriter(ctx, path, o)
		return err
	})
	return writer, err
}

func create(ctx context.Context, c *client.Client, path string) error {
	_, err := c.Put(ctx, path, nil, client.PutOptions{})
	if errors.Is(err, client.ErrExists) {
		return nil
	}
	return err
}

// readFile reads the newest version. History is so short that it may expire during the read.
func readFile(ctx context.Context, c *client.Client, path string) ([]byte, error) {
	for {
		data, _, err := c.ReadFile(ctx, path)
		if !passing(err) && !errors.Is(err, client.ErrExpired) || !retry.Sleep(ctx, 100*ms) {
			return data, err
		}
	}
}

func appendTo(path string, data []byte) *api.Patch {
	return &api.Patch{Path: path, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: data}}}}
}

// noise returns bytes that are never zero, and so differ from a hole.
func noise(d dice, size int) []byte {
	data, x := make([]byte, size), d.Uint64()
	for i := range data {
		x = x*6364136223846793005 + 1
		data[i] = byte(x>>56) | 1
	}
	return data
}
