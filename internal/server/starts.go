package server

// The committer asks for the start of a save whose file is not as its writer left it. That is the file's home, which
// homes.go finds. Only a writer who cannot share that starts from the version that it saw last.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

const (
	// A write is prepared again if others have changed its home meanwhile. After maxPreparations its client retries.
	maxPreparations = 4
	// preparationPause leaves time for such a change to be published.
	preparationPause = 20 * time.Millisecond
)

// errUnlocked is the refusal that api.Sent.asks describes.
var errUnlocked = api.Errorf(api.Code_BUSY, "", "it has been restored without its locks")

// submit hands a client's write to the committer. If that needs the starts of its saves, it is sent again with them.
func (c *call) submit(req *commit.Request) {
	c.session.tree.submit(req, func(outcome *api.Outcome) {
		if !outcome.GetNeedsStart() {
			c.answer(outcome)
			return
		}
		c.spawn(func() { c.submitWithStarts(req, 0) })
	})
}

func (c *call) submitWithStarts(sent *commit.Request, earlierTries int) {
	if earlierTries > 0 {
		retry.Sleep(c.session.ctx, preparationPause<<earlierTries)
	}
	req := proto.CloneOf(sent)
	if err := c.prepareStarts(c.session.ctx, req); err != nil {
		c.answer(&api.Outcome{Error: err})
		return
	}
	var returned *api.Ref
	for _, op := range req.GetWrite().GetOps() {
		if op.GetPatch().GetSave().GetReturned() {
			returned = proto.CloneOf(op.GetBase())
		}
	}
	for _, start := range req.GetStarts() {
		returned = cmp.Or(start.GetRestored(), returned)
	}
	c.session.tree.submit(req, func(outcome *api.Outcome) {
		if outcome.GetNeedsStart() && earlierTries+1 < maxPreparations {
			c.spawn(func() { c.submitWithStarts(sent, earlierTries+1) })
			return
		}
		if returned != nil && outcome.GetError() != nil {
			outcome = proto.CloneOf(outcome)
			outcome.Returned = returned
		}
		c.answer(outcome)
	})
}

// prepareStarts adds the starts of req's saves, and addresses each save to its home.
func (c *call) prepareStarts(ctx context.Context, req *commit.Request) *api.Error {
	for i, op := range req.GetWrite().GetOps() {
		if op.GetPatch().GetSave().GetStart() == nil {
			continue
		}
		external, err := c.prepareStart(ctx, req.GetWho(), op)
		if err != nil {
			return err
		}
		if external != nil {
			external.Op = uint32(i)
			req.Starts = append(req.Starts, external)
		}
	}
	return nil
}

func (c *call) prepareStart(ctx context.Context, who string, op *api.Op) (*commit.ExternalSubtree, *api.Error) {
	searching, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	t := c.session.tree
	latest, err := t.replica.Latest(searching)
	if err != nil {
		return nil, unprepared(err)
	}
	h, err := c.findHome(searching, latest, op)
	if isTransient(err) {
		return nil, unprepared(err)
	}
	if err != nil {
		return c.prepareHomeless(ctx, who, latest, op, errors.Is(err, errSearchCut))
	}
	unsent, err := c.shareOf(h, op)
	if errors.Is(err, api.Code_BUSY) {
		return &commit.ExternalSubtree{Refusal: proto.CloneOf(errUnlocked), Restored: h.Ref}, nil
	}
	var external *commit.ExternalSubtree
	var failure *api.Error
	if unsent == nil || h.found == nil { // A file in the tree may yet be removed or replaced.
		external, failure = c.prepareVersion(ctx, who, op.GetPatch().GetSave().GetStart())
	} else {
		external, failure = c.prepareHome(ctx, who, latest, h)
	}
	if failure != nil {
		return nil, failure
	}
	// The writer may not know of a move or a chmod, and its item in the trash must undo neither.
	external.LastPath, external.LastMetadata = h.path, h.file.Metadata()
	if unsent == nil {
		return external, nil
	}
	if unsent.GetSave().GetSent() != nil && c.mayWrite(h.path) {
		external.Home, external.HomeInTree = h.found, h.found == nil
	}
	if h.hasReturned(op) {
		unsent.Save.Born, unsent.Save.Returned = h.born, true
	}
	op.Base, op.Op = h.Ref, &api.Op_Patch{Patch: unsent}
	return external, nil
}

// prepareHomeless is prepareStart for a save whose home has not been found, or not for sure if the search was cut short.
func (c *call) prepareHomeless(
	ctx context.Context, who string, latest *commitlog.State, op *api.Op, cut bool,
) (*commit.ExternalSubtree, *api.Error) {
	patch := op.GetPatch()
	save := patch.GetSave()
	// Nobody would hear that a late save has gone to the trash, and its file may be in the tree.
	if save.GetLate() && op.GetBase() != nil && len(patch.GetEdits()) > len(save.GetSent().GetEdits()) {
		searching, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		locate := func(ref *api.Ref) error {
			_, err := c.session.tree.replica.Locate(searching, &latest.Version, ref)
			return err
		}
		err := locate(op.GetBase())
		if errors.Is(err, api.Code_STALE) { // That base has been brought up to date, whether it was followed or not.
			err = locate(&api.Ref{Id: op.GetBase().GetId(), Path: save.GetStart().GetPath(), Version: save.GetStart().GetVersion()})
		}
		if isTransient(err) {
			return nil, unprepared(err)
		}
		if errors.Is(err, replica.ErrUntraced) {
			const text = "it was moved or removed before the history starts: give the path that it has now"
			return &commit.ExternalSubtree{Refusal: api.Errorf(api.Code_CONFLICT, op.GetBase().GetPath(), text)}, nil
		}
	}
	save.Partial = save.GetPartial() || (cut && !patch.Empties()) // The home may have what others have saved since.
	return c.prepareVersion(ctx, who, save.GetStart())
}

