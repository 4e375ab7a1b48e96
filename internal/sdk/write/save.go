package write

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// maxSaveEdits fit in one write, even if each names a chunk. Only a detached handle comes to have more.
const maxSaveEdits = 24_000

// writer is a handle as its file's entry knows it.
type writer struct {
	name uint64
	// last is the number of the last save that is known to have been applied. Saves have even numbers, which
	// leaves room for Abandon below one that is kept.
	last   uint64
	edited uint64           // This is the last that had edits.
	since  uint64           // The next save was not sent before this version: see api.Save.
	stage  api.Save_Stage   // It is FINISHED while the entry does not have the name.
	lease  *conn.ClaimLease // It makes the writer live. It is nil unless a save has been sent under it.
	// A save that was ever in doubt may still be on its way. So the entry must then never forget the number.
	doubted bool
	// editedIn is the version of the last save that had edits and reached the tree.
	editedIn uint64
	// untracked says that an older release opened the file, which kept no account of an output.
	untracked bool
}

func newWriter() writer { return writer{name: rand.Uint64() | 1, stage: api.Save_FINISHED} }

func (w *writer) next() uint64 { return w.last + 2 }

// Writer returns the name under which the handle last saved.
func (h *Handle) Writer() uint64 { return h.writer.name }

// LastEdit returns the number of the last save that had edits, as api.Finish takes it.
func (h *Handle) LastEdit() uint64 { return h.writer.edited }

// Named reports whether the entry has the handle as a live writer, as far as is known.
func (h *Handle) Named() bool {
	w := &h.writer
	return w.stage == api.Save_WRITING && w.lease != nil && !h.files.Conn.Ended(w.lease)
}

// StaysNamed is Named for the next few seconds. It may have to ask a server.
func (h *Handle) StaysNamed(ctx context.Context) (bool, error) {
	if !h.Named() {
		return false, nil
	}
	return h.files.Conn.Lasts(ctx, h.writer.lease)
}

// Saves reports whether the entry has the writer's name in any stage, or may come to. It then needs a finish.
func (h *Handle) Saves() bool { return h.writer.stage != api.Save_FINISHED || h.doubt != nil }

// SaveOptions adjust a save.
type SaveOptions struct {
	Metadata *api.Metadata
	// MtimeOfWrite says that no program has set the mtime in Metadata: see api.Save.
	MtimeOfWrite bool
	Stage        api.Save_Stage // This is what the writer is afterwards. The handle can go on after any.
	Rewrite      bool           // The changes, which follow a truncation to 0, take the place of the file: see api.Save.
	Partial      bool           // Bytes of an unfinished file are being copied in: see api.Save.
	Careful      bool           // It is refused as a CONFLICT if it has more than appends, and others have changed the file.
	Manual       bool           // Keep makes a record that ResaveAll leaves alone.
	// MeantFor is where the caller of Keep last tried to save the changes, if that has failed.
	MeantFor *Destination
	// Queued, if it is set, is called once all later writes of the client are sure to follow the save, or it has
	// failed.
	Queued func()
}

// Destination is where SaveTo puts a handle's changes. From then on the handle is of that file.
type Destination struct {
	Before []*api.Op // These come first, in the same transaction.
	Path   string
	Create bool // An empty file is made if there is none.
	// Whole puts the file there as the handle shows it. Otherwise the changes are made to the file that is there.
	Whole     bool
	Exclusive bool // There must be no file yet.
	Force     bool // Whole replaces even a file that another client is writing.
	// Whole starts from a copy of the base, in which all writers are dead. This, if it is set, finishes some more.
	Finish *api.Finish
	// Resumed is a file whose dead writers were finished. If it has the bytes of the base, so are those of the copy.
	Resumed *api.Ref
	// Asked is what the caller wants of Before, which may itself differ from one try to the next.
	Asked []*api.Op
}

// repeats reports whether d asks for the transaction of an earlier Destination. Either may be nil.
func (d *Destination) repeats(earlier *Destination) bool {
	if d == nil || earlier == nil || d.Path != earlier.Path || (d.Whole && !earlier.Whole) {
		return false
	}
	same := func(a, b *api.Op) bool { return proto.Equal(a, b) }
	return len(d.Asked) > 0 && slices.EqualFunc(d.Asked, earlier.Asked, same)
}

