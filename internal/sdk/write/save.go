package write

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// maxSaveEdits fit in one write, even if each names a chunk. Only a detached handle comes to have more.
const maxSaveEdits = 24_000

// CreateOptions adjust Create.
type CreateOptions struct {
	Exclusive bool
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
		return h, saved, nil
	}
	if h.doubt != nil {
		finish := &api.Save{Writer: h.writer.name, Number: h.writer.next() + 1, Stage: api.Save_FINISHED}
		go f.Insist(&api.Op{Base: dir, Op: &api.Op_Patch{Patch: &api.Patch{Path: to.Path, Save: finish}}})
	}
	h.Close()
	return nil, Saved{}, err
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
	if r.ticket != nil || r.careful {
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
	r.Careful, r.careful = careful, careful && !h.OnlyAppended()
	saved, err := h.sendAgain(ctx, r)
	if r.careful && h.doubt != nil && errors.Is(err, api.Code_CONFLICT) {
		h.doubt.absentAt = saved.Version
	}
	return saved, err
}

// send makes the next save.
func (h *Handle) send(ctx context.Context, r request) (Saved, error) {
	if !h.options.Settle { // A mount itself decides which saves a release waits for.
		var end func()
		ctx, end = h.files.Conn.BeginWrite(ctx)
		defer end()
		if h.doubt == nil {
			r.locks = h.files.Conn.HeldLocks()
		}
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
	patch, outcome, err := h.commitWithLocks(ctx, r)
	if r.first && r.ticket.Forgotten() {
		h.doubt = new(r)
		h.writer.doubted = true
		outcome, err = h.findFirst(ctx, h.firstTry())
		if outcome == nil && err == nil { // A file that is at the path by now is another's.
			r.earlier, r.ticket = h.doubt, new(conn.Ticket)
			r.to = &Destination{Path: r.to.Path, Create: true, Exclusive: true}
			patch, outcome, err = h.commitWithLocks(ctx, r)
		}
	}
	if errors.Is(err, api.Code_EXPIRED) {
		if firstTry {
			h.writer.since = max(h.writer.since, outcome.GetVersion())
		}
		replaced := h.uploader.replaceEndedLeases(ctx)
		if replaced || firstTry {
			patch, outcome, err = h.commitWithLocks(ctx, r)
		}
	}
	// Others have filled the file's entry while the save was queued. No try has been applied, so the next can do no harm.
	for firstTry && api.AsError(err).GetDetail() == api.ForgottenWriter && outcome.GetVersion() > h.writer.since {
		h.writer.since = outcome.GetVersion()
		patch, outcome, err = h.commitWithLocks(ctx, r)
	}
	switch {
	case err == nil:
		h.doubt = nil
		h.leaveOthers(ctx, patch, outcome.GetPatched())
		return h.saved(r, patch, outcome), nil
	case errors.Is(err, api.Code_UNKNOWN):
		r.Queued = nil
		r.careful = false
		h.doubt = &r
		h.writer.doubted = h.writer.doubted || patch.Save.Stage != api.Save_FINISHED
	case h.mayHaveBeenApplied(r, patch) && outcome.GetError().GetOp() == "guard":
		if saved, applied := h.settleMoved(ctx, r, patch); applied {
			return saved, nil
		}
	case outcome != nil && r.ticket != nil:
		h.doubt = r.earlier // This refusal is that of the earlier tries too.
	case patch.Save.GetIfNamed() && errors.Is(err, api.Code_CONFLICT):
		h.doubt, err = nil, conn.ErrLockGone
	}
	return Saved{Target: Target{Version: outcome.GetVersion()}}, err
}

// commit uploads what does not travel in the commit, and makes one attempt at a save.
func (h *Handle) commit(ctx context.Context, r request) (*api.Patch, *api.Outcome, error) {
	w := &h.writer
	save := &api.Save{Writer: r.name, Number: w.next(), Stage: r.Stage, Rewrite: h.rewrite, Since: w.since}
	patch := &api.Patch{
		Metadata: r.Metadata, Base: h.seen, BaseContent: h.seenContent, Trash: h.trashOpened, Save: save,
	}
	save.MtimeOfWrite, save.IfNamed = r.MtimeOfWrite, h.onlyAsks(r)
	save.Late = r.dead || r.Careful
	save.Partial = r.Partial || (h.partial && !h.OnlyAppended())
	release, err := h.awaitInlineRoom(ctx)
	if err != nil {
		return patch, nil, err
	}
	defer release()
	edits, err := h.edits(ctx)
	if err != nil {
		return patch, nil, err
	}
	all := append(edits.edits, r.copying...)
	abridges := len(all) > maxSaveEdits && len(edits.old) > 0 && r.to == nil && !r.sameContent && h.options.Settle
	if abridges {
		edits = edits.abridged()
	}
	patch.Edits, save.Sent = append(edits.edits, r.copying...), h.describeSent(edits, r)
	// The entry must remember the number for as long as a save with edits may come again.
	mayComeAgain := len(patch.Edits) > 0 || w.doubted
	switch {
	case r.Stage == api.Save_FINISHED && mayComeAgain:
		save.Stage = api.Save_RESTING
	case r.Stage == api.Save_WRITING && !r.dead:
		save.Lease = w.lease.ID()
	}
	if len(patch.Edits) > maxSaveEdits {
		save.Partial = save.Partial || abridges // The item lacks what others have saved to the home that it leaves.
		outcome, err := h.buildItem(ctx, patch, all)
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
	write.UnderSameLocks = r.ticket != nil && !h.options.Settle
	if abridges {
		save.Sent.Abridged, save.Partial = !save.Partial, true
	}
	outcome, err := h.files.Conn.Do(ctx, write)
	patched := outcome.GetPatched()
	switch {
	case abridges && patched.GetParted(): // No home had the old edits, so the item that it has made lacks them.
		item, err := h.buildItem(ctx, patch, all)
		if err != nil { // It has been applied, and must be sent again as it was.
			return patch, nil, api.Errorf(api.Code_UNKNOWN, h.ref().Path, "the trash has only a part of it: %v", err)
		}
		save.Sent.Parted = false // No later save is to go on from that item.
		outcome.Patched = item.Patched
	case patched.GetResult() == api.Save_OVERTAKEN && r.Stage == api.Save_FINISHED:
		// The file that was replaced is in the trash, but unfinished.
		item, err := h.finishOvertaken(ctx, patch)
		patched.TrashId = item.GetPatched().GetTrashId()
		return patch, outcome, err
	}
	return patch, outcome, err
}

// address says in a patch which file it is for, and returns the transaction that it ends.
func (h *Handle) address(ctx context.Context, r request, patch *api.Patch) ([]*api.Op, error) {
	op := &api.Op{Op: &api.Op_Patch{Patch: patch}}
	save := patch.Save
	if r.to == nil || (h.rewrote && h.isOwn(r.to) && !patch.Empties()) {
		save.Born = h.base.Entry.GetBorn()
	}
	h.describeBase(r, save)
	switch {
	case r.sameContent:
		op.Base, patch.Path = h.ref(), "/"
		return []*api.Op{op}, nil
	case r.to == nil && h.options.Settle:
		op.Base, patch.Path = h.ref(), "/"
		save.Settle = true
		save.Opened = h.opened(r.Metadata)
		save.Stays = h.stays()
		if r.careful {
			save.Careful, save.AsLeft = true, h.asLeft()
		}
		leftUnfinished := h.writer.edited > 0 || h.writer.stage == api.Save_WRITING
		if len(patch.Edits) > 0 || ((leftUnfinished || r.Seeks) && !h.partial) {
			save.Start = h.start()
		}
		return []*api.Op{op}, nil
	case r.to == nil:
		patch.Path = h.base.Path
		opened := cmp.Or(h.left, new(h.base.place()))
		guard := ifSame(string(opened.Path), opened.Version)
		if patch.OnlyAppends() && !h.shaped {
			guard.GetGuard().ThroughEmptyings = true
			save.Born = 0
		}
		return []*api.Op{guard, op}, nil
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
	if r.to == nil || h.isOwn(r.to) {
		save.EditedIn, save.BaseSize = h.writer.editedIn, uint64(h.baseEnd())
	}
}

// isOwn reports whether a save to a destination patches the file at the handle's own path.
func (h *Handle) isOwn(to *Destination) bool {
	return !to.Whole && !to.Exclusive && to.Path == h.base.Path && h.base.Version != 0
}

func (h *Handle) stays() bool { return h.options.Stays != nil && h.options.Stays() }

func ifSame(path string, seen uint64) *api.Op {
	return &api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: path, Seen: seen}}}
}

