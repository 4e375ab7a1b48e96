//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// output is a file that a program writes on a mount, in a directory that no other case uses.
type output struct {
	*run
	c          *client.Client
	rng        *rand.Rand
	root, path string
	story      string   // what is done to it
	pieces     [][]byte // that have been written
}

func (r *run) newOutput(c *client.Client, n int, story string) *output {
	root := fmt.Sprint("/case", n)
	return &output{run: r, c: c, rng: split(r.rng), root: root, path: root + "/run/out", story: story}
}

func (o *output) write(f *descriptor) {
	data := blob(newBlob(o.rng, oneOf(o.rng, 40, 40, 3000, 200_000)))
	if !o.unexpected(f.write("write", data, 0), "writing in "+o.root) {
		o.pieces = append(o.pieces, data)
	}
}

func (o *output) broken(promise, format string, args ...any) {
	o.violation(promise, "%s (%s): %s", o.root, o.story, fmt.Sprintf(format, args...))
}

// held returns the numbers of the pieces that are in data, each as often as it is there.
func (o *output) held(data []byte) (numbers []int) {
	for i, piece := range o.pieces {
		numbers = append(numbers, slices.Repeat([]int{i}, bytes.Count(data, piece))...)
	}
	return numbers
}

// playAll plays some cases at a time, so that none has to wait long for its mount.
func (r *run) playAll(cases []func()) {
	parallel(cases, 6, func(play func()) {
		defer func() {
			if p := recover(); p != nil {
				r.violation("P8 a load could not go on", "%v", p)
			}
		}()
		r.count("faults")
		play()
	})
}

// replacedAppenders replaces a file that a program appends to, and moves or removes the successor before that program closes it.
func replacedAppenders(r *run) {
	r.found()
	c := r.dial()
	defer c.Close()
	own, other := r.attach(&mount{timeout: time.Minute, token: r.token}, "own"), r.attach(&mount{timeout: time.Minute, token: r.token}, "other")
	var cases []func()
	for _, replace := range []string{"a put", "a move", "a rename on another mount", "O_TRUNC on another mount"} {
		for _, then := range []string{"moved", "removed", "unlinked on another mount"} {
			for _, when := range []string{"with appends unsaved", "with all saved", "after a save to it"} {
				for _, next := range []string{"close", "write, close", "write, fsync, write, close", "write, wait, close"} {
					o := r.newOutput(c, len(cases), fmt.Sprintf("replaced by %s, which is %s %s; then %s", replace, then, when, next))
					cases = append(cases, func() { o.outliveSuccessor(r.newHand(own), r.newHand(other), replace, then, when, next) })
				}
			}
		}
	}
	r.playAll(cases)
	r.mustCLI("fsck", "--data")
}

func (o *output) outliveSuccessor(h, rival *hand, replace, then, when, next string) {
	must(o.c.Mkdir(o.ctx, o.root+"/run", client.MkdirOptions{Parents: true}))
	successor, staged := blob(newBlob(o.rng, 100)), o.root+"/staged"
	f := must(h.open(o.path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND))
	o.write(f)
	check(f.call("fsync", 0))
	if when != "with all saved" {
		o.write(f)
	}
	from := must(o.c.Version(o.ctx))
	switch replace {
	case "a put":
		must(o.c.Put(o.ctx, o.path, successor, client.PutOptions{Replace: true, Force: true}))
	case "a move":
		must(o.c.Put(o.ctx, staged, successor, client.PutOptions{}))
		must(o.c.Move(o.ctx, staged, o.path, client.MoveOptions{Replace: true, Force: true}))
	case "a rename on another mount":
		check(firstOf(rival.writeFile(staged, successor), rival.call("rename", staged, o.path)))
	default:
		check(rival.writeFile(o.path, successor))
	}
	if when == "after a save to it" {
		check(f.call("fsync", 0))
	}
	switch then {
	case "moved":
		must(o.c.Move(o.ctx, o.path, o.root+"/moved", client.MoveOptions{}))
	case "removed":
		must(o.c.RemoveAll(o.ctx, o.path, client.Guarded{Force: true}))
	default:
		check(must(rival.open(o.path, syscall.O_RDONLY)).call("close", 0)) // It may have just been moved there.
		check(rival.call("unlink", o.path, ""))
	}
	if next != "close" {
		o.write(f)
	}
	switch next {
	case "write, fsync, write, close":
		o.unexpected(f.call("fsync", 0), "syncing "+o.path)
		o.write(f)
	case "write, wait, close":
		sleep(3) // The mount saves it meanwhile.
	}
	closed := f.call("close", 0)
	if closed != syscall.ESTALE { // It may count as removed.
		o.unexpected(closed, "closing "+o.path)
	}
	o.judgeSuccession(from, successor, closed)
}

