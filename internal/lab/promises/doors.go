//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/coppicefs/coppice/client"
)

// doors has every route race on one path at a time: the mounts, the endpoints, the command line and the SDK.
// The answers must be those of one register.
type doors struct {
	*run
	root string
	mu   sync.Mutex
	all  []*door
}

type door struct {
	dir, path string
	began     time.Duration
	made      int // blobs, whose sizes all differ
	doubts    int
	users     sync.WaitGroup
	visits    []*visit
}

// visit is one call on a door, and its answer.
type visit struct {
	Route, Kind  string // Kind is get, stat, put, create, swap, delete or delete-if
	Blob, Expect string
	Size         int
	Result       result
	Call, Return time.Duration
}

// open makes the first door, and another whenever the history of the last is long enough.
func (w *doors) open() {
	w.all = []*door{w.newDoor(w.clients[0], 0)}
	w.spawn(func(rng *rand.Rand) {
		for c, n := w.client(rng), 1; w.going(); n++ {
			old, next := w.all[n-1], w.newDoor(c, n)
			within(time.Hour, func() bool {
				w.mu.Lock()
				defer w.mu.Unlock()
				return len(old.visits) > 150 || old.doubts > 2 || !w.going()
			})
			w.mu.Lock()
			next.began, w.all = w.now(), append(w.all, next)
			w.mu.Unlock()
			w.fork(rng, func(*rand.Rand) { old.users.Wait(); w.checkTrash(c, old) })
		}
	})
}

func (w *doors) start() {
	w.open()
	for _, m := range w.mounts {
		h := w.newHand(m)
		w.visitor(30, func(d *door, rng *rand.Rand) { w.byMount(h, d, rng) })
	}
	unleased := w.newHand(w.allMounts[len(w.mounts)])
	w.visitor(60, func(d *door, _ *rand.Rand) {
		w.get(d, unleased.m.name(), func() ([]byte, error) {
			call := w.now()
			data, err := unleased.readFile(d.path)
			for ; err == syscall.ESTALE && w.now()-call < w.history && w.going(); data, err = unleased.readFile(d.path) {
				w.violation("P44 with --no-leases, opening a file by its path gives ESTALE", "%s from %.3f", d.path, call.Seconds())
			}
			return data, err
		})
	})
	for range 3 {
		var last *visit
		var etag string
		w.visitor(30, func(d *door, rng *rand.Rand) { last, etag = w.byS3(d, rng, last, etag) })
	}
	w.visitor(300, w.byCommand)
	w.visitor(60, w.bySDK)
}

func (w *doors) newDoor(c *client.Client, n int) *door {
	d := &door{dir: fmt.Sprint(w.root, "/", n), path: fmt.Sprint(w.root, "/", n, "/f")}
	must(c.Mkdir(w.ctx, d.dir, client.MkdirOptions{Parents: true}))
	return d
}

func (w *doors) visitor(restMS int, act func(*door, *rand.Rand)) {
	w.spawn(func(rng *rand.Rand) {
		for ; w.going(); time.Sleep(time.Duration(rng.IntN(2*restMS)) * time.Millisecond) {
			w.mu.Lock()
			d := w.all[len(w.all)-1]
			d.users.Add(1)
			w.mu.Unlock()
			act(d, rng)
			d.users.Done()
		}
	})
}

func (w *doors) newBlob(d *door, rng *rand.Rand, base int) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if d.made++; base == 0 {
		base = oneOf(rng, 100, 100, 100, 5000, 5000, 5000, 5000, 100_000)
	}
	return newBlob(rng, base+d.made)
}