func unprepared(err error) *api.Error {
	return api.Errorf(api.Code_UNAVAILABLE, "", "%s", api.AsError(err).GetDetail())
}

// findHome fails unless a save has a home that its sender may read.
func (c *call) findHome(ctx context.Context, latest *commitlog.State, op *api.Op) (home, error) {
	save := op.GetPatch().GetSave()
	if op.GetBase() == nil || op.GetPatch().GetPath() != "/" || save.GetBorn() == 0 || save.GetRewrite() {
		return home{}, errNoHome
	}
	own := content{Ref: op.GetBase(), born: save.GetBorn()}
	if save.GetSent().GetParted() {
		own.parter = save.GetWriter()
	}
	h, err := homeSearch{core: c.session.tree, ctx: ctx, state: latest, save: save}.find(own)
	if err != nil {
		return home{}, err
	}
	if denial := access.CheckRead(c.session.pass.Token(), h.path); denial != nil {
		return home{}, denial
	}
	h.known, err = c.knows(ctx, save, h.file)
	if h.found != nil {
		h.found.Known = h.known
	}
	return h, err
}

// knows reports whether a home has just the bytes that the writer of a save has seen or sent.
func (c *call) knows(ctx context.Context, save *api.Save, home *namespace.Entry) (bool, error) {
	if sent := save.GetSent(); sent.GetNumber() != 0 {
		return sent.GetContent() == home.Fingerprint(), nil
	}
	start, err := c.session.tree.entryAt(ctx, save.GetStart())
	if isTransient(err) {
		return false, err
	}
	return err == nil && start.Kind() == api.Kind_FILE && start.Fingerprint() == home.Fingerprint(), nil
}

func (c *call) mayWrite(path string) bool {
	token := c.session.pass.Token()
	return token == nil || access.MayWrite(token, path)
}

// hasReturned reports whether the content of a save has been given another id or birth.
func (h home) hasReturned(op *api.Op) bool {
	return h.born != op.GetPatch().GetSave().GetBorn() || !bytes.Equal(h.GetId(), op.GetBase().GetId())
}

// shareOf returns what a save has to do to its home, or nil if its writer must keep a file of its own.
// It fails as errUnlocked if the writer can mend that.
func (c *call) shareOf(h home, op *api.Op) (*api.Patch, error) {
	patch := op.GetPatch()
	if h.hasReturned(op) && (patch.GetSave().GetSent() == nil || !c.mayWrite(h.path)) {
		return nil, nil
	}
	unsent := h.file.Unsent(patch)
	isRestored := !bytes.Equal(h.GetId(), op.GetBase().GetId())
	sent := patch.GetSave().GetSent()
	removedAgain := h.found != nil && h.found.GetSupersedes() == 0 // Then nobody has any lock on it.
	relocked := h.known && (removedAgain || bytes.Equal(sent.GetLocksAt(), h.GetId()))
	mayNeedLock := isRestored && (sent.GetLocked() || !removedAgain)
	if mayNeedLock && unsent != nil && !h.file.TakesWithoutLocks(unsent, relocked) {
		if sent.GetAsks() {
			return nil, errUnlocked
		}
		if len(unsent.GetEdits())+len(unsent.GetMetadata().Fields()) == 0 { // With nothing new, it has no cause to part.
			patch.Edits, patch.Metadata = nil, nil
		}
		// The lock of another file may have nothing to do with this one. The writer may then be a rank, and lack the others' parts.
		if !sent.GetLocked() && (!h.known || h.file.HasOtherWriter(patch.Save.GetWriter())) {
			patch.Save.Partial = true
		}
		return nil, nil
	}
	if h.found != nil && unsent.Empties() && h.file.HasOtherWriter(patch.Save.GetWriter()) {
		return nil, nil // Outside the tree too, an emptying begins a new content, and leaves the others theirs.
	}
	return unsent, nil
}

// prepareHome is for a home that is outside the tree.
func (c *call) prepareHome(ctx context.Context, who string, latest *commitlog.State, h home) (*commit.ExternalSubtree, *api.Error) {
	if h.at != nil {
		return c.prepareVersion(ctx, who, h.at)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	external := &commit.ExternalSubtree{Version: latest.Number, Base: latest.Base, TrashId: h.trashID}
	if err := c.session.tree.checkpointExternal(ctx, who, h.file, external); err != nil {
		return nil, unprepared(err)
	}
	return external, c.charge(int64(len(external.GetEntry())))
}

// prepareVersion prepares a file as the source of a copy from its version would be.
func (c *call) prepareVersion(ctx context.Context, who string, file *api.FileAt) (*commit.ExternalSubtree, *api.Error) {
	if denial := access.CheckRead(c.session.pass.Token(), file.GetPath()); denial != nil {
		return &commit.ExternalSubtree{Refusal: denial}, nil
	}
	ops := []*api.Op{{Op: &api.Op_Copy{Copy: &api.Copy{From: file.GetPath(), At: file.At()}}}}
	source := &commit.Request{Write: &api.Write{Ops: ops}, Who: who}
	if err := c.session.tree.prepareExternals(ctx, source, plan.Of(ops).Steps, c.charge); err != nil {
		return nil, err
	}
	return source.GetExternals()[0], nil
}
