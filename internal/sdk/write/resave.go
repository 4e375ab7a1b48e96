package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxReported bounds each name in a report, which is only for people.
	maxReported = 700
)

// needPerson are the refusals after which ResaveAll leaves a save alone.
var needPerson = []api.Code{api.Code_CONFLICT, api.Code_EXPIRED, api.Code_OVER_QUOTA, api.Code_INVALID}

// Resave makes the save that [Handle.Keep] left in a local file, and then removes that. It never appends twice.
//
// If path is empty, the save goes to its own file as a mount's would: wherever that is now, and to the trash if it has
// been removed or replaced. Otherwise a file that was written whole is put at path. Other changes are made to the file that is
// there or, if there is none, to a copy of their own.
//
// The appends of a handle that does not settle are refused by a content that has replaced its own, unless it has only ever appended.
func (f *Files) Resave(ctx context.Context, name, path string) (Saved, error) {
	kept, err := openKept(name)
	if err != nil {
		return Saved{}, err
	}
	if tree := kept.record.Tree; tree != "" && tree != f.Conn.Tree() {
		refusal := api.Errorf(api.Code_INVALID, "", "%s is of the tree %s, which these servers do not have", name, tree)
		return Saved{}, errors.Join(refusal, kept.close())
	}
	return f.resave(ctx, kept, path, false)
}

// resave closes the kept file. If it is careful, it overwrites nothing that others have written since.
func (f *Files) resave(ctx context.Context, kept *keptFile, path string, careful bool) (Saved, error) {
	record := &kept.record
	h, r, err := f.restore(ctx, kept)
	if err != nil {
		h.Close()
		return Saved{}, err
	}
	defer h.Close()
	r.careful = careful && !h.OnlyAppended()
	r.to, err = h.destination(record, path)
	if err != nil {
		return Saved{}, err
	}
	last := r
	if h.holds() {
		r.Stage = api.Save_WRITING
	}
	send := h.sendAgain
	switch {
	case path == "" && r.to != nil && h.base.Version == 0:
		send = h.resendFirst
	case r.to == nil && record.OwnAppends:
		send = h.sendToOwnOutput
	case r.to == nil && record.Old.OwnOutput && !careful:
		send = h.sendOldOutput
	}
	saved, err := send(ctx, r)
	if path != "" && errors.Is(err, api.Code_NOT_FOUND) {
		r.to = &Destination{Path: path, Whole: true, Exclusive: true}
		saved, err = h.send(ctx, r)
	}
	if err == nil && h.holds() {
		last.to = nil
		saved, err = h.resaveHeld(ctx, last)
		r = last
	}
	if code := api.CodeOf(err); careful && slices.Contains(needPerson, code) {
		record.Manual = true // Otherwise its bytes would be uploaded again at every try.
		return saved, errors.Join(err, record.write(kept.name))
	}
	if errors.Is(err, api.Code_EXISTS) {
		return saved, api.Errorf(api.Code_CONFLICT, api.AsError(err).Path, "another file has the name: give a new path")
	}
	for err == nil && saved.more { // An earlier resave may have made the next save too.
		r.to = nil
		r.careful = false // No edits are left, and the file has changed by the repeated save itself.
		h.options.Settle = true
		saved, err = h.send(ctx, r)
	}
	return saved, err
}

// sendToOwnOutput is send for appends that must not follow the name, as those of a settled conflict do.
// A careful save finds a file that has been removed or restored, but is refused after any change by others.
// The second try lets those changes pass, and is refused only if the content is another.
func (h *Handle) sendToOwnOutput(ctx context.Context, r request) (Saved, error) {
	r.careful = true
	saved, err := h.send(ctx, r)
	if !errors.Is(err, api.Code_CONFLICT) {
		return saved, err
	}
	r.careful, r.sameContent = false, true
	saved, err = h.send(ctx, r)
	if errors.Is(err, api.Code_CONFLICT) || errors.Is(err, api.Code_STALE) {
		const text = "it is no longer the file that the changes were made to: give a new path"
		return saved, api.Errorf(api.Code_CONFLICT, h.ref().Path, text)
	}
	return saved, err
}

