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
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// rot spoils, cuts short and deletes the disk caches of mounts and servers, while those run and between their lives.
// That may cost only fetches, so it explains no error.
func rot(r *run) {
	var caches []string
	each(r.allMounts, func(m *mount) { caches = append(caches, m.diskCache()) })
	packs, spoiled := func() []string { return must(filepath.Glob(r.dir + "/server*/packs/*")) }, 0
	want := blob(newBlob(r.rng, 3<<20)) // The loads seldom read a large file twice.
	must(r.clients[0].Put(r.ctx, "/rot", want, client.PutOptions{}))
	for _, m := range r.allMounts {
		h := r.newHand(m)
		r.spawn(func(*rand.Rand) {
			for ; r.going(); sleep(1) {
				call := r.now()
				data, err := h.readFile("/rot")
				if r.outcome(err, call, "reading /rot on "+m.name()) == done && !bytes.Equal(data, want) {
					r.violation("P55 a damaged cache gives wrong bytes", "on %s: see %s", m.name(), r.evidence("/rot", data))
					return
				}
			}
		})
	}
	for round := range 6 {
		for range 10 {
			each(caches, func(name string) { r.add("bytes of caches spoiled", spoil(r.rng, name)) })
			each(packs(), func(name string) { spoiled += spoil(r.rng, name) })
			sleep(1)
		}
		for _, files := range [][]string{caches, packs()} {
			for range (len(files) + 9) / 10 {
				name := oneOf(r.rng, files...)
				if info, err := os.Stat(name); err == nil {
					r.note("%s is cut short: %v", name, os.Truncate(name, r.rng.Int64N(min(info.Size()+1, 1<<20))))
				}
				name = oneOf(r.rng, files...)
				r.note("%s is deleted: %v", name, os.Remove(name))
			}
		}
		if name := oneOf(r.rng, r.servers...).data + "/packs"; round%2 == 1 {
			r.note("%s is deleted: %v", name, os.RemoveAll(name))
		}
		r.fault("a server and a mount restart with their caches", func() {
			r.servers[round%len(r.servers)].restart()
			harmClient(r, r.allMounts[round%len(r.allMounts)], 0, 0)()
		})
	}
	if r.add("bytes of servers' packs spoiled", spoiled); spoiled == 0 {
		r.violation("the checker", "it found no server's disk cache")
	}
}

// spoil flips a bit here and there in a file, but not in its holes, and returns how many.
func spoil(rng *rand.Rand, name string) (n int) {
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return 0
	}
	defer f.Close()
	b := make([]byte, 1)
	for at := rng.Int64N(4096); ; at += 1 + rng.Int64N(256<<10) {
		if _, err := f.ReadAt(b, at); err != nil {
			return n
		}
		if b[0] != 0 {
			b[0] ^= 1 << rng.IntN(8)
			must(f.WriteAt(b, at))
			n++
		}
	}
}

func (s *store) keys(prefix string) (keys []string) {
	var objects []struct{ Key string }
	check(s.control("GET", "objects?prefix="+prefix, nil, &objects))
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys
}

func (s *store) get(key string) ([]byte, error) {
	got, err := newS3(s.listen, "key:secret").GetObject(s.owner.ctx, &s3.GetObjectInput{Bucket: aws.String("coppice"), Key: &key})
	if err != nil {
		return nil, err
	}
	defer got.Body.Close()
	return io.ReadAll(got.Body)
}

func (s *store) put(key string, data []byte) {
	must(newS3(s.listen, "key:secret").PutObject(s.owner.ctx, &s3.PutObjectInput{Bucket: aws.String("coppice"), Key: &key, Body: bytes.NewReader(data)}))
}

