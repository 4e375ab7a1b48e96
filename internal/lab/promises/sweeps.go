//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// sweeps moves a file into a run that is being deleted file by file.
type sweeps struct{ *run }

func (w *sweeps) audit(context.Context, *client.Client) {}

func (w *sweeps) start() {
	w.spawn(func(rng *rand.Rand) {
		for n, c := 0, w.client(rng); w.going(); n++ {
			w.race(c, rng, fmt.Sprint("/sweeps/", n))
			sleep(0.5)
		}
	})
}

func (w *sweeps) race(c *client.Client, rng *rand.Rand, root string) {
	deep := root + "/run/z" + strings.Repeat("/d", oneOf(rng, 0, 12))
	tx := c.Begin().Put(deep+"/old", nil, client.PutOptions{Parents: true}).Put(root+"/precious", []byte(root), client.PutOptions{})
	for i := range 20 {
		tx.Put(fmt.Sprint(root, "/run/a/", i), nil, client.PutOptions{Parents: true})
	}
	must(tx.Commit(w.ctx))

	kind := oneOf(rng, "S3", `rm -r "$0"`, `rm -r "$0"/*`, `find "$0" -delete`, `python3 -c 'import shutil, sys; shutil.rmtree(sys.argv[1])' "$0"`)
	mount, endpoint, call := oneOf(rng, w.mounts...), oneOf(rng, w.endpoints...), w.now()
	var ended atomic.Bool
	deleted := make(chan struct{})
	go func() {
		defer close(deleted)
		defer ended.Store(true)
		if kind == "S3" {
			w.note("%s: a delete by prefix gave %v", root, w.deleteByPrefix(endpoint, root+"/run/"))
			return
		}
		_, said, code := w.execute(nil, nil, "sh", "-c", kind, mount.dir+root+"/run")
		w.note("%s: %s gave %d: %s", root, kind, code, said)
	}()
	begun := false
	for !begun && !ended.Load() {
		_, err := c.Stat(w.ctx, root+"/run/a/0")
		begun = client.Absent(err)
		sleep(0.01)
	}
	if !begun {
		return
	}
	to := deep + oneOf(rng, "/old", "/new")
	_, moved := c.Move(w.ctx, root+"/precious", to, client.MoveOptions{Replace: true})
	<-deleted
	if w.outcome(moved, call, "a move in "+root, absent) != done {
		return
	}
	w.count("moves into a delete that was under way")
	if _, err := c.Stat(w.ctx, to); client.Absent(err) {
		w.violation("P11 a delete swallowed what had just moved in", "%s took %s", kind, to)
	}
}

func (w *sweeps) deleteByPrefix(e *endpoint, dir string) error {
	bucket, prefix := object(dir)
	listed, err := e.ListObjectsV2(w.ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: prefix})
	if err != nil {
		return err
	}
	for _, each := range listed.Contents {
		if _, err := e.DeleteObject(w.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: each.Key}); err != nil {
			return err
		}
	}
	return nil
}
