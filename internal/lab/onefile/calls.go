//go:build linux

package onefile

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var openFlags = map[string]uint32{
	"trunc": syscall.O_WRONLY | syscall.O_CREAT | syscall.O_TRUNC,
	"open":  syscall.O_RDWR | syscall.O_CREAT,
	"log":   syscall.O_WRONLY | syscall.O_CREAT | syscall.O_APPEND,
	"read":  syscall.O_RDONLY,
}

// descriptor is an open file of a mount, or else a Writer.
type descriptor struct {
	*output
	position int
	kernel   *kernel
	file     openFile
	writer   *client.Writer
	scratch  bool // Its own mount has unlinked it while it had no bytes.
}

// process returns the id of a process that begins with this call. It is above any that Linux gives out.
func (p *player) process() uint32 { return 1<<23 + uint32(p.now()) }

func (p *player) newOpening(c Call) *opening {
	o := &opening{Call: c, opened: p.now(), closed: never, failed: never, died: never, released: never}
	p.openings = append(p.openings, o)
	return o
}

func (p *player) newOutput(through *opening, rewrite bool) *output {
	o := &output{opening: through, began: p.now(), rewrite: rewrite}
	p.outputs = append(p.outputs, o)
	return o
}

// note records a change. Its tag is 0 unless it writes a byte.
func (p *player) note(by *output, kind changeKind, offset int, tag byte) *change {
	c := &change{by: by, kind: kind, offset: offset, tag: tag, made: p.now(), confirmed: never}
	p.changes = append(p.changes, c)
	if c.empties() {
		by.emptying = c
	}
	if tag != 0 {
		by.bytes = append(by.bytes, c)
	}
	return c
}

// confirm records that a program has been told that all its changes are saved.
func (p *player) confirm(through *opening) {
	for _, c := range p.changes {
		if c.by.opening == through {
			c.confirmed = min(c.confirmed, p.now())
		}
	}
}

func (p *player) nextTags(actor string, count int) (string, error) {
	left := tags[actor][p.written[actor]:]
	if len(left) < count {
		return "", errPointless
	}
	p.written[actor] += count
	return left[:count], nil
}

func (p *player) descriptorCall(c Call) (_ *opening, err error) {
	d := p.descriptors[c.Actor]
	switch {
	case c.Is(openVerbs...):
		makes := c.Verb == "open" && !p.treeAt(p.now()-1).exists
		d = &descriptor{output: p.newOutput(p.newOpening(c), makes || c.Verb == "trunc")}
		err = p.open(d)
	case d == nil: // Its open has failed, or its mount has died.
		return nil, errPointless
	case d.scratch && c.Is("flush", "close", "exit") && p.hasUnconfirmed(d): // The manual says that no close saves those.
		return nil, errPointless
	case c.Is("empty", "cut"):
		err = p.truncate(d, c.Verb)
	case c.Is(changeVerbs...):
		err = p.write(d, c.Verb)
	case c.Verb == "lock":
		return d.opening, p.lock(d)
	case c.Verb == "unlock":
		err = d.kernel.flock(d.file, syscall.F_UNLCK)
	default:
		err = p.save(d, c)
	}
	if err != nil && !wentToTrash(c, err) {
		d.failed = min(d.failed, p.now())
	}
	return d.opening, err
}

// wentToTrash reports whether a call has said that its file was removed or replaced, and that the trash has the bytes (P40).
func wentToTrash(c Call, err error) bool {
	return c.Is("sync", "flush", "close", "exit") && errors.Is(err, syscall.ESTALE)
}

func (p *player) open(d *descriptor) (err error) {
	if m := p.mounts[d.machine()]; m != nil {
		d.kernel = &m.kernel
		d.file, err = m.open(p.process(), p.name, openFlags[d.Verb])
	} else {
		d.writer, err = p.sdk.OpenWriter(p.ctx, p.path(), client.WriterOptions{Spool: p.scratch})
	}
	if errors.Is(err, os.ErrNotExist) && !p.treeAt(p.now()-1).exists {
		return errPointless
	}
	if d.Verb == "trunc" {
		p.note(d.output, replaced, 0, 0)
	}
	if err != nil {
		d.closed = p.now()
		return err
	}
	p.confirm(d.opening)
	p.descriptors[d.Actor] = d
	return nil
}

func (p *player) write(d *descriptor, verb string) error {
	data, err := p.nextTags(d.Actor, 1)
	if err != nil {
		return err
	}
	kind := wrote
	switch {
	case verb == "append" || d.Verb == "log":
		kind = appended
	case verb == "header":
		data = string(header)
		d.position = 0
	case verb != "write":
		d.position = int(verb[len("at")] - '0')
	}
	switch {
	case d.writer == nil:
		err = p.mayEmpty(d, func() error { return d.kernel.write(d.file, d.position, data[0]) })
	case kind == appended:
		_, err = d.writer.Append([]byte(data))
	default:
		_, err = d.writer.WriteAt([]byte(data), int64(d.position))
	}
	if err != nil {
		return err
	}
	p.note(d.output, kind, d.position, data[0])
	d.position++
	return nil
}

