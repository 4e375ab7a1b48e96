//go:build linux

package onefile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	directory = "d"     // The file is in it.
	lockFile  = "lock-" // The names of the other files begin so.
)

// All these times are simulated.
const (
	afterCall    = 12 * time.Millisecond // What a call leaves to the background is done by then, and no timer is due.
	forTimers    = 3 * time.Second
	forLeases    = 13 * time.Second
	forKeptSaves = 20 * time.Second
	shortHistory = 6 * time.Second // Only a story with "age" has this history.
	mountTimeout = 15 * time.Second
	storyTimeout = 30 * time.Minute
)

// errPointless ends a story with a call that cannot be made, such as the removal of a file that is not there.
var errPointless = errors.New("the call has nothing to act on")

// machine is one run of a mount.
type machine struct {
	kernel
	*link
	client *client.Client
	spool  string
}

// player is one story as it is played.
type player struct {
	world
	record
	ctx     context.Context
	mounter Mounter
	scratch string // The spools are in this local directory.

	sdk         *client.Client
	mounts      map[string]*machine
	descriptors map[string]*descriptor // These are open.
	written     map[string]int         // Each actor has used so many of its tags.
	name        string                 // A move changes the file's name, and later calls use the new one.
	firstPut    uint64
}

// play fills in the record. It must run in a bubble of package synctest.
func (p *player) play(story Story) (err error) {
	p.mounts, p.descriptors, p.written = map[string]*machine{}, map[string]*descriptor{}, map[string]int{}
	p.name = "f"
	if story.Has("age") {
		p.history = shortHistory
	}
	defer p.stop()
	if err := p.start(p.ctx); err != nil {
		return err
	}
	p.sdk, _, err = p.connect(p.ctx, "c", 0)
	if err != nil {
		return err
	}
	defer p.sdk.Close()
	if _, err := p.sdk.Mkdir(p.ctx, "/"+directory, client.MkdirOptions{}); err != nil {
		return err
	}
	for _, name := range []string{"a", "b"} {
		if err := p.mount(name, filepath.Join(p.scratch, name)); err != nil {
			return err
		}
		defer p.unmount(name)
	}
	for _, c := range story.Calls() {
		if err := p.call(c); err != nil {
			return err
		}
	}
	if err := p.closeAll(); err != nil {
		return err
	}
	return p.takeStock()
}

func (p *player) path() string { return "/" + directory + "/" + p.name }

// now returns the moment of the call that is being made.
func (p *player) now() moment { return moment(len(p.calls) + 1) }

func (p *player) mount(name, spool string) (err error) {
	m := &machine{spool: spool}
	m.client, m.link, err = p.connect(p.ctx, filepath.Base(spool), mountTimeout)
	if err != nil {
		return err
	}
	m.fs, err = p.mounter(p.ctx, m.client, spool, m.drain)
	if err != nil {
		return errors.Join(err, m.client.Close())
	}
	p.mounts[name] = m
	return nil
}

// unmount ends a mount and its programs. No server hears of it.
func (p *player) unmount(name string) {
	m := p.mounts[name]
	m.cut()
	for actor, d := range p.descriptors {
		if d.machine() == name {
			m.release(d.file)
			delete(p.descriptors, actor)
		}
	}
	m.drain()
	_ = m.client.Close() // It cannot fail.
	m.fs.Stop()
}

// call makes a call and records it. A failure of that call is for the oracle to judge, and is not returned.
func (p *player) call(c Call) (err error) {
	result := outcome{Call: c, at: p.now()}
	switch {
	case c.ofDescriptor():
		result.through, result.err = p.descriptorCall(c)
	case c.Is("cat", "rm", "rmdir", "tidy", "mv", "truncate") && !p.treeAt(p.now()-1).exists:
		return errPointless
	case c.Verb == "cat":
		result.read, result.err = p.cat(p.mounts[c.Actor])
	case c.Actor == "c":
		result.err = p.clientCall(c)
	default:
		result.err = p.mountCall(c)
	}
	if errors.Is(result.err, errPointless) {
		return errPointless
	}
	time.Sleep(afterCall)
	for _, o := range p.openings {
		if o.onMount() && o.closed != never && p.mounts[o.machine()].drained() {
			o.released = min(o.released, p.now())
		}
	}
	result.tree, err = p.look(&api.Stat{AsIs: true}) // That asks no mount, so it changes nothing.
	p.calls = append(p.calls, result)
	return err
}