func resize(size int64) *api.Edit { return &api.Edit{Content: &api.Edit_Size{Size: uint64(size)}} }

// start returns where the base is. If the token may not know that, it may not read "/" either, and is denied alike.
func (h *Handle) start() *api.FileAt {
	return &api.FileAt{Path: cmp.Or(h.base.Path, "/"), Version: h.base.Version}
}

// awaitInlineRoom takes from the budget the bytes that the next save copies into its commit.
func (h *Handle) awaitInlineRoom(ctx context.Context) (release func(), _ error) {
	room, bytes := h.files.Budget.inline, h.dirtyBytes()
	if bytes == 0 || bytes > api.MaxInline {
		return func() {}, nil
	}
	if !room.TryAcquire(bytes) {
		waiting, cancel := conn.Bound(ctx, h.files.Conn.Options().Timeout)
		defer cancel()
		if room.Acquire(waiting, bytes) != nil {
			return nil, conn.GaveUp(waiting, api.Errorf(api.Code_UNAVAILABLE, h.base.Path, "earlier saves are still on their way"))
		}
	}
	return func() { room.Release(bytes) }, nil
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
		Incomplete: patched.GetFromPart(), HadNews: hasNews(patch),
	}
	h.dirty = false
	h.rewrote = !h.options.Settle && (h.rewrote || h.base.Version == 0 || patch.Empties())
	h.shaped = h.shaped || h.rewrote || r.to != nil || (len(patch.Edits) > 0 && !patch.OnlyAppends())
	h.overtaken = result == api.Save_OVERTAKEN
	switch result {
	case api.Save_APPLIED, api.Save_REPEATED:
		s.Merged = patched.GetUnseen() && (r.to == nil || !r.to.Whole)
		h.trashOpened = h.trashOpened && !s.Trashed && !h.rewrite
		h.seen, h.seenContent = patched.GetBase(), patched.GetBaseContent()
		h.detached, h.uploader.idle = false, false
		h.holes = patched.GetHoles()
		if len(patch.Edits) > 0 {
			h.writer.editedIn = s.Version
		}
		h.discard()
		h.left = nil
		if s.Path == "" {
			h.found = h.ref()
		}
		h.setBase(s.Target, s.Size)
	case api.Save_OVERTAKEN:
		s.Displaced = true
		if h.options.Settle && patch.Empties() { // It has had its turn. No home is known of the content that it began.
			h.sent, h.rewrite = &sent{Appended: h.appended.end(), Cut: uncut, Parted: true}, false
		}
	case api.Save_DISPLACED:
		s.Displaced = true
		s.Gone = !bytes.Equal(s.Entry.GetId(), h.base.Entry.GetId()) // Another may have its path.
		s.ShutOut = !s.Gone && !patch.Save.Opened.Follows(s.Entry)
		s.Gone = s.Gone || s.ShutOut
		if s.Gone {
			s.Path, s.Entry = h.ref().Path, nil
		}
		h.detached = h.detached || len(patch.Edits) > 0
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
