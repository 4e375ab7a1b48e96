//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/coppicefs/coppice/client"
)

// listings renames all the files of a directory in each transaction. By every route, a listing must show one generation, and a fresh one.
type listings struct {
	*run
	acked atomic.Int64
}

const listedDir, listedFiles = "/listings/d", 400

// listedName scatters each generation over the whole range of names.
func listedName(i int, generation int64) string {
	return fmt.Sprintf("%08x-%d-%d", uint32(int64(i+1)*(generation+1))*2654435761, generation, i)
}

func (w *listings) start() {
	tx := w.clients[0].Begin().Mkdir(listedDir, client.MkdirOptions{Parents: true})
	for i := range listedFiles {
		tx.Put(listedDir+"/"+listedName(i, 0), nil, client.PutOptions{})
	}
	must(tx.Commit(w.ctx))
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); sleep(0.3 * rng.Float64()) {
			tx, generation := c.Begin(), w.acked.Load()
			for i := range listedFiles {
				tx.Move(listedDir+"/"+listedName(i, generation), listedDir+"/"+listedName(i, generation+1), client.MoveOptions{})
			}
			if _, err := tx.Commit(w.ctx); w.unexpected(err, "renaming all of "+listedDir) {
				return
			}
			w.acked.Add(1)
		}
	})
	var hands []*hand
	for _, m := range w.mounts {
		hands = append(hands, w.newHand(m))
	}
	w.lister("P44", func(rng *rand.Rand) ([]string, error) {
		a, err := oneOf(rng, hands...).do(syscallRequest{Op: "list", Path: listedDir})
		return a.Names, err
	})
	w.lister("P15", func(rng *rand.Rand) ([]string, error) {
		out, err := w.coppice(rng, nil, "ls", listedDir)
		return strings.Fields(string(out)), err
	})
	w.lister("P59", w.byS3)
}

// byS3 asks any endpoint for each page, with either kind of listing.
func (w *listings) byS3(rng *rand.Rand) (names []string, err error) {
	bucket, prefix := object(listedDir + "/")
	var next *string
	for modern, began := rng.IntN(2) == 0, w.now(); err == nil; sleep(0.05) {
		e, limit := oneOf(rng, w.endpoints...), aws.Int32(int32(50+rng.IntN(100)))
		page := &s3.ListObjectsV2Output{}
		if modern {
			page, err = e.ListObjectsV2(w.ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: prefix, MaxKeys: limit, ContinuationToken: next})
		} else if old, failure := e.ListObjects(w.ctx, &s3.ListObjectsInput{Bucket: bucket, Prefix: prefix, MaxKeys: limit, Marker: next}); failure == nil {
			page.Contents, page.IsTruncated, page.NextContinuationToken = old.Contents, old.IsTruncated, old.NextMarker
		} else {
			err = failure
		}
		if w.operations.Add(1); err != nil {
			if strings.Contains(err.Error(), "ExpiredToken") && w.now()-began >= w.history {
				err = context.DeadlineExceeded
			}
			break
		}
		for _, o := range page.Contents {
			names = append(names, strings.TrimPrefix(*o.Key, *prefix))
		}
		if next = page.NextContinuationToken; !aws.ToBool(page.IsTruncated) {
			break
		}
	}
	return without(names, ""), err
}

func (w *listings) lister(promise string, list func(*rand.Rand) ([]string, error)) {
	w.spawn(func(rng *rand.Rand) {
		for ; w.going(); sleep(rng.Float64()) {
			floor, call := w.acked.Load(), w.now()
			names, err := list(rng)
			if w.outcome(err, call, "listing "+listedDir+" for "+promise) != done {
				continue
			}
			var hash uint32
			var generation int64
			_, _ = fmt.Sscanf(append(names, "")[0], "%x-%d-", &hash, &generation)
			var want []string
			for i := range listedFiles {
				want = append(want, listedName(i, generation))
			}
			if slices.Sort(want); !slices.Equal(names, want) {
				w.violation(promise+" a listing is torn", "it began at %.3f: see %s", call.Seconds(), w.evidence(listedDir, []byte(strings.Join(names, "\n"))))
			} else if generation < floor {
				w.violation(promise+" a listing is stale", "it began at %.3f, and shows generation %d after %d", call.Seconds(), generation, floor)
			}
			w.count("listings of one generation")
		}
	})
}

func (w *listings) audit(context.Context, *client.Client) {}