// Saved is what a save did.
type Saved struct {
	Target  // It has no entry if the file is Gone.
	Size    int64
	Trashed bool // The former file went to the trash.
	Merged  bool // The file may also have changes by others, which the handle did not show before.
	MovedOn bool // It had only appends, which have gone to content that has replaced the handle's.
	// Displaced means that the file had been removed or replaced, so what the handle shows went to the trash.
	Displaced bool
	Gone      bool   // It had been removed.
	Replaced  bool   // It is Gone, but had been replaced before.
	ShutOut   bool   // It counts as Gone, since what has replaced it would not let its openers in.
	TrashID   string // This is the item that a displaced save made, if it made any.
	// Incomplete means that bytes which the save goes on from are lost, so what it has made stays unfinished.
	Incomplete bool
	more       bool // What was kept needs another save.
}

// request is all that a save has beside the handle's changes.
type request struct {
	SaveOptions
	to      *Destination // It is nil for the handle's own file.
	dir     *api.Ref     // The path of to starts from this.
	copying *copying     // CopyRange adds this.
	ticket  *conn.Ticket // A save that may make its file has one, since a repeat by path may not find that again.
	repeats *conn.Ticket // The repeats of any other save in doubt share this: see identity.
	earlier *request     // This one stays in doubt unless the save succeeds.
	name    uint64       // The writer has this name in the file that the save is made to.
	first   bool         // It is to make the handle's own file.
	dead    bool         // The writer gets no lease.
	careful bool         // The save is refused if others have changed the file.
	equal   byteset.Set  // This, parts and common are as in api.Output.
	common  bool
	parts   bool
	// returned is where a refusal has said that the file is, now that it is back in the tree.
	returned *api.Ref
	// relocked is set once Options.Relock has been called for the save.
	relocked *relocked
	// restOf is set if the save only adds metadata to one that was applied, and whose caller has yet to hear so.
	restOf *Destination
	// A save in doubt had not been applied by this version.
	absentAt uint64
}

// ownSave returns the request of a save that the handle makes by itself.
func (h *Handle) ownSave() request {
	if h.options.Settle {
		return request{}
	}
	return request{SaveOptions: SaveOptions{Stage: api.Save_RESTING}}
}

// CreateOptions adjust Create.
type CreateOptions struct {
	Exclusive bool
	Emptying  bool // The caller would have emptied a file that was there.
	Metadata  *api.Metadata
}

// Create makes or opens a file, and puts a live writer's name in its entry, in one commit.
func (f *Files) Create(
	ctx context.Context, dir *api.Ref, name string, create CreateOptions, o Options,
) (*Handle, Saved, error) {
	h := f.Open(Target{}, o)
	to := &Destination{Path: "/" + name, Create: true, Exclusive: create.Exclusive}
	saved, err := h.send(ctx, request{SaveOptions: SaveOptions{Metadata: create.Metadata}, to: to, dir: dir})
	if err == nil {
		h.trashOpened = o.Settle && saved.Size > 0
		if h.output != nil {
			h.output.Emptied = create.Emptying
		}
		return h, saved, nil
	}
	if h.doubt != nil {
		finish := &api.Save{Writer: h.writer.name, Number: h.writer.next() + 1, Stage: api.Save_FINISHED}
		go f.Insist(&api.Op{Base: dir, Op: &api.Op_Patch{Patch: &api.Patch{Path: to.Path, Save: finish}}})
	}
	h.Close()
	return nil, Saved{}, err
}

// Insist sends an operation that can be repeated, and that nobody waits for, until it is answered or the client closes.
func (f *Files) Insist(op *api.Op) {
	ctx := f.Conn.Context()
	for {
		_, err := f.Conn.Apply(ctx, op)
		if !api.CodeOf(err).Transient() || !retry.Sleep(ctx, time.Second) {
			return
		}
	}
}

// Save commits the changes, if there are any, and the writer's stage. After a failure the handle still has them.
func (h *Handle) Save(ctx context.Context, o SaveOptions) (Saved, error) {
	return h.SaveTo(ctx, nil, o)
}