// resaveHeld makes the second save of a kept file.
func (h *Handle) resaveHeld(ctx context.Context, r request) (Saved, error) {
	h.options.Settle = true
	if err := h.writeHeld(ctx); err != nil {
		return Saved{}, err
	}
	return h.send(ctx, r)
}

// destination returns where kept changes go first. It is nil for their own file.
func (h *Handle) destination(r *record, path string) (*Destination, error) {
	own := string(r.Path)
	switch {
	case r.Unsure && (path == "" || path == own):
		return nil, api.Errorf(api.Code_UNKNOWN, own, "an earlier save may have appended these bytes: give a new path")
	case r.Unsure:
		return &Destination{Path: path, Whole: true, Exclusive: true}, nil
	case r.MeantFor != "" && path == "":
		const text = "the changes were last sent to %s, and may be there: give the path that they are for"
		return nil, api.Errorf(api.Code_CONFLICT, own, text, r.MeantFor)
	case r.Whole && path == string(r.MeantFor):
		return &Destination{Path: path, Whole: true}, nil
	case path != "":
		return &Destination{Path: path, Whole: r.Over == nil && !h.OnlyAppended()}, nil
	case r.ID != nil:
		return nil, nil
	case r.Old.ByName:
		return &Destination{Path: own, Create: true}, nil
	case r.Seen != 0:
		return &Destination{Path: own, Before: []*api.Op{ifSame(own, r.Seen)}}, nil
	case r.Over == nil:
		return &Destination{Path: own, Create: true, Exclusive: true}, nil
	}
	return nil, api.Errorf(api.Code_CONFLICT, own, "the changes were made to %s: give its path now", r.Over.Path)
}

// restore returns a handle that is as the one which kept a file was, and the request that was kept.
// Close the handle, even after an error.
func (f *Files) restore(ctx context.Context, kept *keptFile) (*Handle, request, error) {
	r := &kept.record
	target := Target{Path: string(r.Path), Version: r.Seen, Entry: &api.Entry{Id: r.ID, Born: r.Born}}
	if r.Over != nil {
		target.Path, target.Version = string(r.Over.Path), r.Over.Version
		target.Entry.Size = uint64(r.Size)
	}
	h := f.Open(target, Options{Settle: r.ID != nil})
	if target.Path == "" {
		h.found = &api.Ref{Id: r.ID, Path: string(r.Path), Version: r.Seen}
	}
	h.options.Opened = func(*api.Metadata) *api.Opened { return r.Opened }
	h.options.Stays = func() bool { return r.Stays }
	h.kept = kept
	h.trashOpened, h.rewrote = true, r.OwnAppends
	h.seen, h.seenContent = r.Base, r.BaseContent
	h.least, h.rewrite, h.sent = r.Least, r.Rewrite, r.Sent
	// An earlier try may still be on its way.
	h.writer = writer{name: r.Writer, last: r.Last, edited: r.Edited, stage: api.Save_WRITING, doubted: true}
	h.writer.since = r.Since
	h.writer.editedIn = r.EditedIn

	save := request{SaveOptions: SaveOptions{Stage: api.Save_FINISHED, MtimeOfWrite: r.MtimeOfWrite}, dead: true}
	if r.Open {
		save.Stage = api.Save_WRITING
	}
	var err error
	h.cut, err = r.Cut.Int64()
	if len(r.Metadata) > 0 {
		save.Metadata = new(api.Metadata)
		err = errors.Join(err, proto.Unmarshal(r.Metadata, save.Metadata))
	}
	if err != nil || min(h.cut, r.Least, r.Size) < 0 {
		return h, save, r.damaged()
	}
	for _, s := range r.Spans {
		if err := h.restoreSpan(ctx, kept, s); err != nil {
			return h, save, err
		}
	}
	if n, _ := kept.file.Read(make([]byte, 1)); n > 0 {
		return h, save, api.Errorf(api.Code_INVALID, target.Path, "%s has more bytes than its record says", kept.name)
	}
	return h, save, nil
}

