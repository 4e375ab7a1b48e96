//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// snapshot is all that a mount cannot learn again from the servers, for the process that takes it over.
// Each record has the fields of the type that it is named after, with numbers in place of pointers.
type snapshot struct {
	Device   fusedev.Paused
	Identity conn.Identity
	Seen     uint64
	Last     uint64
	Nodes    []nodeRecord
	Files    []fileRecord
	Handles  []handleRecord
	Owners   []ownerRecord
	Places   map[uint64]uint64
	Listings []listingRecord
	Refusals []refusalRecord
	Deletes  []byte // This is from sweep.Memory.Save.
}

type nodeRecord struct {
	Number, Lookups   uint64
	Forgotten         bool // It is only the first node of a file.
	ID                entryID
	Kind              uint32
	Dir               entryID
	Parent            uint64
	Name              string
	NamedIn           uint64
	Unchecked         bool
	Named             bool // Lookups find it by that name.
	Ref               *api.Ref
	At                write.Target
	File              int // This counts from 1 in Files.
	Gone              int // This is an index of goneReasons.
	Promise           *promiseRecord
	Openers           []openerRecord
	Body              *bodyRecord
	Touched, MetRival time.Time

	Mode, Rdev   uint32
	Size         uint64
	Mtime, Ctime int64
	Owner        fuse.Owner
	Target       string
	Xattrs       xattrs

	MayWrite, MayDelete, MayExist, OldAllowance bool
	MaxSize                                     uint64

	DisplacedHere, Outdated, Diverged, Paged, Shifted, Stale, Grown, Shrunk bool
}

var goneReasons = []error{nil, errRemoved, errUnlinked}

// refusalRecord is a lastFind whose open has spent Linux's one retry. The last three are of its rejoining, if it has one.
type refusalRecord struct {
	Thread     uint32
	Retried    bool // It was the create that gave ESTALE, and nothing was refused.
	Found      write.Target
	First, Dir uint64
	Name       string
}

type promiseRecord struct {
	Dir, Handle uint64
	Name        string
	In          fuse.CreateIn
	Begun       bool
}

// bodyRecord has the bytes of a small file, whose version nothing pins. Of a large one it has the version that is pinned.
type bodyRecord struct {
	At     write.Target
	Inline []byte
}

type openerRecord struct {
	User  fuse.Owner
	Needs uint32
}

type fileRecord struct {
	First   uint64
	State   fileState
	Bytes   write.State
	Unsaved *editsRecord
	Clones  []*api.Ref

	Renamed, ReadToo, Announced, Written, OfPart, ToBePart, LostStart, OutlivedLock, OutranClones, Displaced bool
}

// editsRecord has lists of one in place of pointers, since gob drops a pointer to zero.
type editsRecord struct {
	Size           []uint64
	Mtime          []int64
	Mode, UID, GID []uint32
	Unprivileged   bool
	Ctime          int64
	Wrote          int64
}

func listOf[T any](value *T) []T {
	if value == nil {
		return nil
	}
	return []T{*value}
}

func firstOf[T any](list []T) *T {
	if len(list) == 0 {
		return nil
	}
	return &list[0]
}

type handleRecord struct {
	Number, Node uint64
	File         int
	Flags        uint32
	Opener       fuse.Caller
	Heir         *api.Ref

	Direct, Locker, ClosedByOpener, Heirless, MayContinue bool

	Role        role
	FailedWrite *failedWrite
}

type ownerRecord struct {
	File             entryID
	ID, Claim        uint64
	Flock            bool
	OpenFile, Handle uint64
	Held, Here       []*api.LockRange
	Unheard          syscall.Errno // Unless it is 0, a release has failed with this.
}

type listingRecord struct {
	Node   uint64
	Handle uint64
	Dir    write.Target
	Dots   []fuse.DirEntry
	Visit  visit
	// If its stream has ended, Rest has all the entries from Offset on.
	Ended  bool
	Offset uint64
	Rest   []fuse.DirEntry
}

func sightOfTarget(t write.Target) sight { return sight{t.Entry, t.Path, t.Version} }

