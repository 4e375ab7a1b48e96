package write

// These types say what a save is to do, and what it did.

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// SaveOptions adjust a save.
type SaveOptions struct {
	Metadata *api.Metadata
	// MtimeOfWrite says that no program has set the mtime in Metadata: see api.Save.
	MtimeOfWrite bool
	Stage        api.Save_Stage // This is what the writer is afterwards. The handle can go on after any.
	Rewrite      bool           // The changes, which follow a truncation to 0, take the place of the file: see api.Save.
	Partial      bool           // Bytes of an unfinished file are being copied in: see api.Save.
	Careful      bool           // It is late, and a CONFLICT if it has more than appends and others have changed the file.
	Seeks        bool           // It follows a restore even if the handle has never saved.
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
	// Displaced means that the file had been removed or replaced, so what the handle shows went to the trash.
	Displaced bool
	HadNews   bool   // It had changes that no earlier save had had.
	Gone      bool   // It had been removed.
	ShutOut   bool   // It counts as Gone, since what has replaced it would not let its openers in.
	TrashID   string // This is the item that a displaced save made, if it made any.
	// Incomplete means that bytes which the save goes on from are lost, so what it has made stays unfinished.
	Incomplete bool
	more       bool // What was kept needs another save.
}

// request is all that a save has beside the handle's changes.
type request struct {
	SaveOptions
	to      *Destination   // It is nil for the handle's own file.
	dir     *api.Ref       // The path of to starts from this.
	copying []*api.Edit    // CopyRange adds these.
	ticket  *conn.Ticket   // A save that may make its file has one, since a repeat by path may not find that again.
	repeats *conn.Ticket   // The repeats of any other save in doubt share this: see identity.
	earlier *request       // This one stays in doubt unless the save succeeds.
	name    uint64         // The writer has this name in the file that the save is made to.
	first   bool           // It is to make the handle's own file.
	dead    bool           // The writer gets no lease.
	careful bool           // The save is refused if others have changed the file.
	locks   conn.HeldLocks // The first try was sent under these. A mount keeps its own account.
	// sameContent has the save refused, and not settled, if its file has been replaced or removed.
	sameContent bool
	// relocked is set once Options.Relock has been called for the save.
	relocked *relocked
	// restOf is set if the save only adds metadata to one that was applied, and whose caller has yet to hear so.
	restOf *Destination
	// A save in doubt had not been applied by this version.
	absentAt uint64
}

// ownSave returns the request of a save that the handle makes by itself.
func (h *Handle) ownSave() request {
	if h.options.Settle || h.options.Together {
		return request{}
	}
	return request{SaveOptions: SaveOptions{Stage: api.Save_RESTING}}
}

// sameAs reports whether a save leaves nothing for another to do.
func (r *request) sameAs(other request) bool {
	to := other.to
	sameFile := to == nil || to.repeats(cmp.Or(r.to, r.restOf)) ||
		(r.to != nil && r.to.Path == to.Path && len(to.Before) == 0 && (r.to.Whole || !to.Whole))
	return sameFile && r.Stage == other.Stage && r.Partial == other.Partial && proto.Equal(r.Metadata, other.Metadata)
}