func (p *player) look(request *api.Stat) (file, error) {
	request.Paths, request.LastBody = []string{p.path()}, true
	stats, err := p.sdk.Internal().Conn.Stat(p.ctx, request)
	if err != nil || stats.Found[0].GetEntry() == nil {
		return file{}, err
	}
	entry, data := stats.Found[0].GetEntry(), stats.Found[0].GetBody().GetData()
	if uint64(len(data)) != entry.Size {
		data, _, err = p.sdk.At(stats.Version).WithUnfinished().ReadFile(p.ctx, p.path())
	}
	return fileOf(data, entry.Unfinished), err
}

// pass lets time go by. No RELEASE stays in a queue for so long.
func (p *player) pass(d time.Duration) {
	for _, name := range []string{"a", "b"} {
		p.mounts[name].drain()
		time.Sleep(afterCall)
	}
	time.Sleep(d)
}

// closeAll ends the faults, closes what is open, and reads the file at once.
func (p *player) closeAll() (err error) {
	var calls []Call
	for _, name := range []string{"a", "b"} {
		p.mounts[name].afterLoss.Store(nil)
		if p.mounts[name].isCut.Load() {
			calls = append(calls, Call{name, "back"})
		}
	}
	for _, actor := range slices.Sorted(maps.Keys(p.descriptors)) {
		calls = append(calls, Call{actor, "close"})
	}
	if len(p.descriptors) > 0 {
		calls[len(calls)-1].Verb = "exit"
	}
	for _, c := range calls {
		if err := p.call(c); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(p.openings, func(o *opening) bool { return o.onMount() && o.failed != never }) {
		p.pass(forKeptSaves) // Only a close that succeeds promises anything at once.
	}
	p.atOnce, err = p.lookOrRestore()
	return err
}

func (p *player) lookOrRestore() (file, error) {
	if f, err := p.look(&api.Stat{}); f.exists || err != nil {
		return f, err
	}
	if err := p.restore(); err != nil && !errors.Is(err, client.ErrNotFound) {
		return file{}, fmt.Errorf("the last restore: %w", err)
	}
	return p.look(&api.Stat{})
}

// restore undoes the last removal. It is no failure that older items of the same path stay in the trash.
func (p *player) restore() error {
	path := p.path()
	if _, err := p.sdk.Shallow().Stat(p.ctx, "/"+directory); client.Absent(err) {
		path = "/" + directory
	}
	if _, err := p.sdk.RestorePath(p.ctx, path, client.RestoreOptions{}); !errors.Is(err, client.ErrExists) {
		return err
	}
	return nil
}

// takeStock reads every file of the tree and the trash.
func (p *player) takeStock() (err error) {
	p.pass(0)
	for item, err := range p.sdk.Trash(p.ctx) {
		if err != nil {
			return err
		}
		if _, err := p.sdk.RestoreTrash(p.ctx, item.Id, "/item-"+item.Id); err != nil {
			return err
		}
	}
	for info, err := range p.sdk.List(p.ctx, "/", client.ListOptions{Recursive: true}) {
		if err != nil {
			return err
		}
		if info.IsDir() || strings.HasPrefix(info.Name, lockFile) {
			continue
		}
		path := "/" + info.Name
		data, _, err := p.sdk.WithUnfinished().ReadFile(p.ctx, path)
		if err != nil {
			return err
		}
		if f := fileOf(data, info.Unfinished); path == p.path() {
			p.final = f
		} else {
			p.others = append(p.others, f)
		}
	}
	return nil
}