// SaveTo is Save with a Destination, unless that is nil.
func (h *Handle) SaveTo(ctx context.Context, to *Destination, o SaveOptions) (Saved, error) {
	if o.Queued != nil {
		o.Queued = sync.OnceFunc(o.Queued)
		defer o.Queued()
	}
	if h.uploader.ctx.Err() != nil {
		return Saved{}, h.unlessInDoubt(h.errEnded())
	}
	r := request{SaveOptions: o, to: to}
	if earlier := h.doubt; earlier != nil {
		saved, err := h.sendDoubt(ctx, o.Careful)
		// The whole file can be put anywhere, whatever became of its changes.
		hopeless := !api.CodeOf(err).Transient() || earlier.ticket.Forgotten()
		repeats := to.repeats(cmp.Or(earlier.to, earlier.restOf))
		switch {
		case err == nil && earlier.sameAs(r) && !h.holds():
			return saved, nil
		case err == nil && repeats:
			return h.saveRest(ctx, r)
		case repeats && h.doubt != nil:
			return Saved{}, h.unlessInDoubt(err)
		case err == nil && to != nil && !to.Whole && to.Path != saved.Path:
			const text = "an earlier save has put the changes in %s"
			return Saved{}, api.Errorf(api.Code_CONFLICT, to.Path, text, saved.Path)
		case err == nil:
		case hopeless && to != nil && to.Whole:
			r.earlier = earlier
		default:
			return Saved{}, h.unlessInDoubt(err)
		}
	}
	if err := h.writeHeld(ctx); err != nil {
		return Saved{}, err
	}
	r.careful = o.Careful && !h.OnlyAppended()
	h.rewrite = h.rewrite || o.Rewrite
	return h.send(ctx, r)
}

// identity returns the ticket of a save's write, or nil. A repeat that was a new write would end the one before, on which
// a server may still be working. So a save that takes longer than the client's timeout would never be made.
// A repeat that may differ from the last cannot take its outcome.
func (h *Handle) identity(r request) *conn.Ticket {
	if r.ticket != nil || r.careful || h.rivals {
		return r.ticket
	}
	return r.repeats
}

// sendDoubt sends the save in doubt again.
func (h *Handle) sendDoubt(ctx context.Context, careful bool) (Saved, error) {
	if h.options.Settle && (h.doubt.repeats == nil || h.doubt.repeats.Forgotten()) {
		h.doubt.repeats = new(conn.Ticket)
	}
	r := *h.doubt
	r.careful = careful && !h.OnlyAppended()
	saved, err := h.sendAgain(ctx, r)
	if r.careful && h.doubt != nil && errors.Is(err, api.Code_CONFLICT) {
		h.doubt.absentAt = saved.Version
	}
	return saved, err
}

// sameAs reports whether a save leaves nothing for another to do.
func (r *request) sameAs(other request) bool {
	to := other.to
	sameFile := to == nil || to.repeats(cmp.Or(r.to, r.restOf)) ||
		(r.to != nil && r.to.Path == to.Path && len(to.Before) == 0 && (r.to.Whole || !to.Whole))
	return sameFile && r.Stage == other.Stage && r.Partial == other.Partial && proto.Equal(r.Metadata, other.Metadata)
}

