//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

type cell struct {
	root   string
	mu     sync.Mutex
	ops    []*op
	doubts atomic.Int32
}

// cells is the racing load: linearizability, whole versions, guards and quotas.
type cells struct {
	*run
	mu  sync.Mutex
	all []*cell
}

func (w *cells) start() {
	for series := range 3 * w.crowd {
		w.spawn(func(rng *rand.Rand) {
			for n := 0; w.going(); n++ {
				w.race(&cell{root: fmt.Sprintf("/cells/%d/%d", series, n)}, rng)
			}
		})
	}
}

func (w *cells) race(c *cell, rng *rand.Rand) {
	_, err := w.client(rng).Begin().Mkdir(c.root, client.MkdirOptions{Parents: true}).
		SetQuota(c.root, client.Quota{Entries: quotaEntries, Bytes: quotaBytes}).Commit(w.ctx)
	if w.unexpected(err, "making a cell") {
		return
	}
	w.mu.Lock()
	w.all = append(w.all, c)
	w.mu.Unlock()
	var wg sync.WaitGroup
	var left atomic.Int32
	left.Store(120)
	done := make(chan struct{}, 5)
	for i := range 5 {
		a := &actor{cells: w, cell: c, Client: w.client(rng), rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), patience: 25 * time.Second}
		if i < len(w.sticky) && rng.IntN(2) == 0 { // it stays with one server, whatever is done to that
			a.Client, a.patience = w.sticky[i].Fork(), 3*time.Second
		}
		wg.Go(func() {
			for left.Add(-1) > 0 && c.doubts.Load() < 3 && w.going() {
				a.act()
				time.Sleep(time.Duration(a.rng.IntN(20)) * time.Millisecond)
			}
			done <- struct{}{}
		})
	}
	w.workers.Go(wg.Wait)
	<-done // the next cell starts without the stragglers
}

type actor struct {
	*cells
	*client.Client
	cell     *cell
	rng      *rand.Rand
	patience time.Duration
	last     *op // its last listing
}

func (a *actor) pick() string {
	if a.last != nil && a.rng.IntN(4) > 0 {
		for p, n := range a.last.Saw {
			if n.Dir && a.rng.IntN(2) == 0 {
				p += "/" + string(rune('a'+a.rng.IntN(3)))
			}
			return p
		}
	}
	return "/" + string(rune('a'+a.rng.IntN(4)))
}

func (a *actor) act() {
	root, o := a.cell.root, &op{Path: a.pick(), To: a.pick(), Replace: a.rng.IntN(2) == 0}
	o.Node = node{ID: fmt.Sprintf("%x", a.rng.Uint64()), Size: uint64(a.rng.IntN(2000))}
	meta := client.Metadata{Attrs: map[string][]byte{"id": []byte(o.Node.ID)}}
	put := client.PutOptions{Replace: o.Replace, Metadata: meta}
	dice := a.rng.IntN(100)
	if a.last == nil {
		dice = 99
	}
	a.call(o, func(ctx context.Context) (uint64, error) {
		switch {
		case dice < 12:
			o.Kind, o.Node.Dir, o.Node.Size, o.Replace = "make", true, 0, false
			return a.Mkdir(ctx, root+o.Path, client.MkdirOptions{Metadata: meta})
		case dice < 24:
			if o.Kind = "make"; a.rng.IntN(25) == 0 {
				o.Node.Size += 120 << 10
			}
			return a.Put(ctx, root+o.Path, content(o.Node), put)
		case dice < 28:
			o.Kind = "pair"
			return a.Begin().Put(root+o.Path, content(o.Node), put).Put(root+o.To, content(o.Node), put).Commit(ctx)
		case dice < 46:
			o.Kind, o.Replace = "move", o.Replace && o.Path != o.To
			return a.Move(ctx, root+o.Path, root+o.To, client.MoveOptions{Replace: o.Replace})
		case dice < 51:
			o.Kind, o.Replace = "copy", false
			return a.Copy(ctx, root+o.Path, root+o.To, client.CopyOptions{})
		case dice < 56:
			o.Kind = "remove"
			return a.Remove(ctx, root+o.Path, client.RemoveOptions{})
		case dice < 63:
			o.Kind, o.Saw = "removeAll", a.last.Saw.under(o.Path)
			return a.RemoveAll(ctx, root+o.Path, client.Guarded{Seen: a.last.Version})
		case dice < 66 && len(a.last.Saw.under(o.To)) > 0:
			o.Kind, o.Saw = "restore", a.last.Saw.under(o.To)
			return a.Copy(ctx, root+o.To, root+o.Path, client.CopyOptions{From: a.At(a.last.Version)})
		case dice < 74:
			o.Kind = "read"
			data, info, err := a.ReadFile(ctx, root+o.Path)
			if o.Node = nodeOf(info); err == nil && !bytes.Equal(data, content(o.Node)) {
				a.violation("P15 a read has the wrong bytes", "%s has the wrong bytes", root+o.Path)
			}
			return info.Version, err
		case dice < 77:
			u, err := a.Usage(ctx, root)
			o.Kind, o.Node = "du", node{ID: fmt.Sprint(u.Files + u.Directories), Size: u.Bytes}
			return u.Version, err
		case dice < 83:
			o.Stale = true
			return list(ctx, a.Lagging(), root, o)
		case dice < 86:
			o.Stale, o.Floor = true, 0
			return list(ctx, a.At(a.last.Version+a.rng.Uint64N(a.Seen()-a.last.Version+1)), root, o)
		}
		return list(ctx, a.View, root, o)
	})
}