// mayEmpty makes a change. If that is the first since a lock took an emptier on to another's content, and leaves nothing of
// that, it empties the file again. A new birth shows whether it has.
func (p *player) mayEmpty(d *descriptor, change func() error) error {
	before := p.treeAt(p.now() - 1)
	replaces := before.bytes == "" || (len(before.bytes) == 1 && d.position == 0)
	if d.began == p.now() || !p.crosses(d.output) || !replaces {
		return change()
	}
	born := func() uint64 {
		stats, _ := p.sdk.Internal().Conn.Stat(p.ctx, &api.Stat{Paths: []string{p.path()}, AsIs: true})
		for _, found := range stats.GetFound() {
			return found.GetEntry().GetBorn()
		}
		return 0
	}
	former := born()
	err := change()
	if born() != former {
		d.output = p.newOutput(d.opening, true)
		p.note(d.output, truncated, 0, 0).confirmed = p.now()
	}
	return err
}

func (p *player) truncate(d *descriptor, verb string) (err error) {
	size := 1
	if verb == "empty" {
		size = 0
	}
	switch {
	case d.writer != nil:
		err = d.writer.Truncate(int64(size))
	case size == 0:
		err = d.kernel.truncate(d.file, size)
	default:
		err = p.mayEmpty(d, func() error { return d.kernel.truncate(d.file, size) })
	}
	if errors.Is(err, syscall.EHOSTDOWN) { // It has not happened, and never will.
		return err
	}
	if size == 0 {
		d.position = 0
		d.output = p.newOutput(d.opening, true)
	}
	c := p.note(d.output, truncated, size, 0)
	if err == nil && d.writer == nil && !p.removedDuring(d.opening) {
		c.confirmed = p.now()
	}
	return err
}

// lock begins a new output, since a lock shows the newest bytes (P32). What follows is a change of those.
func (p *player) lock(d *descriptor) error {
	for _, other := range p.descriptors {
		if other.Verb == "log" && other.kernel == d.kernel {
			return errPointless // The mount may have to tell an appender's kernel the size, which takes a real one.
		}
	}
	kind := uint32(syscall.F_WRLCK)
	if d.Verb == "read" {
		kind = syscall.F_RDLCK
	}
	if err := d.kernel.flock(d.file, kind); err != nil {
		return err
	}
	d.output = p.newOutput(d.opening, false)
	return nil
}

// save is a sync, or any close.
func (p *player) save(d *descriptor, c Call) (err error) {
	switch {
	case d.writer != nil:
		_, err = d.writer.Sync()
	case c.Verb == "sync":
		err = d.kernel.sync(d.file)
	default:
		err = d.kernel.flush(d.file)
	}
	if err == nil || wentToTrash(c, err) {
		p.confirm(d.opening)
	}
	if c.Is("sync", "flush") {
		return err
	}
	d.closed = p.now()
	delete(p.descriptors, d.Actor)
	if d.writer != nil {
		return errors.Join(err, d.writer.Close())
	}
	d.kernel.release(d.file)
	if c.Verb == "close" {
		d.kernel.drain()
	}
	return err
}

func (p *player) cat(m *machine) (file, error) {
	f, err := m.open(p.process(), p.name, syscall.O_RDONLY)
	if err != nil {
		return file{}, err
	}
	defer m.drain()
	defer m.release(f)
	data, err := m.read(f)
	return fileOf(data, false), errors.Join(err, m.flush(f))
}

func (p *player) mountCall(c Call) error {
	m := p.mounts[c.Actor]
	if m.isCut.Load() != (c.Verb == "back") && c.Verb != "kill" {
		return errPointless
	}
	switch c.Verb {
	case "rm":
		p.noteScratch(c.Actor)
		return m.unlink(p.process(), p.name)
	case "mv":
		if err := m.rename(p.process(), p.name, p.name+"f"); err != nil {
			return err
		}
		p.name += "f"
	case "truncate":
		return p.truncateByName(c, m)
	case "hold":
		return p.hold(m)
	case "deaf":
		m.afterLoss.Store(new(func() {}))
	case "doubt":
		m.afterLoss.Store(new(m.cut))
	case "away":
		m.cut()
		p.pass(forLeases)
	case "back":
		m.mend()
		p.pass(forKeptSaves)
	case "kill":
		return p.kill(c.Actor)
	}
	return nil
}

func (p *player) hasUnconfirmed(d *descriptor) bool {
	return slices.ContainsFunc(p.changes, func(c *change) bool { return c.by.opening == d.opening && c.confirmed == never })
}