func (r *record) damaged() error {
	return api.Errorf(api.Code_INVALID, string(r.Path), "the record is damaged")
}

func (h *Handle) restoreSpan(ctx context.Context, kept *keptFile, s keptSpan) error {
	if s.Start < 0 || s.End <= s.Start || s.End > api.MaxFile {
		return kept.record.damaged()
	}
	o := &h.written
	switch {
	case s.Held && s.Chunk != nil:
		return kept.record.damaged()
	case s.Held:
		o = &h.held
	case s.Append:
		o = &h.appended
	}
	if s.Chunk != nil {
		lease, err := h.files.Conn.ParseLease(s.WriteLease, api.MaxLease)
		o.insert(span{start: s.Start, end: s.End, upload: &chunkUpload{chunk: s.Chunk, lease: &lease}, at: s.At})
		return err
	}
	buffer := make([]byte, min(copyBytes, s.End-s.Start))
	for at := s.Start; at < s.End; at += copyBytes {
		part := buffer[:min(copyBytes, s.End-at)]
		if _, err := io.ReadFull(kept.file, part); err != nil {
			return fmt.Errorf("the kept bytes: %w", err)
		}
		if err := h.write(ctx, o, part, at); err != nil {
			return err
		}
	}
	return nil
}

// ResaveAll makes the saves that are kept in a local directory, the oldest first, and returns how many. It leaves those
// that are in use, those that were kept as Manual, and those that would overwrite what others have written since.
func (f *Files) ResaveAll(ctx context.Context, dir string) (saved int, err error) {
	records, err := recordsIn(dir, RecordSuffix)
	for _, record := range records {
		name := filepath.Join(dir, record.Name())
		made, failure := f.resaveUnasked(ctx, name)
		err = errors.Join(err, failure)
		switch {
		case made:
			saved++
		case api.CodeOf(failure).Transient():
			return saved, err
		}
	}
	return saved, err
}

// recordsIn returns the files of a directory that have a suffix, the oldest first.
func recordsIn(dir string, suffix string) (records []fs.FileInfo, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		// One that has gone meanwhile has been saved.
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == suffix {
			records = append(records, info)
		}
	}
	slices.SortFunc(records, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return records, err
}

func (f *Files) resaveUnasked(ctx context.Context, name string) (made bool, err error) {
	kept, err := openKept(name)
	switch {
	case errors.Is(err, errInUse) || errors.Is(err, os.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case kept.record.Manual || !f.Conn.IsSurelyTree(cmp.Or(kept.record.Identity, kept.record.Tree)):
		return false, kept.close()
	}
	_, err = f.resave(ctx, kept, "", true)
	return err == nil, err
}

// Report describes what Keep has left in a local directory. It starts with the paths of any saves that Keep has refused,
// which have no file.
func Report(dir string, unkept ...string) (*api.FailedSaves, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	machine, _ := os.Hostname() // It is only for people.
	report := &api.FailedSaves{Machine: reported(machine), Directory: reported(dir), TimeMs: time.Now().UnixMilli()}
	for _, path := range unkept[:min(len(unkept), api.MaxFailedSaveExamples)] {
		report.Examples = append(report.Examples, &api.FailedSave{Path: reported(path)})
	}
	report.Count = uint64(len(unkept))
	records, err := recordsIn(dir, RecordSuffix)
	if err != nil && len(unkept) == 0 { // A directory that refuses them may well be unreadable too.
		return nil, err
	}
	for _, info := range records {
		report.Count++
		if len(report.Examples) < api.MaxFailedSaveExamples {
			// If it is unreadable, it is reported with no path.
			record, _ := readRecord(filepath.Join(dir, info.Name()))
			name := strings.TrimSuffix(info.Name(), RecordSuffix)
			example := &api.FailedSave{File: reported(name), Path: reported(string(record.Path))}
			report.Examples = append(report.Examples, example)
		}
	}
	return report, nil
}

func reported(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxReported)], "?")
}

// Drop discards for good what Keep left in a local file.
func Drop(name string) error {
	kept, err := openKept(name)
	if err != nil {
		return err
	}
	return kept.remove()
}
