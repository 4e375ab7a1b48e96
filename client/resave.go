package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Resave saves what [Writer.Keep] left in a local file, and then removes that.
//
// If treePath is empty, the changes go to the file that they were made to. If that no longer has its name,
// a file that was written whole is put there, and any other goes to the trash. Changes to part of a file, and
// appends, then fail with ErrConflict if another file has taken the name. But if a save in doubt may have made
// a new file there, and nobody can tell any more, an empty file with the same mode and attributes is taken for that one.
//
// Otherwise they go to treePath. If nothing is there, the whole file is made as its Writer showed it.
// A file that is there is replaced by one that was written whole, and takes any other changes.
// Bytes that they overwrite go to the trash.
//
// However often Resave is tried, it never appends twice. Where it cannot tell whether an earlier save
// did, it fails with ErrUnknown, unless treePath is a new or empty file.
// It needs the Writer's token, or an admin of "/". If the file has a live writer, it may first wait some seconds.
func (c *Client) Resave(ctx context.Context, name, treePath string) (Saved, error) {
	kept, err := openKept(name)
	if err != nil {
		return Saved{}, err
	}
	w := c.NewWriter(ctx, treePath, 0, 0, WriterOptions{})
	defer w.Close()
	defer kept.close()
	record := &kept.record
	m, err := record.metadata()
	if err != nil {
		return Saved{}, err
	}
	if err := c.voidStray(ctx, record, m); err != nil {
		return Saved{}, err
	}
	if err := c.settleProgress(ctx, &record.progress); err != nil {
		return Saved{}, err
	}
	w.stray = record.Stray
	w.doubts = record.Doubts
	if err := w.resolveDoubts(); err != nil {
		return Saved{}, err
	}
	w.kept = kept
	r := resave{Writer: w, record: record, path: cmp.Or(treePath, string(record.Path)), chosen: treePath != "", metadata: m}
	if w.late.Version != 0 {
		return r.afterLateSave()
	}
	if len(w.doubts) < len(record.Doubts) {
		w.setDoubts(w.doubts)
	}
	for _, d := range w.doubts {
		// A save that is not forgotten may yet arrive at its path.
		if !r.chosen || !d.forgotten && string(d.Path) == r.path {
			return Saved{}, d.unsettled
		}
	}
	if err := w.restore(record, kept.file); err != nil {
		return Saved{}, err
	}
	return r.run()
}

// voidStray sees to it that a save which is still on its way does not land on top of the kept changes.
func (c *Client) voidStray(ctx context.Context, record *keptRecord, m Metadata) error {
	d := record.Stray
	if d == nil {
		return nil
	}
	outcome, err := c.resolve(ctx, d)
	if err != nil {
		return err
	}
	if d.unsettled != nil && !d.forgotten {
		return d.unsettled
	}
	onlyAppends := record.Cut == uncut && record.Least == 0
	if onlyAppends && record.Seen == 0 && d.Path == record.Path {
		record.Seen = outcome.GetVersion() // If the stray was applied, it made the file that they are for.
		if outcome == nil {
			if err := c.adoptEmptyFile(ctx, record, m); err != nil {
				return err
			}
		}
	}
	mayBeApplied := outcome != nil || d.unsettled != nil
	record.Uncounted = record.Uncounted || d.Finishes && mayBeApplied
	return nil
}

// adoptEmptyFile has the record name the new, empty file that a save before the stray, or one whose outcome is lost, may have made.
// It may be another's after all. So it must have the mode and attributes that the save would give it, and no writer's place is taken there.
func (c *Client) adoptEmptyFile(ctx context.Context, record *keptRecord, m Metadata) error {
	info, err := c.statInFull(ctx, string(record.Path))
	if api.CodeOf(err).Transient() {
		return err
	}
	if err != nil || info.Kind != api.Kind_FILE || info.Size > 0 {
		return nil
	}
	own := record.Marked && info.PathAttached <= record.Since
	if own || m.describes(info.Entry) {
		record.Seen = info.Version
		record.Uncounted = record.Uncounted || !own
	}
	return nil
}

// describes reports whether m would change nothing of e but its time.
func (m Metadata) describes(e *Entry) bool {
	for name, value := range m.Attrs {
		if !bytes.Equal(e.Attrs[name], value) {
			return false
		}
	}
	return m.Mode == nil || *m.Mode == e.Mode
}

