package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/coppicefs/coppice/client"
)

// scribes each edit a file of their own through a Writer, and a slice of bytes beside it.
type scribes struct {
	mu    sync.Mutex
	saved map[string][]byte
}

func newScribes() crew { return &scribes{saved: map[string][]byte{}} }

func (s *scribes) prepare(ctx context.Context, c *client.Client) error {
	return mkdir(ctx, c, "/scribes")
}

func (s *scribes) work(ctx context.Context, k *worker) error {
	for n := 0; k.going(100 * ms); n++ {
		path := fmt.Sprintf("/scribes/%s-%d", k.name, n)
		model, err := s.write(ctx, k, path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		s.mu.Lock()
		s.saved[path] = model
		s.mu.Unlock()
	}
	return nil
}

// write edits a new file until the load ends, and returns what it has saved.
func (s *scribes) write(ctx context.Context, k *worker, path string) (model []byte, err error) {
	if err := insist(ctx, func() error { return create(ctx, k.client, path) }); err != nil {
		return nil, err
	}
	writer, err := openWriter(ctx, k.client, path, client.WriterOptions{})
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	for k.going(150 * ms) {
		model, err = s.edit(ctx, k, writer, path, model)
		if err != nil && !passing(err) {
			return nil, err
		}
	}
	return model, settle(ctx, writer)
}

// edit does one thing with the Writer, and returns the model as that leaves it.
func (s *scribes) edit(ctx context.Context, k *worker, writer *client.Writer, path string, model []byte) (_ []byte, err error) {
	size := 1 + k.IntN(pick(k.dice, 50, 50, 5000, 5000, 160_000))
	at := k.IntN(min(len(model), 300_000) + 2000)
	what := pick(k.dice, "appends", "appends", "writes", "writes", "truncates", "reads", "saves", "saves", "saves")
	defer func() { k.note(what, "size", size, "at", at, "result", err) }()
	switch what {
	case "appends":
		data := noise(k.dice, size)
		if _, err := writer.Append(data); err != nil {
			return model, err
		}
		return append(model, data...), nil
	case "writes":
		data := noise(k.dice, size)
		if _, err := writer.WriteAt(data, int64(at)); err != nil {
			return model, err
		}
		model = extend(model, at+size)
		copy(model[at:], data)
		return model, nil
	case "truncates":
		if err := writer.Truncate(int64(at)); err != nil {
			return model, err
		}
		return extend(model, at)[:at], nil
	case "reads":
		shown := make([]byte, len(model)+1)
		n, err := writer.ReadAt(shown, 0)
		if errors.Is(err, client.ErrExpired) { // Its last save is older than the history.
			return model, nil
		}
		if err != nil && err != io.EOF {
			return model, err
		}
		return model, compare(shown[:n], model)
	}
	if k.chance(6) {
		k.cutOff(k.between(0, 1000*ms))
	}
	saved, err := writer.Sync()
	if err != nil {
		return model, err
	}
	k.world.count("saves", 1)
	if saved.Size != int64(len(model)) {
		return model, fmt.Errorf("it saved %d bytes, not %d", saved.Size, len(model))
	}
	if !k.chance(4) {
		return model, nil
	}
	brief, cancel := context.WithTimeout(ctx, 1000*ms)
	defer cancel()
	stored, err := readFile(brief, k.client, path)
	if err != nil && brief.Err() != nil {
		return model, nil
	}
	if err != nil {
		return model, err
	}
	return model, compare(stored, model)
}

func extend(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func compare(got, want []byte) error {
	if bytes.Equal(got, want) {
		return nil
	}
	same := 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	return fmt.Errorf("it has %d bytes for %d, and they differ from byte %d", len(got), len(want), same)
}

func (s *scribes) audit(ctx context.Context, c *client.Client) error {
	for path, model := range s.saved {
		stored, err := readFile(ctx, c, path)
		if err == nil {
			err = compare(stored, model)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
