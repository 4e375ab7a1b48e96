package race

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/history"
)

// readTimeout is how long a racer waits for a read. For most writes it waits as long as it takes.
const readTimeout = 3 * time.Second

// racer is one client of a round.
type racer struct {
	*history.Client
	*rand.Rand
	round *round
	hasty bool // it gives up on some writes, whose outcomes are then unknown

	dirs, files []string // that it believes to exist
	versions    []uint64 // that it has been told, oldest first
}

// action is something that a racer does, and how often.
type action struct {
	weight int
	do     func(*racer, context.Context)
}

type mix []action

func (c *racer) race(ctx context.Context) {
	c.versions = []uint64{c.round.first}
	// Until it has been told of the directory, its lagging reads could rightly miss it.
	insist(ctx, func() *history.Record { return c.Stat(ctx, history.At{}, c.round.history.Root) })
	total := 0
	for _, a := range c.round.mix {
		total += a.weight
	}
	for c.round.left.Add(-1) >= 0 && c.round.turn(ctx) {
		if think := c.round.cfg.Think; think > 0 && c.round.gap == 0 && c.chance(2) {
			c.round.sleep(ctx, time.Duration(c.Int64N(int64(think))))
		}
		draw := c.IntN(total)
		for _, a := range c.round.mix {
			if draw -= a.weight; draw < 0 {
				a.do(c, ctx)
				break
			}
		}
	}
}

// write follows an unknown outcome with a write that changes nothing, after which
// the first can no longer land, and with a listing, which shows whether it did.
// Left open, the doubts of a round would multiply in the checker's search.
func (c *racer) write(ctx context.Context, ops ...*api.Op) *history.Record {
	attempt := ctx
	if c.hasty && c.IntN(4) == 0 {
		var cancel context.CancelFunc
		attempt, cancel = context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(time.Millisecond<<c.IntN(11), cancel).Stop()
	}
	r := c.note(c.Write(attempt, ops...))
	if r.Code == api.Code_UNKNOWN {
		c.round.sleep(ctx, time.Duration(c.IntN(100))*time.Millisecond)
		insist(ctx, func() *history.Record { return c.Write(ctx, mkdir(c.round.history.Root, true)) })
		c.learn(insist(ctx, func() *history.Record { return c.listAll(ctx, history.At{}) }))
	}
	return r
}

func (c *racer) note(r *history.Record) *history.Record {
	if r.Version > c.seen() {
		c.versions = append(c.versions, r.Version)
	}
	return r
}

// seen is the newest version that the racer has been told.
func (c *racer) seen() uint64 {
	if len(c.versions) == 0 {
		return 0
	}
	return c.versions[len(c.versions)-1]
}

// earlier is a version that the racer has been told: mostly a recent one, and sometimes one that has expired.
func (c *racer) earlier() uint64 {
	back := c.IntN(min(len(c.versions), 1<<c.IntN(8)))
	return c.versions[len(c.versions)-1-back]
}

// learn believes a listing of the whole directory.
func (c *racer) learn(listing *history.Record) {
	if listing.Code != api.Code_OK {
		return
	}
	c.dirs, c.files = c.dirs[:0], c.files[:0]
	for _, e := range listing.Entries {
		if path := api.Join(listing.Path, e.Name); e.Kind == api.Kind_DIRECTORY {
			c.dirs = append(c.dirs, path)
		} else {
			c.files = append(c.files, path)
		}
	}
}

func (c *racer) chance(oneIn int) bool { return c.IntN(oneIn) == 0 }

// among picks one of the paths, or now and then one that may well not exist.
func (c *racer) among(paths []string) string {
	if len(paths) == 0 || c.chance(10) {
		return c.fresh()
	}
	return paths[c.IntN(len(paths))]
}

func (c *racer) dir() string  { return c.among(c.dirs) }
func (c *racer) file() string { return c.among(c.files) }

func (c *racer) any() string {
	if c.chance(2) {
		return c.dir()
	}
	return c.file()
}

// fresh picks a name in a directory. Contended rounds have so few that all collide.
func (c *racer) fresh() string {
	dir := c.round.history.Root
	if i := c.IntN(len(c.dirs) + 1); i < len(c.dirs) && (c.round.gap == 0 || c.chance(2)) {
		dir = c.dirs[i]
	}
	if c.round.gap != 0 {
		return fmt.Sprintf("%s/%x", dir, c.IntN(1<<14))
	}
	return api.Join(dir, string(rune('a'+c.IntN(4))))
}

// hold is a name or a pin. The zero hold is none, and reads the newest version.
type hold struct {
	at      history.At
	version uint64
	release *api.Op
}

// hold names or pins a version, 0 for the newest.
func (c *racer) hold(ctx context.Context, purpose string, version uint64) hold {
	if c.chance(2) {
		name := c.round.name + "-" + purpose
		r := c.write(ctx, &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: name, Version: version}}})
		if r.Code != api.Code_OK {
			return hold{}
		}
		release := &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name}}}
		return hold{history.At{Name: name}, cmp.Or(version, r.Version), release}
	}
	lease := c.lease(ctx, &api.TakeLease{Pin: true, Whole: true, Version: version})
	if lease == nil {
		return hold{}
	}
	version = cmp.Or(version, lease.GetVersion())
	return hold{history.At{Number: version}, version, drop(lease)}
}

// lease takes a lease that no jump of a clock can end, or returns nil.
func (c *racer) lease(ctx context.Context, take *api.TakeLease) *api.Lease {
	take.Nonce, take.Seconds = c.Uint64(), uint32(api.MaxLease.Seconds())
	r := c.write(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if r.Code != api.Code_OK {
		return nil
	}
	return &api.Lease{Version: r.Version, Nonce: take.GetNonce()}
}

// readLong holds a version from early in the round, and reads it again and again while the collector passes it by.
func (c *racer) readLong(ctx context.Context) {
	pause := func(most time.Duration) { c.round.sleep(ctx, time.Duration(c.Int64N(int64(most)))) }
	pause(c.round.cfg.Hold / 8)
	version := c.Stat(ctx, history.At{}, c.round.history.Root).Version
	if pause(c.round.cfg.Hold / 8); c.chance(2) {
		version = 0
	}
	h := c.hold(ctx, "long", version)
	if h.release == nil {
		return
	}
	for range 4 {
		pause(c.round.cfg.Hold / 4)
		c.learn(insist(ctx, func() *history.Record { return c.listAll(ctx, h.at) }))
		insist(ctx, func() *history.Record { return c.Read(ctx, h.at, c.file()) })
	}
	if len(c.round.mix) == len(fullMix) { // bring back blocks that only the hold has kept
		c.write(ctx, restore(c.any(), h.version, &api.Copy{To: c.round.history.Root + "/a", Replace: true, Force: true}))
	}
	c.write(ctx, h.release)
}