// send makes the next save.
func (h *Handle) send(ctx context.Context, r request) (Saved, error) {
	if !h.options.Settle { // A mount itself decides which saves a release waits for.
		var end func()
		ctx, end = h.files.Conn.BeginWrite(ctx)
		defer end()
	}
	if r.to == nil && h.base.Version == 0 {
		r.to = &Destination{Path: h.base.Path, Create: true}
		r.first = true
	}
	if r.to != nil && r.dir == nil && r.ticket == nil {
		r.ticket = new(conn.Ticket)
	}
	h.renew()
	switch {
	case r.name != 0:
	case r.to != nil && r.to.Whole && !r.to.Exclusive:
		r.name = newWriter().name // The file that is replaced may remember the number, and pass it on.
	default:
		r.name = h.writer.name
	}
	if r.Stage == api.Save_WRITING && !r.dead {
		h.reopen()
		if err := h.joinLease(ctx); err != nil {
			return Saved{}, err
		}
	}
	firstTry := h.doubt == nil && !r.dead
	if firstTry {
		h.writer.since = max(h.files.Conn.Seen(), h.base.Version)
	}
	patch, outcome, err := h.commitAmongRivals(ctx, r)
	if r.first && r.ticket.Forgotten() {
		h.doubt = new(r)
		h.writer.doubted = true
		outcome, err = h.findFirst(ctx, h.firstTry())
		if outcome == nil && err == nil { // A file that is at the path by now is another's.
			r.earlier, r.ticket = h.doubt, new(conn.Ticket)
			r.to = &Destination{Path: r.to.Path, Create: true, Exclusive: true}
			patch, outcome, err = h.commitAmongRivals(ctx, r)
		}
	}
	if errors.Is(err, api.Code_EXPIRED) {
		if firstTry {
			h.writer.since = max(h.writer.since, outcome.GetVersion())
		}
		replaced := h.uploader.replaceEndedLeases(ctx)
		if replaced || firstTry {
			patch, outcome, err = h.commitAmongRivals(ctx, r)
		}
	}
	switch {
	case err == nil:
		h.doubt = nil
		saved := h.saved(r, patch, outcome)
		_ = h.readDropped(ctx) // If it fails, Lacks tries again.
		return saved, nil
	case errors.Is(err, api.Code_UNKNOWN):
		r.Queued = nil
		r.careful = false
		h.doubt = &r
		h.writer.doubted = h.writer.doubted || patch.Save.Stage != api.Save_FINISHED
	case outcome != nil && r.ticket != nil:
		h.doubt = r.earlier // This refusal is that of the earlier tries too.
	case h.doubt != nil && r.to == nil && r.restOf == nil && outcome.GetError().GetOp() == "guard":
		if saved, applied := h.settleMoved(ctx, r, patch); applied {
			return saved, nil
		}
	}
	return Saved{Target: Target{Version: outcome.GetVersion()}}, err
}

// renew gives a handle that has finished a new name, which no late copy of its finish can take off the file.
func (h *Handle) renew() {
	if !h.Saves() && h.writer.last > 0 && h.kept == nil {
		h.leaveLease()
		h.writer = newWriter()
	}
}

func (h *Handle) joinLease(ctx context.Context) (err error) {
	if h.writer.lease != nil && !h.files.Conn.Ended(h.writer.lease) {
		return nil
	}
	h.leaveLease()
	h.writer.lease, err = h.files.Conn.JoinLease(ctx)
	return err
}

func (h *Handle) leaveLease() {
	if h.writer.lease != nil {
		h.files.Conn.LeaveLease(h.writer.lease)
		h.writer.lease = nil
	}
}

// commit uploads what does not travel in the commit, and makes one attempt at a save.
func (h *Handle) commit(ctx context.Context, r request) (*api.Patch, *api.Outcome, error) {
	w := &h.writer
	save := &api.Save{Writer: r.name, Number: w.next(), Stage: r.Stage, Rewrite: h.rewrite, Since: w.since}
	patch := &api.Patch{
		Metadata: r.Metadata, Base: h.seen, BaseContent: h.seenContent, Trash: h.trashOpened, Save: save,
	}
	save.MtimeOfWrite = r.MtimeOfWrite
	lacks, err := h.Lacks(ctx)
	if err != nil {
		return patch, nil, err
	}
	save.Partial = r.Partial || (h.partial && !h.OnlyAppended()) || (lacks && r.Stage == api.Save_FINISHED)
	edits, err := h.edits(ctx)
	if err != nil {
		return patch, nil, err
	}
	patch.Edits, save.Sent = edits.edits, h.describeSent(edits, r)
	if r.copying != nil {
		patch.Edits = append(patch.Edits, r.copying.edits...)
	}
	// The entry must remember the number for as long as a save with edits may come again.
	mayComeAgain := len(patch.Edits) > 0 || w.doubted
	switch {
	case r.Stage == api.Save_FINISHED && mayComeAgain:
		save.Stage = api.Save_RESTING
	case r.Stage == api.Save_WRITING && !r.dead:
		save.Lease = w.lease.ID()
	}
	if len(patch.Edits) > maxSaveEdits {
		outcome, err := h.buildItem(ctx, patch)
		if err == nil && r.to != nil {
			outcome, err = h.restoreItem(ctx, outcome.Patched, r.to.Path)
		}
		return patch, outcome, err
	}
	ops, err := h.address(ctx, r, patch)
	if err != nil {
		return patch, nil, err
	}
	onlyFinishes := save.Settle && r.Stage == api.Save_FINISHED && !h.dirty && len(patch.Edits) == len(edits.old) &&
		(r.Metadata == nil || h.sent != nil)
	write := conn.Request{Ops: ops, Describe: true, Ticket: h.identity(r), Queued: r.Queued, Unfenced: onlyFinishes}
	outcome, err := h.files.Conn.Do(ctx, write)
	if outcome.GetPatched().GetResult() != api.Save_OVERTAKEN || r.Stage != api.Save_FINISHED {
		return patch, outcome, err
	}
	// The file that was replaced is in the trash, but unfinished.
	item, err := h.buildItem(ctx, patch)
	outcome.Patched.TrashId = item.GetPatched().GetTrashId()
	return patch, outcome, err
}