// damage flips one bit in one object after another, and has cold servers and clients read every file by every route.
// Each read gives the right bytes or says that they are corrupt, and fsck finds all that a read does.
func damage(r *run) {
	r.found()
	c, files := r.dial(), map[string]string{}
	defer c.Close()
	for i, size := range []int{100, 100, 3000, 3000, 30_000, 60_000, 100_000, 300_000, 9 << 20} {
		path := fmt.Sprint("/damage/", i%3, "/", i)
		files[path] = newBlob(r.rng, size)
		must(c.Put(r.ctx, path, blob(files[path]), client.PutOptions{Parents: true}))
	}
	sleep(15) // Damage to the tail has rules of its own, so wait for a checkpoint.
	keys := slices.Concat(r.store.keys("tree/data/"), r.store.keys("tree/packs/"))
	for round := range 2 * len(keys) {
		key := keys[round%len(keys)]
		sound := must(r.store.get(key))
		spoiled, at := slices.Clone(sound), r.rng.IntN(len(sound))
		spoiled[at] ^= 1 << r.rng.IntN(8)
		each(r.peers, (*server).chill)
		r.store.put(key, spoiled)
		if round >= len(keys) { // A directory is lost only with both its copies.
			r.store.putEveryCopy(key, spoiled)
		}
		each(r.peers, (*server).start)
		failed := r.readByEveryRoute(fmt.Sprint(round), files)
		out, code := r.cli("fsck", "--data")
		r.count("faults")
		r.say("byte %d of %d in %s: %d reads fail, and fsck exits %d", at, len(sound), key, failed, code)
		if code != 10 && (code != 0 || failed > 0 || strings.HasPrefix(key, "tree/data/")) {
			r.violation("P69 fsck does not find damage", "exit %d: %s", code, brief(out))
		}
		r.store.putEveryCopy(key, sound)
	}
	if failed := r.readByEveryRoute("last", files); failed > 0 {
		r.violation("P6 sound data is corrupt", "%d reads fail after all has been put back", failed)
	}
	r.mustCLI("fsck", "--data")
}

// readByEveryRoute returns how many reads were told of damage. Its clients are new, and have nothing in their caches.
func (r *run) readByEveryRoute(name string, files map[string]string) (failed int) {
	c, m, e := r.dial(), r.attach(&mount{timeout: time.Minute, token: r.token}, "mount-"+name), r.newEndpoint("s3-"+name, time.Minute)
	defer c.Close()
	defer m.clear()
	defer e.kill()
	h := r.newHand(m)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		judge := func(route string, data []byte, err error, toldOfDamage bool) {
			r.operations.Add(1)
			want := blob(files[path])
			if !bytes.HasPrefix(want, data) || err == nil && len(data) < len(want) {
				r.violation("P7 damage is returned as data", "%s by %s: see %s", path, route, r.evidence(path, data))
			} else if err != nil && !toldOfDamage {
				r.violation("P7 damage is not named", "%s by %s: %v", path, route, err)
			}
			if err != nil {
				failed++
			}
		}
		data, _, err := c.ReadFile(r.ctx, path)
		judge("the SDK", data, err, errors.Is(err, client.ErrCorrupt))
		data, err = h.readFile(path)
		judge("a mount", data, err, err == syscall.EIO)
		data, _, err = e.get(r.ctx, path)
		judge("S3", data, err, classify(err) == unknown) // a 500, or a body that is cut off
		data, complaints, code := r.execute(r.env(), nil, binary, "cat", path)
		if err = nil; code != 0 {
			err = &exitError{code, complaints}
		}
		judge("cat", data, err, code == 10)
	}
	return failed
}

// references makes files of objects that lie in the tree's own bucket, and then removes and collects those files. The objects must stay.
func references(r *run) {
	objects := map[string][]byte{}
	for _, key := range []string{"outside/small", "outside/large", "tree2/data/large", "tree-packs/small"} {
		objects[key] = blob(newBlob(r.rng, map[bool]int{true: 300_000}[strings.HasSuffix(key, "large")]))
		r.store.put(key, objects[key])
	}
	r.found()
	c := r.dial()
	defer c.Close()
	ctx, cancel := context.WithTimeout(r.ctx, 3*time.Minute)
	defer cancel()
	r.mustCLI("mkdir", "/imported")
	for _, dir := range []string{"outside", "tree2", "tree-packs"} {
		r.mustCLI("import", "--settle", "0", "s3://coppice/"+dir, "/imported/"+dir)
	}
	must(c.Copy(ctx, "/imported", "/clone", client.CopyOptions{}))
	for key, want := range objects {
		if data, _, err := c.ReadFile(ctx, "/clone/"+key); !bytes.Equal(data, want) {
			r.violation("P1 a saved file does not read back", "/clone/%s: %v", key, err)
		}
	}
	objects["outside/large"] = blob(newBlob(r.rng, 300_000))
	r.store.put("outside/large", objects["outside/large"])
	if data, _, err := c.ReadFile(ctx, "/imported/outside/large"); err == nil && bytes.Equal(data, objects["outside/large"]) {
		r.violation("P7 a file gives the bytes of an object that has replaced its own", "/imported/outside/large")
	}
	for _, dir := range []string{"/imported", "/clone"} {
		r.mustCLI("rm", "-r", "--force", dir)
	}
	for range 4 {
		sleep(4)
		r.serves(time.Minute)
		r.mustCLI("gc")
	}
	for key, want := range objects {
		if data, err := r.store.get(key); !bytes.Equal(data, want) {
			r.violation("P22 collection has deleted an object that was only referred to", "%s: %v", key, err)
		}
	}
	r.mustCLI("fsck", "--data")
}
