//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
)

// writers patch files through the SDK, while a rival moves or replaces each just as it is saved. The version of each
// save must show just what the Writer did. Some versions are named, so that they share chunks with files that come and go.
type writers struct {
	*run
	mu    sync.Mutex
	named []namedFile
}

type namedFile struct {
	name, path string
	data       []byte
}

func (w *writers) start() {
	must(w.clients[0].Mkdir(w.ctx, "/writers", client.MkdirOptions{}))
	for series := range 4 {
		var hasty *client.Client
		var err error
		config := client.Config{Servers: strings.Split(w.addresses(), ","), Token: w.token, CA: w.ca, Timeout: oneOf(w.rng, 150*time.Millisecond, time.Second)}
		for hasty, err = client.Dial(w.ctx, config); err != nil && config.Timeout < time.Minute; hasty, err = client.Dial(w.ctx, config) {
			config.Timeout += config.Timeout / 4 // on a busy machine, even connecting takes longer
		}
		check(err)
		w.atEnd(func() { hasty.Close() })
		w.spawn(func(rng *rand.Rand) {
			for n := 0; w.going(); n++ {
				c, dir := w.client(rng), fmt.Sprintf("/writers/%d-%d", series, n)
				must(c.Mkdir(w.ctx, dir, client.MkdirOptions{}))
				if w.session(c, oneOf(rng, c, hasty.Fork()), rng, dir) {
					if _, err := c.RemoveAll(w.ctx, dir, client.Guarded{Force: true}); err == nil {
						if item, err := c.FindTrash(w.ctx, dir); err == nil { // so that only names keep its chunks
							_, _ = c.EmptyTrash(w.ctx, item.Id)
						}
					}
				}
				if f, ok := w.someNamed(rng); ok && rng.IntN(2) == 0 {
					w.verify(w.ctx, c, f)
				}
			}
		})
	}
}

func (w *writers) someNamed(rng *rand.Rand) (f namedFile, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.named) == 0 {
		return f, false
	}
	return oneOf(rng, w.named...), true
}

// edit makes one change to a Writer, and returns what the file should then hold.
func (w *writers) edit(rng *rand.Rand, writer *client.Writer, want []byte) (_ []byte, err error) {
	data, offset := blob(newBlob(rng, rng.IntN(oneOf(rng, 500, 20_000, 150_000)))), rng.IntN(len(want)+2000)
	switch rng.IntN(5) {
	case 0:
		return append(want, make([]byte, max(0, offset-len(want)))...)[:offset], writer.Truncate(int64(offset))
	case 1, 2:
		_, err = writer.Append(data)
		return append(want, data...), err
	}
	_, err = writer.WriteAt(data, int64(offset))
	return overlay(want, data, offset), err
}

func overlay(file, data []byte, offset int) []byte {
	file = append(file, make([]byte, max(0, offset+len(data)-len(file)))...)
	copy(file[offset:], data)
	return file
}