// address says in a patch which file it is for, and returns the transaction that it ends.
func (h *Handle) address(ctx context.Context, r request, patch *api.Patch) ([]*api.Op, error) {
	op := &api.Op{Op: &api.Op_Patch{Patch: patch}}
	save := patch.Save
	if r.to == nil && !h.rewrite {
		save.Born = h.base.Entry.GetBorn()
	}
	h.describeBase(r, save)
	switch {
	case r.to == nil && h.options.Settle:
		op.Base, patch.Path = h.ref(), "/"
		save.Settle = true
		save.Opened = h.opened(r.Metadata)
		save.Careful = r.careful
		leftUnfinished := h.writer.edited > 0 || h.writer.stage == api.Save_WRITING
		if len(patch.Edits) > 0 || (leftUnfinished && !h.partial) {
			save.Start = h.start()
		}
		if o := h.output; o != nil && o.Born != 0 && !h.OnlyAppended() && !h.empties() {
			save.Born, save.Start = o.Born, o.At.fileAt()
		}
		if r.parts && save.Output.GetAt() != nil { // The base may have a rival's changes of bytes that both wrote.
			save.Start = save.Output.At
		}
		return []*api.Op{op}, nil
	case r.to == nil:
		patch.Path = h.base.Path
		opened := cmp.Or(h.left, new(h.base.place()))
		return []*api.Op{ifSame(string(opened.Path), opened.Version), op}, nil
	}
	op.Base, patch.Path = r.dir, r.to.Path
	if patch.Path != h.base.Path {
		patch.Base = 0 // That version says nothing of another file. A fingerprint holds for any.
	}
	if !r.to.Whole {
		patch.Create = r.to.Create
		save.Exclusive = r.to.Create && r.to.Exclusive
		return append(slices.Clip(r.to.Before), op), nil
	}
	ops, err := h.placeBase(ctx, r.to)
	patch.Trash = false
	patch.Edits = slices.Insert(patch.Edits, 0, resize(h.baseEnd()))
	return slices.Concat(r.to.Before, ops, []*api.Op{op}), err
}

// describeBase says in a save what its edits go on from.
func (h *Handle) describeBase(r request, save *api.Save) {
	save.Output = h.describeOutput(r)
	save.InPlace = save.Output == nil && !h.writer.untracked
	if h.staysInFile(r) {
		save.EditedIn, save.BaseSize = h.writer.editedIn, uint64(h.baseEnd())
	}
}

func ifSame(path string, seen uint64) *api.Op {
	return &api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: path, Seen: seen}}}
}

func resize(size int64) *api.Edit { return &api.Edit{Content: &api.Edit_Size{Size: uint64(size)}} }

// start returns where the base is. If the token may not know that, it may not read "/" either, and is denied alike.
func (h *Handle) start() *api.FileAt {
	return &api.FileAt{Path: cmp.Or(h.base.Path, "/"), Version: h.base.Version}
}

