//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/client"
)

// disaster ends with a gap in the numbers of versions.
type disaster struct {
	name string
	// prepare marks the point that the tree may go back to, and returns the disaster with its remedy.
	prepare  func(*run) (strike func())
	undoes   bool // All that follows that point is lost.
	restores bool // So is the history, and clients must start again.
}

// gaps leaves one gap after another in a tree, with jobs under way across each, and reads the versions on both sides.
func gaps(r *run) {
	r.found()
	p := &past{run: r}
	lossy := disaster{name: "a recovery from a log that is cut short", prepare: cutLogShort, undoes: true}
	for round, d := range []disaster{
		{name: "a recovery", prepare: func(r *run) func() { return r.loseRegister }},
		lossy,
		{name: "a restore", prepare: backUpAndRestore, undoes: true, restores: true},
		lossy,
	} {
		s := r.newSpan(fmt.Sprint("/gap", round))
		s.begin("early")
		s.step(0)
		p.mark(false)
		strike := d.prepare(r)
		s.step(1)
		s.begin("late")
		s.step(0)
		s.step(1)
		p.mark(d.undoes)

		healed := r.faults.begin()
		strike()
		r.mustCLI(append([]string{"token", "confirm", "--timeout", "2m", "admin"}, r.keys...)...)
		r.mustCLI("status", "--wait", "3m")
		healed()
		r.count("faults")
		if d.restores {
			p.forgetHistory()
		}
		p.mark(false)
		s.finish(d)
		p.read()
		each(r.peers, (*server).chill)
		each(r.peers, (*server).start)
		r.mustCLI("status", "--wait", "3m")
		r.mustCLI("gc", "--resume")
		r.mustCLI("gc")
		p.read()
		s.judge(d)
		if out, code := r.cli("fsck", "--data"); code != 0 {
			r.violation("P22 fsck fails", "after %s: exit %d: %s", d.name, code, brief(out))
		}
	}
}

func (r *run) awaitStored() {
	c := r.dial()
	defer c.Close()
	must(c.AwaitStored(r.ctx, must(c.Version(r.ctx))))
}

func (r *run) loseRegister() {
	r.awaitStored()
	r.recoverWithoutDisks()
}

func (r *run) recoverWithoutDisks() {
	if out, code := r.recover(append(r.loseDisks(0), "--settle", "1s")...); code != 0 {
		panic(fmt.Sprintf("recover exits %d: %s", code, brief(out)))
	}
}

// cutLogShort loses commits as the rule "replicated" may, but for as long as the jobs need.
func cutLogShort(r *run) (strike func()) {
	r.awaitStored()
	log := r.peers[0].prefix + "/log/"
	kept := r.store.keys(log)
	return func() {
		each(r.peers, (*server).kill)
		sleep(1) // Their last PUTs land.
		each(slices.DeleteFunc(r.store.keys(log), func(key string) bool { return slices.Contains(kept, key) }), r.store.remove)
		r.recoverWithoutDisks()
	}
}

// backUpAndRestore restores at the same addresses, so that the old clients reach the new tree.
func backUpAndRestore(r *run) (strike func()) {
	place := []string{"s3://coppice/backups", "--backup-endpoint", "http://" + r.store.listen, "--settle", "1s"}
	r.mustCLI(slices.Concat([]string{"backup"}, place, r.peers[0].storeFlags())...)
	return func() {
		each(r.peers, func(s *server) { s.prefix = "restored" })
		r.loseDisks(0)
		r.mustCLI(slices.Concat([]string{"backup", "restore", "--peers", r.addresses()}, place, r.keys, r.peers[0].storeFlags())...)
	}
}

// past is a file that is rewritten on each side of each gap, and the versions that did so.
type past struct {
	*run
	marks []pastMark
}

const pastFile = "/past"

type pastMark struct {
	version    uint64
	blob, name string // The name may be empty.
	undone     bool
	forgotten  bool // A restore has left it out of the history.
}

// mark makes three versions, and names the second.
func (p *past) mark(undone bool) {
	c := p.dial()
	defer c.Close()
	for i := range 3 {
		m := pastMark{blob: newBlob(p.rng, oneOf(p.rng, 100, 200_000)), undone: undone}
		m.version = must(c.Put(p.ctx, pastFile, blob(m.blob), client.PutOptions{Replace: true}))
		if len(p.marks) > 0 && m.version <= p.marks[len(p.marks)-1].version {
			p.violation("P67 a version number is used twice", "%+v follows %+v", m, p.marks[len(p.marks)-1])
		}
		if i == 1 {
			m.name = fmt.Sprint("mark", len(p.marks))
			must(c.NameVersion(p.ctx, m.name, m.version))
		}
		p.marks = append(p.marks, m)
	}
}

func (p *past) forgetHistory() {
	for i, m := range p.marks {
		p.marks[i].forgotten = m.name == ""
	}
}

// read asks for each version in every way, in any order: a server may build one on another that it has at hand.
func (p *past) read() {
	ctx, cancel := context.WithTimeout(p.ctx, 2*time.Minute)
	defer cancel()
	c := p.dial(oneOf(p.rng, p.peers...))
	defer c.Close()
	for _, i := range p.rng.Perm(len(p.marks)) {
		m := p.marks[i]
		p.judge(m, "its number", wantBlob(ctx, c.At(m.version), pastFile, m.blob))
		if m.name != "" {
			p.judge(m, "its name", wantBlob(ctx, c.AtName(m.name), pastFile, m.blob))
		}
		copied := fmt.Sprint(pastFile, "-", p.rng.Uint64())
		_, err := c.Copy(ctx, pastFile, copied, client.CopyOptions{From: c.At(m.version)})
		if err == nil {
			err = wantBlob(ctx, c.View, copied, m.blob)
		}
		p.judge(m, "a copy", err)
		err = errors.New("it has no difference")
		for _, err = range c.Diff(ctx, c.At(m.version), c.View, "/") {
			if err != nil {
				break
			}
		}
		p.judge(m, "a diff", err)
	}
}

func wantBlob(ctx context.Context, v client.View, path, id string) error {
	data, _, err := v.ReadFile(ctx, path)
	if err == nil && !slices.Equal(data, blob(id)) {
		return fmt.Errorf("it has %q", leadingBlob(data))
	}
	return err
}

func (p *past) judge(m pastMark, way string, err error) {
	p.operations.Add(1)
	switch gone := errors.Is(err, client.ErrExpired) || way == "its name" && errors.Is(err, client.ErrNotFound); {
	case m.undone && !gone:
		p.violation("P67 an undone version is not refused", "%+v, by %s: %v", m, way, err)
	case !m.undone && err != nil && (!m.forgotten || !gone):
		p.violation("P18 a version beside a gap does not read back", "%+v, by %s: %v", m, way, err)
	}
}