// judgeSuccession allows appends to have gone on to the successor. Any other file that is whole must be the whole output.
func (o *output) judgeSuccession(from uint64, successor []byte, closed error) {
	whole := slices.Concat(o.pieces...)
	isPart := func(data []byte) bool { return !bytes.Contains(data, successor) && !bytes.Equal(data, whole) }
	sleep(1) // A close that was in doubt leaves the rest to the release.
	for version, last := from, must(o.c.Version(o.ctx)); version <= last; version++ {
		data, _, err := o.c.At(version).ReadFile(o.ctx, o.path)
		if o.operations.Add(1); err == nil && isPart(data) {
			o.broken("P37 a part passes for the whole", "version %d has pieces %v of %d under its name", version, o.held(data), len(o.pieces))
			break
		} else if !errors.Is(err, client.ErrUnfinished) && !errors.Is(err, client.ErrNotFound) {
			o.unexpected(err, "reading "+o.path)
		}
	}
	files := must((&job{jobs: &jobs{run: o.run}, root: o.root}).gather(o.c))
	left := fmt.Sprintf("after a close that gave %v, left of %d pieces are", closed, len(o.pieces))
	var anywhere []int
	var hasPart, hasWhole, hasSuccessor, wentOn bool
	for _, name := range slices.Sorted(maps.Keys(files)) {
		f := files[name]
		held, succeeds := o.held(f.data), bytes.Contains(f.data, successor)
		left += fmt.Sprintf(" %s %v (successor %v, unfinished %v)", name, held, succeeds, f.unfinished)
		anywhere = append(anywhere, held...)
		hasPart = hasPart || !f.unfinished && isPart(f.data)
		hasWhole = hasWhole || !f.unfinished && bytes.Equal(f.data, whole)
		hasSuccessor = hasSuccessor || succeeds
		wentOn = wentOn || succeeds && len(held) > 0
		if len(slices.Compact(slices.Clone(held))) < len(held) {
			o.broken("P45 an append is there twice", "%s has %v", name, held)
		}
	}
	o.note("%s (%s): %s", o.root, o.story, left)
	slices.Sort(anywhere)
	if hasPart {
		o.broken("P37 a part is left for good as a whole file", "%s", left)
	}
	if len(slices.Compact(anywhere)) < len(o.pieces) {
		o.broken("P45 an acknowledged append is missing", "%s", left)
	} else if !hasWhole && !wentOn {
		o.broken("P40 a replaced file's whole output is in neither the tree nor the trash", "%s", left)
	}
	if !hasSuccessor {
		o.broken("P24 the file that replaced an open one is lost", "%s", left)
	}
}

// movedWriters moves a file that has unsaved bytes, or its directory, and has a second program on its writer's mount append under the new name.
func movedWriters(r *run) {
	r.found()
	c := r.dial()
	defer c.Close()
	other := r.attach(&mount{timeout: time.Minute, token: r.token}, "other")
	var cases []func()
	for _, noLeases := range []bool{false, true} {
		own := r.attach(&mount{timeout: time.Minute, token: r.token, noLeases: noLeases}, fmt.Sprint("no-leases-", noLeases))
		for _, opened := range []string{"new and synced", "truncated", "existing", "appending"} {
			for _, moved := range []string{"the file", "its directory", "the file, on another mount", "the file, twice"} {
				for _, order := range []string{"the second closes first", "the first closes first", "the first syncs between"} {
					o := r.newOutput(c, len(cases), fmt.Sprintf("%s on %s; moved is %s; %s", opened, own.name(), moved, order))
					cases = append(cases, func() { o.meetUnderNewName(r.newHand(own), r.newHand(own), r.newHand(other), opened, moved, order) })
				}
			}
		}
	}
	r.playAll(cases)
	r.mustCLI("fsck", "--data")
}

// meetUnderNewName makes only writes that do not overlap on one machine, so the file must have them all.
func (o *output) meetUnderNewName(first, second, mover *hand, opened, moved, order string) {
	must(o.c.Mkdir(o.ctx, o.root+"/run", client.MkdirOptions{Parents: true}))
	if opened != "new and synced" {
		must(o.c.Put(o.ctx, o.path, nil, client.PutOptions{}))
	}
	flags := map[string]int{"new and synced": syscall.O_CREAT, "truncated": syscall.O_TRUNC, "appending": syscall.O_APPEND}[opened]
	f := must(first.open(o.path, syscall.O_WRONLY|flags))
	if opened == "new and synced" {
		o.write(f)
		check(f.call("fsync", 0))
	}
	o.write(f)
	now := o.root + "/moved"
	switch moved {
	case "the file":
		must(o.c.Move(o.ctx, o.path, now, client.MoveOptions{}))
	case "its directory":
		must(o.c.Move(o.ctx, o.root+"/run", now, client.MoveOptions{}))
		now += "/out"
	case "the file, on another mount":
		check(mover.call("rename", o.path, now))
	default:
		must(o.c.Move(o.ctx, o.path, o.root+"/between", client.MoveOptions{}))
		check(second.call("stat", o.root+"/between", ""))
		must(o.c.Move(o.ctx, o.root+"/between", now, client.MoveOptions{}))
	}
	g := must(second.open(now, syscall.O_WRONLY|syscall.O_APPEND))
	o.write(g)
	var err error
	switch order {
	case "the second closes first":
		err = firstOf(g.call("close", 0), f.call("close", 0))
	case "the first closes first":
		err = firstOf(f.call("close", 0), g.call("close", 0))
	default:
		err = firstOf(g.call("fsync", 0), f.call("fsync", 0))
		o.write(g)
		err = firstOf(err, g.call("close", 0), f.call("close", 0))
	}
	if o.unexpected(err, "saving "+now) {
		return
	}
	data, _, err := o.c.ReadFile(o.ctx, now)
	switch held := o.held(data); {
	case errors.Is(err, client.ErrUnfinished):
		o.broken("P38 a whole output stays unfinished", "%v", err)
	case o.unexpected(err, "reading "+now):
	case len(slices.Compact(slices.Clone(held))) < len(o.pieces):
		o.broken("P45 an acknowledged append is missing", "%s has pieces %v of %d", now, held, len(o.pieces))
	case len(data) != len(slices.Concat(o.pieces...)):
		o.broken("P45 a file has more than was written", "%s has pieces %v in %d bytes", now, held, len(data))
	}
}