// buildItem puts the file in the trash, as the handle shows it. If its edits take several writes, each but the last
// makes a draft there, which the next goes on with. The outcome is like that of a displaced save.
func (h *Handle) buildItem(ctx context.Context, whole *api.Patch) (*api.Outcome, error) {
	isPart := h.partial || whole.Save.Partial || h.base.Entry.GetDeadWriters() > 0
	unfinished := isPart || whole.Save.Stage == api.Save_WRITING
	step := &api.Patch{Path: h.ref().Path, Metadata: whole.Metadata, ToTrash: true, Unfinished: unfinished}
	if h.baseEnd() > 0 {
		step.Start = &api.Patch_FromFile{FromFile: h.start()}
		step.OwnWriter = h.writer.name
	}
	for edits := whole.Edits; ; edits = edits[maxSaveEdits:] {
		step.Edits = edits[:min(len(edits), maxSaveEdits)]
		step.Draft = len(edits) > maxSaveEdits
		outcome, err := h.files.Conn.Apply(ctx, &api.Op{Op: &api.Op_Patch{Patch: step}})
		switch {
		case err != nil:
			return outcome, err
		case outcome.Patched == nil:
			return nil, conn.Malformed()
		case !step.Draft:
			outcome.Patched.Result = api.Save_DISPLACED
			outcome.Patched.FromPart = false // Of a save, that would say that bytes are lost.
			return outcome, nil
		}
		step.Start = &api.Patch_FromDraft{FromDraft: outcome.Patched.TrashId}
		step.Unfinished = step.Unfinished || outcome.Patched.FromPart
	}
}

// restoreItem moves what buildItem has made to a path where there is no file. The outcome is like that of a save.
func (h *Handle) restoreItem(ctx context.Context, item *api.Patched, path string) (*api.Outcome, error) {
	restore := &api.RestoreTrash{Id: item.TrashId, To: path}
	outcome, err := h.files.Conn.Describe(ctx, &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: restore}})
	if err == nil {
		outcome.Patched = &api.Patched{Size: item.Size, Base: outcome.Version}
	}
	return outcome, err
}

// edits returns the unsaved changes, once the store has every chunk that they name.
func (h *Handle) edits(ctx context.Context) (editList, error) {
	if h.dirtyBytes() > api.MaxInline {
		h.uploadDirty(ctx, true)
	}
	if err := h.uploader.flush(ctx); err != nil {
		return editList{}, err
	}
	return h.listEdits()
}

// fillIn gives an edit the content of a span.
func (o *overlay) fillIn(edit *api.Edit, s span) error {
	if u := s.upload; u != nil {
		stored := &api.ChunkRange{
			WriteLease: u.lease.ID, Chunk: u.chunk, Offset: uint64(s.at), Length: uint64(s.length()),
		}
		edit.Content = &api.Edit_Chunk{Chunk: stored}
		return nil
	}
	data := make([]byte, s.length())
	edit.Content = &api.Edit_Data{Data: data}
	return o.bytesOf(s).read(data, 0)
}

