//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// hostile sends writes whose every field is random, with a token that may only read, or may write in one other directory.
// Nothing in /guarded may change, and no server may crash or stall.
type hostile struct {
	*run
	version uint64
}

var hostilePaths = []string{"/guarded", "/guarded/f", "/guarded/d", "/guarded/d/g", "/guarded/new", "/", "", "/pen", "/pen/a", "/pen/a", "/pen/b", "/pen/b", "/pen/a/b", "/pen/../guarded/f", "/guarded//f", "a", "/pen/\x00", "/pen/\xff"}

func (w *hostile) start() {
	w.version = must(w.clients[0].Begin().Mkdir("/pen", client.MkdirOptions{}).Mkdir("/guarded/d", client.MkdirOptions{Parents: true}).
		Put("/guarded/f", []byte("precious"), client.PutOptions{}).Put("/guarded/d/g", []byte("precious too"), client.PutOptions{}).Commit(w.ctx))
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			w.spell(rng, fmt.Sprint("hostile", n), n%2 == 1)
		}
	})
}

func (w *hostile) spell(rng *rand.Rand, name string, writes bool) {
	operator, grants := w.client(rng), []*admin.Grant{{Path: "/", Read: true}}
	if writes {
		grants = []*admin.Grant{{Path: "/guarded", Read: true}, {Path: "/pen", Read: true, Write: true, Delete: true}}
	}
	cred, err := admin.Of(operator).CreateToken(w.ctx, name, admin.TokenOptions{Grants: grants})
	if w.unexpected(err, "making a token") {
		return
	}
	defer func() { _, _ = admin.Of(operator).RevokeToken(w.ctx, name) }() // which ends its pins
	c, err := client.Dial(w.ctx, client.Config{Servers: strings.Split(w.addresses(), ","), Token: cred.Bearer(), CA: w.ca, Timeout: 5 * time.Second})
	if err != nil {
		return
	}
	defer c.Close()
	var wg sync.WaitGroup
	for range 4 {
		rng, end := split(rng), w.now()+5*time.Second
		wg.Go(func() {
			for c := c.Fork(); w.going() && w.now() < end; sleep(0.01) {
				var ops []*api.Op
				for range oneOf(rng, 1, 1, 1, 2, 3) {
					op := &api.Op{}
					w.fill(rng, op.ProtoReflect(), 0)
					ops = append(ops, op)
				}
				w.note("%s sends %s", name, brief(fmt.Sprint(ops)))
				_, err := c.Apply(w.ctx, ops...)
				w.operations.Add(1)
				w.count(fmt.Sprint("hostile writes: ", api.CodeOf(err)))
				if code := api.CodeOf(err); err != nil && (code == api.Code_INTERNAL || code == api.Code_CORRUPT) {
					w.violation("P6 a hostile write is answered as internal or corrupt", "%v: %s", err, brief(fmt.Sprint(ops)))
				}
			}
		})
	}
	wg.Wait()
	w.audit(w.ctx, operator)
}

func (w *hostile) fill(rng *rand.Rand, m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for _, i := range rng.Perm(fields.Len()) {
		f := fields.Get(i)
		if one := f.ContainingOneof(); one != nil && m.WhichOneof(one) != nil || one == nil && f.Kind() != protoreflect.StringKind && rng.IntN(3) > 0 || depth > 4 || f.IsMap() {
			continue
		}
		value := func(fresh func() protoreflect.Value) protoreflect.Value {
			n := oneOf(rng, 0, 1, 1, 2, 7, 4096, w.version, w.clients[0].Seen(), 1<<31, 1<<32-1, 1<<40, math.MaxInt64, 1<<63, math.MaxUint64)
			switch f.Kind() {
			case protoreflect.MessageKind:
				v := fresh()
				w.fill(rng, v.Message(), depth+1)
				return v
			case protoreflect.StringKind:
				return protoreflect.ValueOf(oneOf(rng, hostilePaths...))
			case protoreflect.BytesKind:
				return protoreflect.ValueOf(bytes.Repeat([]byte{byte(n)}, oneOf(rng, 0, 1, 16, 32, 100)))
			case protoreflect.BoolKind:
				return protoreflect.ValueOf(true)
			case protoreflect.EnumKind:
				return protoreflect.ValueOf(protoreflect.EnumNumber(rng.IntN(6) - 1))
			case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
				return protoreflect.ValueOf(n)
			case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
				return protoreflect.ValueOf(uint32(n))
			case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
				return protoreflect.ValueOf(int32(n))
			}
			return protoreflect.ValueOf(int64(n))
		}
		if f.IsList() {
			for list, n := m.Mutable(f).List(), rng.IntN(4); n > 0; n-- {
				list.Append(value(list.NewElement))
			}
		} else {
			m.Set(f, value(func() protoreflect.Value { return m.NewField(f) }))
		}
	}
}

func (w *hostile) audit(ctx context.Context, c *client.Client) {
	var names []string
	for info, err := range c.Walk(ctx, "/guarded") {
		if classify(err) == nothing {
			return
		} else if names = append(names, info.GetName()); err != nil || info.Changed != w.version || info.Unfinished {
			w.violation("P61 a token changed what it may only read", "%v: %v", info, err)
		}
	}
	if !slices.Equal(names, []string{"d", "d/g", "f"}) {
		w.violation("P61 a token changed what it may only read", "/guarded holds %q", names)
	}
}