// try makes a call, and records it unless the answer was that nothing happened.
func (w *doors) try(d *door, v *visit, do func() error, allowed ...result) bool {
	v.Call = w.now()
	err := do()
	v.Return = w.now()
	v.Result = w.outcome(err, v.Call, fmt.Sprintf("%s of %s by %s", v.Kind, d.path, v.Route), allowed...)
	w.note("door %s: %+v: %v", d.path, *v, err)
	w.count("doors: " + v.Kind + " " + string(v.Result))
	w.operations.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if reads := v.Kind == "get" || v.Kind == "stat"; v.Result == unknown && !reads {
		d.doubts++
	} else if v.Result == unknown {
		return false
	}
	d.visits = append(d.visits, v)
	return v.Result == done
}

func (w *doors) get(d *door, route string, read func() ([]byte, error)) *visit {
	v := &visit{Route: route, Kind: "get"}
	w.try(d, v, func() error {
		data, err := read()
		if v.Blob = leadingBlob(data); err == nil && (v.Blob == "" || blobSize(v.Blob) != len(data)) {
			w.violation("P5 a read gives bytes that nobody wrote", "%s by %s: %d bytes, see %s", d.path, route, len(data), w.evidence(d.path, data))
			return context.Canceled
		}
		return err
	}, absent)
	return v
}

func (w *doors) byMount(h *hand, d *door, rng *rand.Rand) {
	v := &visit{Route: h.m.name()}
	switch dice := rng.IntN(100); {
	case dice < 40:
		w.get(d, v.Route, func() ([]byte, error) { return h.readFile(d.path) })
	case dice < 55:
		v.Kind = "stat"
		w.try(d, v, func() error {
			a, err := h.do(syscallRequest{Op: "stat", Path: d.path})
			v.Size = int(a.N)
			return err
		}, absent)
	case dice < 67:
		v.Kind = "delete"
		w.try(d, v, func() error { return h.call("unlink", d.path, "") }, absent)
	default:
		v.Blob = w.newBlob(d, rng, 0)
		draft, call := d.dir+"/"+v.Blob, w.now()
		if w.outcome(h.writeFile(draft, blob(v.Blob)), call, "writing "+draft+" on "+v.Route) != done {
			return
		}
		op := oneOf(rng, "rename", "rename", "rename-new", "link")
		if v.Kind, v.Route = "create", v.Route+" "+op; op == "rename" {
			v.Kind = "put"
		}
		w.try(d, v, func() error { return h.call(op, draft, d.path) }, map[string]result{"create": present}[v.Kind])
	}
}

// byS3 makes one request. It returns the last successful get, whose ETag later requests use.
func (w *doors) byS3(d *door, rng *rand.Rand, last *visit, etag string) (*visit, string) {
	ctx, cancel := context.WithTimeout(w.ctx, 90*time.Second)
	defer cancel()
	e := oneOf(rng, w.endpoints...)
	bucket, key := object(d.path)
	v, dice := &visit{Route: e.name()}, rng.IntN(100)
	var match, noneMatch *string
	if last != nil && last.Call > d.began && rng.IntN(4) > 0 {
		v.Expect, match, dice = last.Blob, &etag, 50+dice/2
	}
	switch {
	case dice < 40:
		if v = w.get(d, v.Route, func() (data []byte, err error) { data, etag, err = e.get(ctx, d.path); return }); v.Result == done {
			return v, etag
		}
	case dice < 50:
		v.Kind = "stat"
		w.try(d, v, func() error {
			head, err := e.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})
			if err == nil {
				v.Size = int(aws.ToInt64(head.ContentLength))
			}
			return err
		}, absent)
	case dice < 60:
		if v.Kind = "erase"; match != nil { // S3 does not say whether there was anything to delete
			v.Kind = "erase-if"
		}
		w.try(d, v, func() error {
			_, err := e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatch: match})
			return err
		}, absent, unmet, refused)
	default:
		if v.Kind = "put"; match != nil {
			v.Kind = "swap"
		} else if rng.IntN(2) == 0 {
			v.Kind, noneMatch = "create", aws.String("*")
		}
		if send := w.prepareS3(ctx, d, rng, e, v, match, noneMatch); send != nil {
			w.try(d, v, send, map[string]result{"swap": absent}[v.Kind], unmet, refused)
		}
	}
	return nil, ""
}