// saved takes in the outcome of a save that has succeeded.
func (h *Handle) saved(r request, patch *api.Patch, outcome *api.Outcome) Saved {
	patched := outcome.GetPatched()
	result := patched.GetResult()
	s := Saved{
		Target:  Target{Path: outcome.Path, Version: outcome.Version, Entry: outcome.Entry},
		Size:    int64(patched.GetSize()),
		Trashed: patched.GetTrashed(), TrashID: patched.GetTrashId(),
		Incomplete: patched.GetFromPart(),
	}
	h.dirty = false
	h.overtaken = result == api.Save_OVERTAKEN
	switch result {
	case api.Save_APPLIED, api.Save_REPEATED, api.Save_WON:
		s.Merged = patched.GetUnseen() && (r.to == nil || !r.to.Whole)
		s.MovedOn = h.isLog() && h.OnlyAppended() && h.isSuccessor(s.Entry)
		h.trashOpened = h.trashOpened && !s.Trashed && !h.rewrite
		h.seen, h.seenContent = patched.GetBase(), patched.GetBaseContent()
		h.detached, h.uploader.idle = false, false
		h.setOutput(h.outputAfter(r, patch, patched, s))
		if len(patch.Edits) > 0 {
			h.writer.editedIn = s.Version
		}
		if patch.Empties() && !patch.WritesBytes() {
			h.rivals = false // Its record now says whether it has any.
		}
		if !h.OnlyAppended() {
			h.editedBorn = s.Entry.GetBorn()
		}
		h.discard()
		h.left = nil
		if s.Path == "" {
			h.found = h.ref()
		}
		h.setBase(s.Target, s.Size)
	case api.Save_OVERTAKEN:
		s.Displaced = true
	case api.Save_DISPLACED:
		s.Displaced = true
		s.Gone = !bytes.Equal(s.Entry.GetId(), h.base.Entry.GetId()) // Another may have its path.
		s.ShutOut = !s.Gone && !patch.Save.Opened.Follows(s.Entry)
		s.Gone = s.Gone || s.ShutOut
		if s.Gone {
			s.Path, s.Entry = h.ref().Path, nil
		}
		h.detached = h.detached || len(patch.Edits) > 0
		s.Replaced = patched.GetReplaced()
		if hasNews(patch) || (patched.GetParted() && len(patch.Edits) > 0) {
			h.noteSent(patch, patched)
		}
	}
	w := &h.writer
	w.name, w.stage = r.name, patch.Save.Stage
	if !h.overtaken {
		w.last = patch.Save.Number
	}
	if len(patch.Edits) > 0 {
		w.edited = patch.Save.Number
	}
	// A kept save that was repeated may have been made before the file was closed, or given its last metadata.
	s.more = result == api.Save_REPEATED && r.dead && r.Stage != api.Save_WRITING
	if !s.more && !h.holds() {
		h.dropKept()
	}
	if r.Stage == api.Save_FINISHED {
		h.leaveLease()
		if forget := h.forgetting(); forget != nil && !s.Displaced {
			go h.files.Insist(forget)
		}
	}
	if h.options.Saved != nil {
		h.options.Saved(s)
	}
	return s
}

// forgetting returns the operation that takes a resting writer's name off its file, or nil if there is none to send.
func (h *Handle) forgetting() *api.Op {
	w := &h.writer
	if w.stage != api.Save_RESTING || w.doubted || h.kept != nil || h.base.Entry.GetId() == nil {
		return nil
	}
	w.stage = api.Save_FINISHED
	return h.bare(&api.Save{Writer: w.name, Number: w.next(), Stage: api.Save_FINISHED})
}

// bare returns a save of the handle's own file that has no edits.
func (h *Handle) bare(save *api.Save) *api.Op {
	return &api.Op{Base: h.ref(), Op: &api.Op_Patch{Patch: &api.Patch{Path: "/", Save: save}}}
}

// Forget takes a resting writer's name off its file, which is whole either way. Call it just before Close.
func (h *Handle) Forget(ctx context.Context) error {
	forget := h.forgetting()
	if forget == nil {
		return nil
	}
	_, err := h.files.Conn.Apply(ctx, forget)
	return err
}

// Withdraw takes the writer's name off a file that does not count it as writing: it has come to rest there, or that
// birth has replaced its own. No server asks about such a writer, so to do that later would trip the guard of somebody
// who has looked meanwhile. If it fails, the finish makes up for it.
func (h *Handle) Withdraw(ctx context.Context, born uint64) {
	w := &h.writer
	rests := w.stage == api.Save_RESTING && born == h.base.Entry.GetBorn()
	isReplaced := w.stage == api.Save_WRITING && born != h.base.Entry.GetBorn()
	if (!rests && !isReplaced) || w.doubted || h.Unsaved() || h.kept != nil {
		return
	}
	// Its number is below that of any later save, which a late copy of it must not make the file forget.
	finish := &api.Save{Writer: w.name, Number: w.last + 1, Stage: api.Save_FINISHED, Born: born}
	if _, err := h.files.Conn.Apply(ctx, h.bare(finish)); err == nil && rests {
		w.stage = api.Save_FINISHED
	}
}

// Abandon makes the writer a dead one, and sends none of its changes. A later save of it still mends the file.
func (h *Handle) Abandon(ctx context.Context) error {
	_, err := h.files.Conn.Apply(ctx, h.bare(&api.Save{Writer: h.writer.name, Number: h.writer.last + 1}))
	if err == nil {
		h.leaveLease()
	}
	return err
}
