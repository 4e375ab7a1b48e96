//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/coppicefs/coppice/client"
)

// versions alone changes its directory, so it knows each version, and each item that has gone from there to the trash.
// It holds diffs, S3's reads of old versions, ETags and listings of the trash to that.
type versions struct {
	*run
	past    []snapshot
	removed map[removal]time.Duration // when the write was sent
	etags   map[string]string         // from a name and an ETag to the blob
}

const versionsDir = "/versions/d"

type snapshot struct {
	version uint64
	call    time.Duration
	blobs   map[string]string // by name
}

type removal struct {
	name    string
	version uint64
	size    int
}

func (w *versions) start() {
	w.removed, w.etags = map[removal]time.Duration{}, map[string]string{}
	call := w.now()
	w.past = []snapshot{{must(w.clients[0].Mkdir(w.ctx, versionsDir, client.MkdirOptions{Parents: true})), call, map[string]string{}}}
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); sleep(0.2) {
			if w.unexpected(w.change(c, rng), "changing "+versionsDir) {
				w.removed = nil // it no longer knows
				return
			}
			recent := w.past[max(0, len(w.past)-40):]
			w.checkDiff(w.client(rng), oneOf(rng, recent...), oneOf(rng, recent...))
			w.checkS3(rng, oneOf(rng, recent...))
			if rng.IntN(8) == 0 {
				w.checkTrash(w.ctx, rng.IntN(2) == 0, 1+rng.IntN(300), func() *client.Client { return w.client(rng) })
			}
		}
	})
}

func (w *versions) change(c *client.Client, rng *rand.Rand) error {
	before, tx, call := w.past[len(w.past)-1].blobs, c.Begin(), w.now()
	after := maps.Clone(before)
	for _, i := range rng.Perm(100)[:1+rng.IntN(12)] {
		name := fmt.Sprint("f", i)
		if before[name] != "" && rng.IntN(3) == 0 {
			tx.Remove(versionsDir+"/"+name, client.RemoveOptions{})
			delete(after, name)
			continue
		}
		after[name] = newBlob(rng, oneOf(rng, 100, 100, 3000)) // Sizes and times repeat, so that nothing can go by those.
		tx.Put(versionsDir+"/"+name, blob(after[name]), client.PutOptions{Replace: true, Metadata: client.Metadata{Attrs: map[string][]byte{"id": []byte(after[name])}}})
	}
	version, err := tx.Commit(w.ctx)
	if err != nil {
		return err
	}
	w.answered(call, version, true)
	w.past = append(w.past, snapshot{version, call, after})
	for name, id := range before {
		if after[name] != id {
			w.removed[removal{name, version, blobSize(id)}] = call
		}
	}
	return nil
}

func (w *versions) mayHaveExpired(s snapshot) bool { return w.now()-s.call >= w.history }

func (w *versions) checkDiff(c *client.Client, from, to snapshot) {
	want, got, call := map[string]string{}, map[string]string{}, w.now()
	for i := range 100 {
		if name := fmt.Sprint("f", i); from.blobs[name] != to.blobs[name] {
			want[name] = from.blobs[name] + " to " + to.blobs[name]
		}
	}
	for d, err := range c.Diff(w.ctx, c.At(from.version), c.At(to.version), versionsDir) {
		if errors.Is(err, client.ErrExpired) {
			if !w.mayHaveExpired(from) && !w.mayHaveExpired(to) {
				w.violation("P18 a version expired early", "a diff of %d and %d: %v", from.version, to.version, err)
			}
			return
		}
		if w.outcome(err, call, "a diff") != done {
			return
		}
		if d.Path != versionsDir { // Its own time may differ. A name that comes twice spoils its text.
			got[path.Base(d.Path)] += fmt.Sprintf("%s to %s", d.Before.GetAttrs()["id"], d.After.GetAttrs()["id"])
		}
	}
	if !maps.Equal(got, want) {
		w.violation("P15 a diff is wrong", "from %d to %d it is %v, and should be %v", from.version, to.version, got, want)
	}
	w.operations.Add(1)
	w.count("diffs")
}

func (w *versions) checkS3(rng *rand.Rand, s snapshot) {
	name, call := fmt.Sprint("f", rng.IntN(100)), w.now()
	bucket, key := object(versionsDir + "/" + name)
	request := &s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: aws.String(fmt.Sprint(s.version))}
	if rng.IntN(2) == 0 {
		request.Bucket, request.VersionId = aws.String(fmt.Sprint(*bucket, "--at--", s.version)), nil
	}
	var data []byte
	got, err := oneOf(rng, w.endpoints...).GetObject(w.ctx, request)
	if err == nil {
		defer got.Body.Close()
		data, err = io.ReadAll(got.Body)
	}
	w.operations.Add(1)
	if err != nil && w.mayHaveExpired(s) {
		return
	}
	id := s.blobs[name]
	switch answer := w.outcome(err, call, fmt.Sprint("an S3 GET of ", name, " at version ", s.version), absent); {
	case answer == absent && id != "", answer == done && (id == "" || !bytes.Equal(data, blob(id))):
		w.violation("P60 S3 reads another version than was asked for", "%s at %d is %q, and should be %q: %v", name, s.version, leadingBlob(data), id, err)
	case answer == done:
		tag := name + " " + aws.ToString(got.ETag)
		if other := w.etags[tag]; other != "" && other != id {
			w.violation("P60 a file has changed, and its ETag has not", "%s stands for %s and for %s", tag, other, id)
		}
		w.etags[tag] = id
		w.count("S3 reads of a version")
	}
}

// checkTrash lists the trash a page at a time, each by another client.
func (w *versions) checkTrash(ctx context.Context, newestFirst bool, page int, next func() *client.Client) {
	o, call := client.TrashOptions{Path: versionsDir, NewestFirst: newestFirst}, w.now()
	seen := map[removal]bool{}
	for n := page; n == page; {
		n = 0
		for item, err := range next().ListTrash(ctx, o) {
			if w.outcome(err, call, "listing the trash") != done {
				return
			}
			r := removal{strings.TrimPrefix(item.Path, versionsDir+"/"), item.Version, int(item.Entry.Size)}
			if _, known := w.removed[r]; !known || seen[r] {
				w.violation("P26 a listing of the trash has an item twice, or one that never was", "%+v", r)
				return
			}
			seen[r], o.After = true, item.Id
			if n++; n == page {
				break
			}
		}
	}
	for r, sent := range w.removed {
		if !seen[r] && w.now()-sent < w.trash {
			w.violation("P26 a listing of the trash lacks an item", "%+v, in pages of %d", r, page)
			return
		}
	}
	w.operations.Add(1)
	w.count("listings of the trash")
}

func (w *versions) audit(ctx context.Context, cold *client.Client) {
	if w.removed != nil {
		w.checkTrash(ctx, false, 1000, func() *client.Client { return cold })
	}
}