// noteScratch comes before a mount unlinks the file.
func (p *player) noteScratch(machine string) {
	hasIt := func(o *opening) bool { return o.machine() == machine && !p.removedDuring(o) && !p.apartFromLater(o) }
	for _, d := range p.descriptors {
		if hasIt(d.opening) && (len(d.bytes) > 0 || p.treeAt(p.now()-1).bytes != "") {
			return
		}
	}
	first := slices.IndexFunc(p.openings, func(o *opening) bool { return hasIt(o) && o.mayActAfter(p.now()) })
	if first < 0 || p.openings[first].Verb != "open" {
		return
	}
	for _, d := range p.descriptors {
		d.scratch = d.scratch || hasIt(d.opening)
	}
}

func (p *player) hold(m *machine) error {
	f, err := m.create(p.process(), fuse.FUSE_ROOT_ID, fmt.Sprint(lockFile, p.now()), syscall.O_RDONLY|syscall.O_CREAT)
	if err != nil {
		return err
	}
	return m.flock(f, syscall.F_WRLCK)
}

func (p *player) truncateByName(c Call, m *machine) error {
	node, err := m.walk(p.process(), directory, p.name)
	if err != nil {
		return err
	}
	o := p.newOutput(p.newOpening(c), true)
	o.closed = p.now()
	p.note(o, truncated, 0, 0)
	if err := m.truncate(openFile{node: node, process: p.process()}, 0); err != nil {
		return err
	}
	p.confirm(o.opening)
	return nil
}

// kill gives the next mount a copy of the spool, so that nothing counts that the old one does as it is stopped.
func (p *player) kill(name string) error {
	old := p.mounts[name].spool
	spool := old + "+"
	if err := os.CopyFS(spool, os.DirFS(old)); err != nil {
		return err
	}
	for _, o := range p.openings {
		if o.machine() == name && o.released == never {
			o.died = min(o.died, p.now())
		}
	}
	p.unmount(name)
	if err := p.mount(name, spool); err != nil {
		return err
	}
	p.pass(forKeptSaves)
	return nil
}

func (p *player) clientCall(c Call) (err error) {
	exists := p.treeAt(p.now() - 1).exists
	switch c.Verb {
	case "put":
		err = p.put(c)
	case "rm":
		_, err = p.sdk.Remove(p.ctx, p.path(), client.RemoveOptions{Force: true})
	case "rmdir":
		_, err = p.sdk.RemoveAll(p.ctx, "/"+directory, client.Guarded{Force: true})
	case "tidy":
		err = p.tidy()
	case "mv":
		from := p.path()
		p.name += "f"
		_, err = p.sdk.Move(p.ctx, from, p.path(), client.MoveOptions{})
	case "restore":
		if exists || !p.happened(outcome.isRemoval) {
			return errPointless
		}
		err = p.restore()
	case "revert":
		if !exists || p.firstPut == 0 || p.name != "f" {
			return errPointless
		}
		p.replacement(c, "")
		_, err = p.sdk.Restore(p.ctx, p.sdk.At(p.firstPut), p.path(), client.Guarded{Force: true})
	case "wait":
		p.pass(forTimers)
	case "age":
		err = p.age()
	case "restart":
		err = p.restart()
		p.pass(forTimers)
	}
	return err
}

// tidy lets the mounts read their queues between its look and its removal.
func (p *player) tidy() error {
	info, err := p.sdk.Review(p.ctx, "/"+directory)
	if err != nil {
		return err
	}
	p.pass(0)
	_, err = p.sdk.RemoveAll(p.ctx, "/"+directory, client.Guarded{Seen: info.Version})
	return err
}

func (p *player) put(c Call) error {
	data, err := p.nextTags(c.Actor, 2)
	if err != nil {
		return err
	}
	version, err := p.sdk.Put(p.ctx, p.path(), []byte(data), client.PutOptions{Replace: true, Force: true, Parents: true})
	if err != nil {
		return err
	}
	if p.firstPut == 0 {
		p.firstPut = version
	}
	p.replacement(c, data)
	return nil
}

// replacement records that one call has put other bytes in the file's place, of which these are new.
func (p *player) replacement(c Call, data string) {
	o := p.newOutput(p.newOpening(c), true)
	o.closed = p.now()
	p.note(o, replaced, 0, 0)
	for offset, tag := range []byte(data) {
		p.note(o, wrote, offset, tag)
	}
	p.confirm(o.opening)
}

// age keeps the tree changing, since only a version that has a successor can expire.
func (p *player) age() error {
	for i := range 3 * shortHistory / forTimers {
		if _, err := p.sdk.Mkdir(p.ctx, fmt.Sprintf("/tick-%d-%d", p.now(), i), client.MkdirOptions{}); err != nil {
			return err
		}
		p.pass(forTimers + time.Second)
	}
	return nil
}