// freeze is for a mount whose device is paused. Unless it fails, no file changes until thaw is called.
func (f *handover) freeze(ctx context.Context, bytes *os.File) (_ *snapshot, thaw func(), err error) {
	if f.conn.Fenced() {
		return nil, nil, client.ErrLockLost
	}
	if err := errors.Join(f.files.awaitAllCloses(ctx), f.locks.holders.awaitReleases(ctx), f.conn.YieldAll(ctx)); err != nil {
		return nil, nil, err
	}
	files := f.files.allFiles()
	thaw, err = f.saveAndLock(ctx, files)
	defer func(thaw func()) {
		if err != nil {
			thaw()
		}
	}(thaw)
	if err != nil {
		return nil, nil, err
	}

	s, claims := new(snapshot), 0
	for _, file := range files {
		state, err := file.bytes.State(bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", f.pathOf(file.first), err)
		}
		if state.Claims {
			claims++
		}
		f.table.locked(func() { s.Files = append(s.Files, recordFile(file, state)) })
	}
	if err := f.table.record(s, files); err != nil {
		return nil, nil, err
	}
	for !f.recordLocks(s, claims) {
		if !retry.Sleep(ctx, verdictPause) {
			return nil, nil, errors.New("the servers have yet to confirm the change of a lock")
		}
	}
	s.Seen = f.conn.Seen()
	if s.Deletes, err = f.deletes.Save(); err != nil {
		return nil, nil, err
	}
	for number, value := range f.names.listings.Range {
		s.Listings = append(s.Listings, recordListing(number.(uint64), value.(*listing)))
	}
	return s, thaw, nil
}

// saveAndLock saves the files side by side, and keeps their mutexes. Call unlock, even after a failure.
func (f *handover) saveAndLock(ctx context.Context, files []*openFile) (unlock func(), err error) {
	locked, results := make(chan *openFile, len(files)), make(chan error)
	save := func(file *openFile) error {
		if err := file.mu.LockWithin(ctx); err != nil {
			return err
		}
		locked <- file
		return f.files.step(ctx, file, onPublish)
	}
	for _, file := range files {
		go func() { results <- save(file) }()
	}
	for range files {
		err = cmp.Or(err, <-results)
	}
	close(locked)
	return func() {
		for file := range locked {
			file.mu.Unlock()
		}
	}, err
}

func recordFile(file *openFile, bytes write.State) fileRecord {
	r := fileRecord{
		First: file.first.number, State: file.state, Bytes: bytes, Clones: file.clones, Renamed: file.renamed,
		ReadToo: file.readToo, Announced: file.announced, Written: file.written, OfPart: file.ofPart, Displaced: file.displaced,
		LostStart: file.lostStart, OutlivedLock: file.outlivedLock, OutranClones: file.outranClones, ToBePart: file.toBePart,
	}
	if e := file.unsaved; e != nil {
		r.Unsaved = &editsRecord{
			listOf(e.size), listOf(e.mtime), listOf(e.mode), listOf(e.uid), listOf(e.gid),
			e.unprivileged, e.ctime, e.wrote,
		}
	}
	return r
}

// record adds the nodes and handles to a snapshot. It fails if a program has yet to hear of a failure.
func (t *table) record(s *snapshot, files []*openFile) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.Last = t.last
	nodes, numbers := maps.Clone(t.nodes), map[*openFile]int{}
	for i, file := range files {
		nodes[file.first.number] = file.first
		numbers[file] = i + 1
	}
	for _, h := range t.handles {
		if file := h.node.file; len(h.unheard) > 0 || (file != nil && numbers[file] == 0) {
			return fmt.Errorf("%s: %w", h.node.ref.GetPath(), write.ErrUnsettled)
		}
		s.Handles = append(s.Handles, handleRecord{
			h.number, h.node.number, numbers[h.file], h.flags, h.opener, h.heir,
			h.direct, h.locker, h.closedByOpener, h.heirless, h.mayContinue, h.role, h.failedWrite.Load(),
		})
	}
	for _, n := range nodes {
		r := recordNode(n)
		r.Named, r.File = t.names[n.name] == n, numbers[n.file]
		r.Forgotten = t.nodes[n.number] != n
		s.Nodes = append(s.Nodes, r)
	}
	for thread, find := range t.finds {
		if find.mayWalkAgain() {
			continue
		}
		r := refusalRecord{Thread: thread, Retried: !find.refused, Found: targetOf(find.sight)}
		if to := find.rejoining; to != nil {
			r.First, r.Dir, r.Name = to.first.number, to.dir.number, to.name
		}
		s.Refusals = append(s.Refusals, r)
	}
	return nil
}

