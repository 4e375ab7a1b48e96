package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/client"
)

const sharedLog = "/log"

// appenders add lines to one file, through Writers and by single patches. A line that was acknowledged must be
// there once, one that was refused never, and any other at most once. Each must be whole, and acknowledged ones in their worker's order.
type appenders struct {
	mu    sync.Mutex
	lines map[string]*line // by the first word
}

type line struct {
	text   []byte
	worker string
	number int
	fate   string
}

// A line has one of these fates.
const (
	acknowledged = "acknowledged"
	refused      = "refused"
	unknown      = "unknown"
)

func newAppenders() crew { return &appenders{lines: map[string]*line{}} }

func (a *appenders) prepare(ctx context.Context, c *client.Client) error {
	return create(ctx, c, sharedLog)
}

func (a *appenders) newLine(k *worker, longest int) *line {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := &line{worker: k.name, number: len(a.lines), fate: unknown}
	word := fmt.Sprintf("%s-%d", k.name, l.number)
	l.text = fmt.Appendf(nil, "%s %x\n", word, noise(k.dice, k.IntN(longest/2)))
	a.lines[word] = l
	return l
}

func decide(k *worker, fate string, lines ...*line) {
	for _, l := range lines {
		l.fate = fate
		k.note("has a line", "number", l.number, "fate", fate)
		k.world.count("appends "+fate, 1)
	}
}

func (a *appenders) work(ctx context.Context, k *worker) error {
	for k.going(200 * ms) {
		if k.chance(8) {
			k.cutOff(k.between(0, 1000*ms))
		}
		add := pick(k.dice, a.patch, a.patch, a.write)
		if err := add(ctx, k); err != nil {
			return err
		}
	}
	return nil
}

func (a *appenders) patch(ctx context.Context, k *worker) error {
	l := a.newLine(k, pick(k.dice, 50, 5000))
	_, err := k.client.Begin().Patch(appendTo(sharedLog, l.text)).Commit(ctx)
	switch {
	case err == nil:
		decide(k, acknowledged, l)
	case errors.Is(err, client.ErrUnknown):
		decide(k, unknown, l)
	case passing(err):
		decide(k, refused, l)
	default:
		return err
	}
	return nil
}

// write appends a few lines through one Writer. Now and then it gives up on a save that has failed.
func (a *appenders) write(ctx context.Context, k *worker) error {
	writer, err := openWriter(ctx, k.client, sharedLog, client.WriterOptions{})
	if err != nil {
		return err
	}
	defer writer.Close()
	var unsaved []*line
	doubted := false
	for range 1 + k.IntN(5) {
		l := a.newLine(k, pick(k.dice, 50, 50, 50, 5000, 100_000))
		_, err = writer.Append(l.text)
		if err != nil {
			decide(k, refused, l) // An Append adds all or nothing, even if the save that it had to make first is in doubt.
		} else {
			unsaved = append(unsaved, l)
			if k.chance(3) {
				continue
			}
			if k.chance(6) {
				k.cutOff(k.between(0, pick(k.dice, 1000*ms, 3000*ms)))
			}
			_, err = writer.Sync()
		}
		k.note("appends", "number", l.number, "result", err)
		if err == nil {
			decide(k, acknowledged, unsaved...)
			unsaved, doubted = nil, false
			continue
		}
		if !passing(err) {
			return err
		}
		doubted = doubted || errors.Is(err, client.ErrUnknown)
		if !doubted && k.chance(2) {
			decide(k, refused, unsaved...)
			return nil
		}
	}
	err = settle(ctx, writer)
	if err == nil {
		decide(k, acknowledged, unsaved...)
	}
	return err
}

func (a *appenders) audit(ctx context.Context, c *client.Client) error {
	data, err := readFile(ctx, c, sharedLog)
	if err != nil {
		return err
	}
	found := map[*line]bool{}
	latest := map[string]int{}
	for text := range bytes.Lines(data) {
		word, _, _ := strings.Cut(string(text), " ")
		l := a.lines[word]
		switch {
		case l == nil || !bytes.Equal(text, l.text):
			return fmt.Errorf("%s has a line that nobody wrote: %.40q", sharedLog, text)
		case found[l]:
			return fmt.Errorf("%s has %s twice", sharedLog, word)
		case l.fate == refused:
			return fmt.Errorf("%s has %s, which was refused", sharedLog, word)
		case l.fate == acknowledged && l.number < latest[l.worker]:
			return fmt.Errorf("%s has %s after a later line", sharedLog, word)
		}
		found[l] = true
		latest[l.worker] = max(latest[l.worker], l.number)
	}
	for word, l := range a.lines {
		if l.fate == acknowledged && !found[l] {
			return fmt.Errorf("%s has lost %s", sharedLog, word)
		}
	}
	return nil
}