// prepareS3 returns the request that writes a new blob to the door: a put, a copy, or the end of a multipart upload.
func (w *doors) prepareS3(ctx context.Context, d *door, rng *rand.Rand, e *endpoint, v *visit, match, noneMatch *string) (send func() error) {
	bucket, key := object(d.path)
	v.Blob = w.newBlob(d, rng, 0)
	call := w.now()
	switch dice := rng.IntN(100); {
	case dice < 15:
		_, draft := object(d.dir + "/" + v.Blob)
		_, err := oneOf(rng, w.endpoints...).PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: draft, Body: bytes.NewReader(blob(v.Blob))})
		if v.Route += " copy"; w.outcome(err, call, "an S3 put in "+d.dir) != done {
			return nil
		}
		return func() error {
			_, err := e.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: aws.String(*bucket + "/" + *draft), IfMatch: match, IfNoneMatch: noneMatch})
			return err
		}
	case dice < 30:
		const least = 5 << 20 // of each part but the last
		if v.Route += " multipart"; dice == 29 && rng.IntN(2) == 0 {
			v.Blob = w.newBlob(d, rng, least+100_000)
		}
		upload, err := oneOf(rng, w.endpoints...).CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
		if w.outcome(err, call, "starting an upload of "+d.path) != done {
			return nil
		}
		var parts []types.CompletedPart
		for data := blob(v.Blob); len(data) > 0; data = data[min(least, len(data)):] {
			number := aws.Int32(int32(len(parts) + 1))
			part, err := oneOf(rng, w.endpoints...).UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(data[:min(least, len(data))])})
			if w.outcome(err, call, "a part of "+d.path) != done {
				return nil
			}
			parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
		}
		return func() error {
			_, err := e.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}, IfMatch: match, IfNoneMatch: noneMatch})
			return err
		}
	}
	return func() error {
		_, err := e.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(blob(v.Blob)), IfMatch: match, IfNoneMatch: noneMatch})
		return err
	}
}

func (w *doors) byCommand(d *door, rng *rand.Rand) {
	v := &visit{Route: "the command line", Kind: oneOf(rng, "get", "put", "create", "delete")}
	if v.Kind == "get" {
		w.get(d, v.Route, func() ([]byte, error) { return w.coppice(rng, nil, "cat", d.path) })
		return
	}
	v.Blob = w.newBlob(d, rng, 0)
	args := map[string][]string{"put": {"put", "--replace", "-", d.path}, "create": {"put", "-", d.path}, "delete": {"rm", d.path}}[v.Kind]
	w.try(d, v, func() error { _, err := w.coppice(rng, blob(v.Blob), args...); return err }, map[string]result{"create": present, "delete": absent}[v.Kind])
}

func (w *doors) bySDK(d *door, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.ctx, oneOf(rng, time.Minute, impatient))
	defer cancel()
	c, version := w.client(rng), uint64(0)
	saw := w.get(d, "the SDK", func() ([]byte, error) {
		data, info, err := c.ReadFile(ctx, d.path)
		version = info.Version
		return data, err
	})
	if saw.Result == done {
		v := &visit{Route: "the SDK", Kind: "swap", Expect: saw.Blob, Blob: w.newBlob(d, rng, 0)}
		call := saw.Call
		w.try(d, v, func() error {
			v.Call = call // its patience began then
			_, err := c.Put(ctx, d.path, blob(v.Blob), client.PutOptions{Replace: true, IfUnchanged: &version})
			return err
		}, absent, refused)
	}
}