// session writes one file as own, which may give up on answers, and reports whether all was right.
func (w *writers) session(c, own *client.Client, rng *rand.Rand, dir string) bool {
	path, based := dir+"/f", w.now()
	failed := func(err error, doing string, allowed ...result) bool {
		if own != c {
			allowed = append(allowed, nothing, unknown)
		}
		return w.outcome(err, based, doing+" "+path, allowed...) != done
	}
	writer, err := own.OpenWriter(w.ctx, path, client.WriterOptions{Create: true, Spool: w.dir})
	if failed(err, "opening") {
		return true
	}
	defer writer.Close()
	var want []byte
	if f, ok := w.someNamed(rng); ok && len(f.data) > 100 && rng.IntN(2) == 0 { // it starts with the chunks of a named version
		from := rng.IntN(len(f.data) / 2)
		want = slices.Clone(f.data[from:])
		if err := writer.CopyRange(0, own.AtName(f.name), f.path, int64(from), int64(len(want))); failed(err, "copying a range to") {
			return true
		}
	}
	doubted := time.Duration(math.MaxInt64) // when the first save was sent that has not been settled
	made := false                           // until then, a save rightly merges with a file that another has made
	for save := range 6 {
		for range 1 + rng.IntN(3) {
			if want, err = w.edit(rng, writer, want); failed(err, "editing", refused, absent) { // an edit may have to save
				return true
			}
		}
		var rival sync.WaitGroup
		if theirs, other := split(rng), w.client(rng); made && rng.IntN(2) == 0 {
			w.displace(other, theirs, dir, &rival)
		}
		call := w.now()
		saved, err := writer.Sync()
		if errors.Is(err, client.ErrConflict) || client.Absent(err) {
			w.count("writers that took their name back")
			saved, err = writer.SaveTo(own.Begin(), path, client.SaveOptions{Create: true, Replace: true})
		}
		rival.Wait()
		w.operations.Add(2)
		w.note("save %d of %s from %.3f, %d bytes: %+v, %v", save, path, call.Seconds(), len(want), saved, err)
		if errors.Is(err, client.ErrExpired) && w.now()-based >= w.history {
			return true
		} else if failed(err, "saving") { // the Writer still has its changes
			w.count("writers that went on after a failed save")
			doubted = min(doubted, call)
			continue
		}
		call, doubted = min(call, doubted), math.MaxInt64
		based, made = call, true
		data, _, err := c.At(saved.Version).ReadFile(w.ctx, path)
		if errors.Is(err, client.ErrExpired) && w.now()-call >= w.history {
			return true
		} else if w.count("saves read back"); err != nil || !bytes.Equal(data, want) {
			w.violation("P54 a save does not hold what the Writer showed", "%s at version %d has %d bytes for %d: %v; see %s and %s",
				path, saved.Version, len(data), len(want), err, w.evidence(path, data), w.evidence(path+"-wanted", want))
			return false
		}
		if rng.IntN(40) == 0 {
			f := namedFile{fmt.Sprint("saved-", saved.Version, "-", rng.Uint32()), path, slices.Clone(want)}
			if _, err := c.NameVersion(w.ctx, f.name, saved.Version); err == nil {
				w.mu.Lock()
				w.named = append(w.named, f)
				w.mu.Unlock()
			}
		}
	}
	return true
}

// displace takes a file's name from it, at about the time of its save.
func (w *writers) displace(c *client.Client, rng *rand.Rand, dir string, wg *sync.WaitGroup) {
	path, other, replace := dir+"/f", blob(newBlob(rng, rng.IntN(30_000))), client.MoveOptions{Replace: true}
	source := dir + oneOf(rng, "/a", "/z") // a batch is sorted by path
	if _, err := c.Put(w.ctx, source, other, client.PutOptions{Replace: true}); err != nil {
		return
	}
	wg.Go(func() {
		time.Sleep(time.Duration(rng.IntN(oneOf(rng, 2, 100))) * time.Millisecond)
		switch rng.IntN(5) {
		case 0:
			_, _ = c.Put(w.ctx, path, other, client.PutOptions{Replace: true})
		case 1:
			_, _ = c.Move(w.ctx, path, source, replace)
		case 2:
			_, _ = c.Remove(w.ctx, path, client.RemoveOptions{})
		default:
			_, _ = c.Move(w.ctx, source, path, replace)
		}
	})
}

func (w *writers) verify(ctx context.Context, c *client.Client, f namedFile) {
	if data, _, err := c.AtName(f.name).ReadFile(ctx, f.path); err != nil || !bytes.Equal(data, f.data) {
		w.violation("P17 a named version does not read back", "%s at %s: %v", f.path, f.name, err)
	}
	w.count("patched files read from a name")
}

// soFar returns a check of the versions that have been named until now.
func (w *writers) soFar() func(context.Context, *client.Client) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return (&writers{run: w.run, named: slices.Clone(w.named)}).audit
}

func (w *writers) audit(ctx context.Context, cold *client.Client) {
	parallel(w.named, 8, func(f namedFile) { w.verify(ctx, cold, f) })
}