// settleProgress finds out whether the file counts the writer, if its Mark did not know. Where nobody can tell, it takes no other's place.
func (c *Client) settleProgress(ctx context.Context, p *progress) error {
	d := p.Change
	if d == nil {
		return nil
	}
	outcome, err := c.ask(ctx, d)
	if err != nil {
		return api.Errorf(ErrUnknown, string(d.Path), "an earlier change of its mark may have been applied, or may yet be: %v", err)
	}
	applied := outcome.GetVersion()
	if d.forgotten {
		var known bool
		applied, known, err = c.searchHistory(ctx, d, p.Since)
		if err != nil {
			return err
		}
		p.Marked = p.Marked && known
	}
	p.learn(applied)
	return nil
}

// resave is a Writer that has been given kept changes, and where they are to go.
type resave struct {
	*Writer
	record   *keptRecord
	path     string
	chosen   bool // The caller has named the path.
	metadata Metadata
}

// afterLateSave is for when an earlier save turns out to have had all the bytes. The file may have been closed, or given other metadata, since that was sent.
func (r resave) afterLateSave() (Saved, error) {
	late := r.late
	finished := slices.ContainsFunc(r.record.Doubts, func(d *doubt) bool { return d.Finishes })
	if !r.record.Open && !finished && (r.record.Marked || len(r.record.Metadata) > 0) {
		r.path = late.Path
		_, err := r.patchOwn(late.Version)
		if err != nil && !misplaced(err) {
			return Saved{}, err
		}
	}
	r.dropKept()
	return late, nil
}

// misplaced reports whether err says that a file is no longer at its path.
func misplaced(err error) bool { return errors.Is(err, ErrConflict) || Absent(err) }

// run tries what is right for each thing that may be at the path. The committer decides, so there is no gap between a look and a save.
func (r resave) run() (Saved, error) {
	if len(r.doubts) > 0 {
		return r.besideDoubts()
	}
	whole := r.record.Base == nil
	if !r.fitsOneWrite() {
		if !whole && !r.chosen {
			return Saved{}, api.Errorf(ErrNotFound, r.path, "it was removed, and has so many changes that they can only make a new file")
		}
		return r.createOrConflict()
	}
	if r.record.Seen != 0 && r.path == string(r.record.Path) {
		saved, err := r.patchOwn(r.record.Seen)
		if !misplaced(err) || !whole && !r.chosen {
			return saved, err
		}
	}
	switch {
	case whole && !r.Dirty(): // An empty file is all that was wanted, and an earlier try may have made it.
		saved, err := r.create()
		if !errors.Is(err, ErrExists) {
			return saved, err
		}
		return r.saveTo(r.client.Begin(), r.path, SaveOptions{Create: true, Metadata: r.metadata})
	case whole && !r.OnlyAppended():
		return r.patch(r.client.Begin().Put(r.path, nil, PutOptions{Replace: true}))
	case r.chosen:
		saved, err := r.patchCounting(r.client.Begin(), false)
		if !errors.Is(err, ErrNotFound) {
			return saved, err
		}
	case !whole:
		return Saved{}, api.Errorf(ErrConflict, r.path, "the changes were made to %s, which is not known to have had this name", r.record.Base.Path)
	}
	return r.createOrConflict()
}

// besideDoubts saves only where no earlier save can have put the appends: in a new file, or in an empty one.
// The latter takes just the changes, and so works after the history has let go of what they lie over.
func (r resave) besideDoubts() (Saved, error) {
	unsettled := r.doubts[0].unsettled
	info, err := r.client.statInFull(r.ctx, r.path)
	if err == nil && info.Size > 0 {
		return Saved{}, unsettled
	}
	if err == nil {
		own := r.path == string(r.record.Path) && info.PathAttached <= max(r.record.Seen, r.record.Since)
		return r.patchCounting(r.client.Begin().IfUnchanged(r.path, info.Version), own && r.record.Marked && !r.record.Uncounted)
	}
	saved, err := r.create()
	if errors.Is(err, ErrExists) {
		return saved, unsettled
	}
	return saved, err
}

func (r resave) fitsOneWrite() bool { return len(r.written.spans)+len(r.appended.spans) < maxSaveEdits }

func (r resave) createOrConflict() (Saved, error) {
	saved, err := r.create()
	if errors.Is(err, ErrExists) {
		return saved, api.Errorf(ErrConflict, r.path, "another file has taken the name")
	}
	return saved, err
}

// create makes the whole file, where there must be none.
func (r resave) create() (Saved, error) {
	if !r.fitsOneWrite() {
		return r.createInSteps()
	}
	tx := r.client.Begin()
	if base := r.record.Base; base != nil {
		tx.Copy(string(base.Path), r.path, CopyOptions{From: r.client.At(base.Version)})
		return r.patchCounting(tx, r.record.countedIn(base.Version)) // The copy counts the writers of that version.
	}
	return r.patch(tx.Put(r.path, nil, PutOptions{}))
}