// checkTrash looks for each blob that was acknowledged, by its size.
func (w *doors) checkTrash(c *client.Client, d *door) {
	sizes := map[int]bool{}
	info, _ := c.Stat(w.ctx, d.path)
	sizes[int(info.GetSize())] = true
	for item, err := range c.ListTrash(w.ctx, client.TrashOptions{Path: d.path}) {
		if err != nil {
			return
		}
		sizes[int(item.Entry.Size)] = true
	}
	for _, v := range d.visits {
		writes := v.Kind == "put" || v.Kind == "create" || v.Kind == "swap"
		if writes && v.Result == done && !sizes[blobSize(v.Blob)] && w.now()-v.Call < w.trash-2*time.Second {
			w.violation("P24 what was removed or overwritten is not in the trash", "%s: %+v", d.path, *v)
		}
	}
}

func stepDoor(state string, v *visit) (ok bool, next string) {
	var allowed bool
	switch v.Kind {
	case "get":
		return v.Result == done && state == v.Blob || v.Result == absent && state == "", state
	case "stat":
		return v.Result == done && state != "" && blobSize(state) == v.Size || v.Result == absent && state == "", state
	case "put":
		allowed, next = true, v.Blob
	case "create":
		allowed, next = state == "", v.Blob
	case "swap":
		allowed, next = state == v.Expect, v.Blob
	case "delete":
		allowed = state != ""
	case "erase":
		allowed = true
	case "erase-if":
		allowed = state == v.Expect || state == "" && v.Result == done
	}
	switch {
	case v.Result == done, v.Result == unknown && allowed:
		return allowed, next
	case v.Result == absent:
		return state == "", state
	}
	return v.Result == unknown || !allowed, state
}

// explains reports whether some order in real time explains the visits. With doubted, those count as of unknown outcome.
func explains(visits []*visit, doubted func(*visit) bool) porcupine.CheckResult {
	var history []porcupine.Operation
	for _, v := range visits {
		if v.Kind != "get" && v.Kind != "stat" && doubted(v) {
			copied := *v
			v, copied.Result = &copied, unknown
		}
		if o := (porcupine.Operation{Input: v, Call: int64(v.Call), Return: int64(v.Return)}); v.Result == unknown {
			o.Return = math.MaxInt64
			history = append(history, o)
		} else if v.Result != nothing && v.Result != refused {
			history = append(history, o)
		}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, in, _ any) (bool, any) { return stepDoor(state.(string), in.(*visit)) },
	}, history, 30*time.Second)
}

func (w *doors) audit(ctx context.Context, cold *client.Client) {
	parallel(w.all, 8, func(d *door) {
		last := w.get(d, "the audit", func() ([]byte, error) { data, _, err := cold.ReadFile(ctx, d.path); return data, err })
		if last.Result != done && last.Result != absent {
			w.violation("P1 a saved file does not read back", "%s", d.path)
		}
		none := func(*visit) bool { return false }
		switch explains(d.visits, none) {
		case porcupine.Unknown:
			w.count("doors: histories that were too hard to judge")
		case porcupine.Illegal:
			promise := "P9 the routes' answers fit no order"
			for _, v := range d.visits {
				if (v.Result == nothing || v.Result == refused) && explains(d.visits, func(o *visit) bool { return o == v }) == porcupine.Ok {
					if promise = "P2 a write that was refused took effect"; v.Route[0] == 's' && v.Result == nothing {
						promise = "P58 a write that got a 503 took effect"
					} else if v.Route[0] == 'm' {
						promise = "P50 a write that got EHOSTDOWN took effect"
					}
					w.note("%s is explained if this took effect: %+v", d.path, *v)
				}
			}
			w.violation(promise, "%s: see %s", d.path, w.evidence(d.path, must(json.MarshalIndent(d.visits, "", " "))))
		case porcupine.Ok: // the checker must be able to fail
			if spoiled := (&visit{Kind: "get", Blob: "another", Result: done, Call: w.now(), Return: w.now()}); d.doubts == 0 && explains(append(d.visits, spoiled), none) == porcupine.Ok {
				w.violation("the checker", "it accepted a spoiled history of %s", d.path)
			}
		}
	})
}