func recordNode(n *node) nodeRecord {
	a, may := n.attrs, n.allowance
	r := nodeRecord{
		Number: n.number, Lookups: n.lookups, ID: n.id, Kind: n.kind,
		Dir: n.name.dir, Parent: n.name.node, Name: n.name.name, NamedIn: n.parent, Unchecked: n.hasUncheckedPages(),
		Ref: n.ref, At: targetOf(n.at), Gone: slices.Index(goneReasons, n.gone), Touched: n.touched, MetRival: n.metRival,
		Mode: a.mode, Rdev: a.rdev, Size: a.size, Mtime: a.mtime, Ctime: a.ctime,
		Owner: a.owner, Target: a.target, Xattrs: a.xattrs,
		MayWrite: may.write, MayDelete: may.delete, MayExist: may.exist, OldAllowance: may.old, MaxSize: may.maxSize,
		DisplacedHere: n.displacedHere, Outdated: n.outdated, Diverged: n.diverged, Paged: n.paged,
		Shifted: n.shifted, Stale: n.stale, Grown: n.grown, Shrunk: n.shrunk,
	}
	if n.publishing.TryLock() {
		n.publishing.Unlock()
	} else {
		r.Stale, r.Grown = true, true // The kernel may not be told all.
	}
	if b := n.body; b != nil {
		r.Body = &bodyRecord{At: targetOf(b.at)}
		if file := b.file.Load(); file != nil {
			r.Body = &bodyRecord{targetOf(sightOfFile(file)), file.Inline()}
		}
	}
	if p := n.promise; p != nil {
		r.Promise = &promiseRecord{p.dir.number, p.handle, p.name, p.in, p.begun}
	}
	for _, o := range n.openers {
		r.Openers = append(r.Openers, openerRecord{o.user, o.needs})
	}
	return r
}

// recordLocks reports false if the servers may have other claims than those of the owners, and of so many writers.
func (f *handover) recordLocks(s *snapshot, claims int) (settled bool) {
	numberOf := func(h *handle) uint64 { return cmp.Or(h, new(handle)).number }
	var locks []*conn.Lock
	s.Owners = nil
	f.locks.holders.mu.Lock()
	s.Places = maps.Clone(f.locks.holders.places)
	for _, file := range f.locks.holders.files {
		for _, o := range file.owners {
			locks = append(locks, o.lock)
			s.Owners = append(s.Owners, ownerRecord{
				File: file.id, ID: o.id, Claim: o.lock.Claim(), Flock: o.flock,
				OpenFile: numberOf(o.openFile), Handle: numberOf(o.handle), Here: o.here,
			})
			if o.release != nil {
				s.Owners[len(s.Owners)-1].Unheard = errnoOf(o.release.err)
			}
		}
	}
	f.locks.holders.mu.Unlock()
	for i, lock := range locks {
		if !lock.Settled() {
			return false
		}
		s.Owners[i].Held = lock.Held()
		claims += min(len(lock.Held()), 1)
	}
	s.Identity, settled = f.conn.Identity(claims)
	return settled
}

// restore fills the tables of a mount that does not serve yet. Only start lets it act as the old process did.
func (f *handover) restore(s *snapshot, bytes *os.File) (start func(), err error) {
	if _, err := bytes.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	t, nodes := f.table, map[uint64]*node{}
	t.last = s.Last
	maps.Copy(f.locks.holders.places, s.Places)
	for _, r := range s.Nodes {
		nodes[r.Number] = t.restoreNode(r)
		nodes[r.Number].fetched = fetches{end: api.MaxFile}
	}
	files := []*openFile{nil}
	var starts []func()
	for _, r := range s.Files {
		file := restoreFile(r, nodes[r.First])
		file.bytes, start, err = f.files.writes.FromState(f.ctx, r.Bytes, bytes, f.files.writeOptions(file))
		if err != nil {
			return nil, err
		}
		files, starts = append(files, file), append(starts, start)
	}
	for _, r := range s.Nodes {
		n := nodes[r.Number]
		if n.file = files[r.File]; n.file != nil {
			n.file.nodes[n] = true
		}
		if b := r.Body; b != nil {
			n.body = f.files.newBody(sightOfTarget(b.At))
			if uint64(len(b.Inline)) == b.At.Entry.GetSize() {
				f.calls.fillBody(n.body, b.Inline)
			}
		}
		if p := r.Promise; p != nil {
			n.promise = &promise{nodes[p.Dir], p.Name, p.In, n, p.Handle, p.Begun, make(chan struct{})}
		}
	}
	for _, r := range s.Handles {
		h := &handle{
			number: r.Number, node: nodes[r.Node], file: files[r.File], flags: r.Flags, opener: r.Opener,
			heir: r.Heir, direct: r.Direct, locker: r.Locker, closedByOpener: r.ClosedByOpener, heirless: r.Heirless,
			mayContinue: r.MayContinue, role: r.Role,
		}
		h.failedWrite.Store(r.FailedWrite)
		f.calls.keepHandle(h)
	}
	for _, r := range s.Refusals {
		find := lastFind{sight: sightOfTarget(r.Found), refused: !r.Retried, retried: r.Retried}
		if first, dir := nodes[r.First], nodes[r.Dir]; first != nil && dir != nil {
			find.rejoining = &rejoining{first, dir, r.Name}
		}
		t.setFind(r.Thread, find)
	}
	for _, r := range s.Listings {
		l := f.restoreListing(r)
		l.node = nodes[r.Node]
		t.openDirs[l.node.id] = append(t.openDirs[l.node.id], l.node)
		f.names.listings.Store(r.Handle, l)
	}
	_ = f.deletes.Load(s.Deletes) // Without it, removals are guarded as those whose listings are not known.
	return func() {
		if f.at == nil { // A pinned mount has no claims, and its client has written already.
			f.conn.Assume(s.Identity)
		}
		f.conn.Saw(s.Seen)
		f.host.startLeases()
		for _, start := range starts {
			start()
		}
		f.resume(s, files[1:])
	}, nil
}