// createInSteps makes the file in the trash and then restores it, so that it appears whole or not at all.
func (r resave) createInSteps() (Saved, error) {
	patch := &api.Patch{Path: r.path, Metadata: r.metadata.message(), ToTrash: true, Unfinished: r.record.Open || r.record.OnPart}
	if base := r.record.Base; base != nil {
		patch.Start = &api.Patch_FromFile{FromFile: &api.FileAt{Path: string(base.Path), Version: base.Version}}
	}
	if _, err := r.client.Stat(r.ctx, r.path); !Absent(err) { // This only spares the trash an item.
		return Saved{}, cmp.Or[error](err, api.Errorf(ErrExists, r.path, ""))
	}
	outcome, err := r.buildItem(patch)
	if err != nil {
		return Saved{}, err
	}
	version, err := r.client.RestoreTrash(r.ctx, itemID(outcome), r.path)
	if err != nil {
		return Saved{Version: version}, err
	}
	r.dropKept()
	return Saved{Path: r.path, Version: version, Size: int64(outcome.GetPatched().GetSize())}, nil
}

// patchOwn saves the changes to their own file, which was at the path in a version.
func (r resave) patchOwn(seen uint64) (Saved, error) {
	counted := r.record.Marked && !r.record.Uncounted
	if counted && r.record.Claimed {
		r.outwaitClaim()
	}
	return r.patchCounting(r.client.Begin().IfSame(r.path, seen), counted)
}

// outwaitClaim waits for the end of the writer's claim, since only a dead writer's place can be taken. One that lasts is another's.
func (r resave) outwaitClaim() {
	const pause = 100 * time.Millisecond
	for end := time.Now().Add(2 * conn.ClaimLeaseDuration); time.Now().Before(end); {
		info, err := r.client.Stat(r.ctx, r.path)
		if err != nil || info.Writer == nil || !retry.Sleep(r.ctx, pause) {
			return // A failure will show in the save.
		}
	}
}

// patch saves the changes to a new file.
func (r resave) patch(before *Tx) (Saved, error) { return r.patchCounting(before, r.record.Marked) }

// patchCounting is told whether the file may count the writer who kept the changes.
func (r resave) patchCounting(before *Tx, counted bool) (Saved, error) {
	m := r.client.NewMark()
	m.unclaimed = counted
	m.vouched = counted
	m.since = r.record.Since
	m.last.version = r.record.Last
	m.held = r.record.Held
	before.mark = &markChange{Mark: m, path: r.path, finish: !r.record.Open, neverClaim: true}
	return r.saveTo(before, r.path, SaveOptions{Trash: true, Metadata: r.metadata})
}

func (r *keptRecord) metadata() (Metadata, error) {
	var message api.Metadata
	if err := proto.Unmarshal(r.Metadata, &message); err != nil {
		return Metadata{}, api.Errorf(ErrInvalid, string(r.Path), "the record is damaged")
	}
	m := Metadata{Mode: message.Mode, Attrs: message.Attrs}
	if message.MtimeNs != nil {
		m.ModTime = time.Unix(0, *message.MtimeNs)
	}
	return m, nil
}

// restore gives a new Writer the changes that another one kept.
func (w *Writer) restore(record *keptRecord, file io.Reader) error {
	w.cut = record.Cut
	w.least = record.Least
	done := make(chan struct{})
	close(done)
	buffer := make([]byte, copyBytes)
	for _, s := range record.Spans {
		if s.Start < 0 || s.End <= s.Start || s.End > api.MaxFile {
			return api.Errorf(ErrInvalid, string(record.Path), "the record is damaged")
		}
		o := &w.written
		if s.Append {
			o = &w.appended
		}
		if s.Chunk != nil {
			writeLease, err := w.client.ResumeWriteLease(s.WriteLease, api.MaxLease)
			if err != nil {
				return err
			}
			o.insert(span{start: s.Start, end: s.End, upload: &chunkUpload{done: done, chunk: s.Chunk, writeLease: writeLease}, at: s.At})
			continue
		}
		for at := s.Start; at < s.End; at += copyBytes {
			part := buffer[:min(copyBytes, s.End-at)]
			if _, err := io.ReadFull(file, part); err != nil {
				return fmt.Errorf("the kept bytes: %w", err)
			}
			if err := w.write(o, part, at); err != nil {
				return err
			}
		}
	}
	return nil
}
