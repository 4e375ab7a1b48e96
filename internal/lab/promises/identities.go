//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// identities moves and rewrites a private file by every route. On every mount it must keep its inode number, which no
// other file has, and its owner, group and mode.
type identities struct{ *run }

// identity is what stat says of whose and which a file is.
type identity struct {
	Inode          uint64
	UID, GID, Mode uint32
}

func (w *identities) audit(context.Context, *client.Client) {}

func (w *identities) start() {
	var hands []*hand
	for _, m := range w.allMounts {
		hands = append(hands, w.newHand(m))
	}
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			w.round(rng, hands, fmt.Sprint("/identities/", n))
		}
	})
}

// round ends at the first call that fails, since the file's place is then in doubt.
func (w *identities) round(rng *rand.Rand, hands []*hand, root string) {
	c, path, public := w.client(rng), root+"/0/f", root+"/public"
	owner := map[string][]byte{api.UIDAttr: []byte("1234"), api.GIDAttr: []byte("5678")}
	private := client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o600)), Attrs: owner}}
	tx := c.Begin().Mkdir(root+"/0", client.MkdirOptions{Parents: true})
	must(tx.Put(path, []byte("secret"), private).Put(public, []byte("news"), client.PutOptions{}).Commit(w.ctx))
	stat := func(path string) (identity, bool) {
		call := w.now()
		a, err := oneOf(rng, hands...).do(syscallRequest{Op: "stat", Path: path})
		return a.Identity, w.outcome(err, call, "stat of "+path) == done
	}
	first, ok := stat(path)
	for step := 1; ok && step <= 12 && w.going(); step++ {
		sleep(0.2)
		changes := w.changes(rng, hands, &path, public, fmt.Sprint(root, "/", step))
		what, call := oneOf(rng, slices.Sorted(maps.Keys(changes))...), w.now()
		if w.outcome(changes[what](), call, what+" of "+path) != done {
			return
		}
		var now identity
		switch now, ok = stat(path); {
		case !ok:
		case now.UID != 1234 || now.GID != 5678 || now.Mode != 0o600:
			w.violation("P80 a private file loses its owner or mode", "%s, after %s: %+v", path, what, now)
			return
		case now.Inode != first.Inode:
			w.violation("P76 a file changes its inode number", "%s, after %s: %+v, then %+v", path, what, first, now)
		}
		w.count("identities: " + what)
	}
	clone := root + "/clone"
	if ok && second(c.Copy(w.ctx, path, clone, client.CopyOptions{})) == nil {
		if other, ok := stat(clone); ok && other.Inode == first.Inode {
			w.violation("P76 two files have one inode number", "%s and %s", path, clone)
		}
	}
}

// changes returns the ways to rewrite the file at a path, and to move it to a new directory, which changes the path.
func (w *identities) changes(rng *rand.Rand, hands []*hand, path *string, public, dir string) map[string]func() error {
	c, h, old, data := w.client(rng), oneOf(rng, hands...), *path, blob(newBlob(rng, oneOf(rng, 100, 100_000)))
	bucket, key := object(old)
	return map[string]func() error{
		"O_TRUNC":       func() error { return h.writeFile(old, data) },
		"put --replace": func() error { return second(w.coppice(rng, data, "put", "--replace", "--force", "-", old)) },
		"the SDK's Put": func() error {
			return second(c.Put(w.ctx, old, data, client.PutOptions{Replace: true, Force: true}))
		},
		"the SDK's Copy": func() error {
			return second(c.Copy(w.ctx, public, old, client.CopyOptions{Replace: true, Force: true}))
		},
		"S3 PUT": func() error {
			input := &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(data)}
			return second(oneOf(rng, w.endpoints...).PutObject(w.ctx, input))
		},
		"a rename": func() error {
			*path = dir + "/f"
			must(c.Mkdir(w.ctx, dir, client.MkdirOptions{}))
			return h.call("rename", old, *path)
		},
		"a move of the directory": func() error {
			*path = dir + "/f"
			return second(c.Move(w.ctx, old[:len(old)-len("/f")], dir, client.MoveOptions{}))
		},
	}
}