// resume takes up the locks, and the work that was going on in the background.
func (f *handover) resume(s *snapshot, files []*openFile) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range s.Owners {
		file, id := f.locks.holders.fileOf(r.File), ownerID{r.ID, r.Flock, t.handles[r.OpenFile]}
		lock := f.conn.AssumeLock(r.Flock, r.Claim, r.Held)
		file.owners[id] = &owner{ownerID: id, file: file, lock: lock, handle: t.handles[r.Handle], here: r.Here}
		if r.Unheard != 0 {
			failed := &release{done: make(chan struct{}), err: r.Unheard}
			close(failed.done)
			file.owners[id].release = failed
		}
	}
	for _, file := range files {
		f.files.register(file.first, file)
	}
	for _, n := range t.nodes {
		if n.stale {
			go f.publish(n)
		}
	}
}

func (t *table) restoreNode(r nodeRecord) *node {
	n := &node{number: r.Number, id: r.ID, kind: r.Kind, lookups: r.Lookups, name: kernelName{r.Dir, r.Parent, r.Name}, parent: r.NamedIn}
	n.unchecked, n.metRival = r.Unchecked, r.MetRival
	n.nodeState = nodeState{
		ref: r.Ref, at: sightOfTarget(r.At), gone: goneReasons[r.Gone], touched: r.Touched,
		attrs:         attrs{r.Mode, r.Size, r.Mtime, r.Ctime, r.Owner, r.Rdev, r.Target, r.Xattrs},
		allowance:     allowance{r.MayWrite, r.MayDelete, r.MayExist, r.MaxSize, r.OldAllowance},
		displacedHere: r.DisplacedHere, outdated: r.Outdated, diverged: r.Diverged, paged: r.Paged,
		shifted: r.Shifted, stale: r.Stale, grown: r.Grown, shrunk: r.Shrunk,
	}
	for _, o := range r.Openers {
		n.openers = append(n.openers, opener{o.User, o.Needs})
	}
	if !r.Forgotten {
		t.nodes[n.number] = n
		t.enqueue(n)
	}
	if r.Named {
		t.names[n.name] = n
	}
	return n
}

func restoreFile(r fileRecord, first *node) *openFile {
	file := newOpenFile(0)
	file.first, file.state, file.clones, file.renamed = first, r.State, r.Clones, r.Renamed
	file.readToo, file.announced, file.written, file.ofPart = r.ReadToo, r.Announced, r.Written, r.OfPart
	file.displaced, file.toBePart = r.Displaced, r.ToBePart
	file.lostStart, file.outlivedLock, file.outranClones = r.LostStart, r.OutlivedLock, r.OutranClones
	if e := r.Unsaved; e != nil {
		file.unsaved = &edits{
			e.Wrote, firstOf(e.Size), firstOf(e.Mtime), firstOf(e.Mode), firstOf(e.UID), firstOf(e.GID),
			e.Unprivileged, e.Ctime,
		}
	}
	return file
}

func recordListing(handle uint64, l *listing) listingRecord {
	r := listingRecord{Node: l.node.number, Handle: handle, Dir: targetOf(l.dir), Dots: l.dots, Visit: l.visit}
	if !l.ended || l.err != nil {
		return r
	}
	r.Ended, r.Offset = true, l.offset
	for _, e := range l.window {
		r.Rest = append(r.Rest, e.DirEntry)
	}
	return r
}

func (f *handover) restoreListing(r listingRecord) *listing {
	l := &listing{dir: sightOfTarget(r.Dir), dots: r.Dots, visit: r.Visit, offset: r.Offset, ended: r.Ended}
	l.next, l.stop, l.cancel = func() (listed, error, bool) { return listed{}, nil, false }, func() {}, func() {}
	for _, e := range r.Rest {
		l.window = append(l.window, listed{DirEntry: e})
	}
	if !r.Ended && l.dir.Entry != nil {
		l.err = context.Canceled // So the next request starts the stream again, in the same version.
		l.unpin = f.conn.PinLater(l.dir.version)
	}
	return l
}