// call makes one call, and records it unless the answer was that nothing happened.
func (a *actor) call(o *op, do func(context.Context) (uint64, error)) {
	patience := a.patience
	if a.rng.IntN(150) == 0 {
		patience = time.Duration(a.rng.IntN(60)) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	o.Floor, o.Call = a.Seen(), a.now()
	version, err := do(ctx)
	o.Version, o.Code, o.Return = version, api.CodeOf(err), a.now()
	a.count("cell " + strings.ToLower(o.Code.String()))
	switch o.Code {
	case api.Code_UNAVAILABLE, api.Code_OVERLOADED:
		return
	case api.Code_EXPIRED:
		if !o.isRead() && o.Kind != "restore" || a.last == nil || o.Return-a.last.Call >= a.history || a.clocks {
			return
		}
		a.violation("P18 a version expired early", "%s of a version %v old: %v", o.Kind, o.Return-a.last.Call, err)
		return
	case api.Code_INTERNAL, api.Code_CORRUPT, api.Code_INVALID, api.Code_DENIED:
		a.unexpected(err, o.Kind+" in "+a.cell.root)
		return
	case api.Code_UNKNOWN:
		if o.isRead() {
			return
		}
		a.cell.doubts.Add(1)
	default:
		if version < o.Floor {
			a.violation("P16 a client was answered from before what it had seen", "%s in %s was answered at version %d, after %d", o.Kind, a.cell.root, version, o.Floor)
		}
		if !o.Stale {
			a.answered(o.Call, version, !o.isRead())
		}
		if o.Kind == "list" && err != nil {
			a.unexpected(err, "listing "+a.cell.root)
			return
		} else if o.Kind == "list" && !o.Stale {
			a.last = o
		}
	}
	a.cell.mu.Lock()
	defer a.cell.mu.Unlock()
	a.cell.ops = append(a.cell.ops, o)
}

func list(ctx context.Context, v client.View, root string, o *op) (version uint64, err error) {
	o.Kind, o.Saw = "list", tree{}
	for page, err := range v.Pages(ctx, root, client.ListOptions{Recursive: true}) {
		if err != nil {
			return 0, err
		}
		version = page.Version
		for _, e := range page.Entries {
			o.Saw["/"+e.Name] = nodeOf(client.Info{Entry: e})
		}
	}
	return version, nil
}

func nodeOf(i client.Info) node {
	if i.IsDir() {
		return node{ID: string(i.GetAttrs()["id"]), Dir: true}
	}
	return node{ID: string(i.GetAttrs()["id"]), Size: i.GetSize()}
}

// content is a file's bytes, which follow from its id.
func content(n node) []byte {
	var key [32]byte
	copy(key[:], n.ID)
	data := make([]byte, n.Size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

// readBack checks the bytes of all files in a tree.
func (r *run) readBack(ctx context.Context, v client.View, root string, t tree, promise string) {
	var wg sync.WaitGroup
	for p, n := range t {
		if !n.Dir {
			wg.Go(func() {
				if data, _, err := v.ReadFile(ctx, root+p); err != nil || !bytes.Equal(data, content(n)) {
					r.violation(promise, "%s does not read back: %v", root+p, err)
				}
				r.count("files read back")
			})
		}
	}
	wg.Wait()
}

func (w *cells) audit(ctx context.Context, cold *client.Client) {
	parallel(w.all, 24, func(c *cell) {
		o := &op{Call: w.now()}
		version, err := list(ctx, cold.View, c.root, o)
		if w.unexpected(err, "the audit of "+c.root) {
			return
		}
		o.Version, o.Return = version, w.now()
		c.ops = append(c.ops, o)
		w.readBack(ctx, cold.View, c.root, o.Saw, "P1 a saved file does not read back")
		if problem := judge(c.ops); problem != "" {
			file := w.dir + "/history" + strings.ReplaceAll(c.root, "/", "-") + ".json"
			check(os.WriteFile(file, must(json.MarshalIndent(c.ops, "", " ")), 0o644))
			w.violation("P9 the SDK's answers fit no order", "%s: see %s", problem, file)
		} else if len(o.Saw) > 0 && c.doubts.Load() == 0 { // the checker must be able to fail: lose one entry
			later := &op{Kind: "list", Saw: maps.Clone(o.Saw), Version: version + 1, Call: w.now(), Return: w.now()}
			for p := range o.Saw {
				delete(later.Saw, p)
				break
			}
			if w.count("spoiled on purpose, and refused"); judge(append(c.ops, later)) == "" {
				w.violation("the checker", "it accepted a spoiled history of %s", c.root)
			}
		}
	})
}
