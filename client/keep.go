package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/filelock"
)

// Keep leaves two local files: the bytes, and a record that says where they belong.
//
// A later Keep must take their place in one step, or a crash would leave two records of the same appends.
// So it writes its bytes under another name, replaces the record with one that says so, and then
// renames the bytes. Whoever finds such a record, and those bytes, finishes the renaming.
//
// No one step reaches two directories. There, the former record counts as a save that may yet be made:
// the new one has a doubt that names it, until it has been removed. See withdraw.

// RecordSuffix is added to the name of a file that Keep made, for the record that says where its bytes belong.
const RecordSuffix = ".resave"

// keptRecord describes the unsaved changes of a Writer. It is stored as JSON.
type keptRecord struct {
	Path rawName `json:"path"`
	// Seen, unless it is 0, is a version at which the file that the changes were made to was at Path.
	Seen uint64 `json:"seen,omitempty"`
	// Base, if it is set, has the bytes that the changes lie over. Otherwise they are the whole file.
	Base     *place     `json:"over,omitempty"`
	OnPart   bool       `json:"on_part,omitempty"` // A dead writer had left that file unfinished.
	Cut      int64      `json:"cut"`
	Least    int64      `json:"least"`
	Spans    []keptSpan `json:"spans"`
	Metadata []byte     `json:"metadata"` // This is an encoded api.Metadata.
	Doubts   []*doubt   `json:"doubts,omitempty"`
	Stray    *doubt     `json:"stray,omitempty"`
	progress
	// Uncounted means that a stray may have taken this writer off its file's count. To do so again could finish for another.
	Uncounted bool `json:"uncounted,omitempty"`
	// Staged names the file, in the same directory, that has the bytes for as long as it exists.
	Staged rawName `json:"staged,omitempty"`
}

// progress is how far the writer of a kept file had come.
type progress struct {
	Open   bool   `json:"open,omitempty"`         // More was to be written.
	Marked bool   `json:"marked,omitempty"`       // The file counts this writer.
	Since  uint64 `json:"marked_since,omitempty"` // It has done so since this version.
	Last   uint64 `json:"marked_last,omitempty"`  // The mark was last set in this one.
	Held   uint64 `json:"marked_held,omitempty"`  // Its claim then stood at least until this one.
	// Until, unless it is 0, is the version in which a write in doubt took the writer off the count.
	Until uint64 `json:"marked_until,omitempty"`
	// Claimed means that it may have a claim there, which outlives it by some seconds.
	Claimed bool `json:"claimed,omitempty"`
	// Change, if it is set, is a write in doubt that would make the opposite of Marked true.
	Change  *doubt `json:"change,omitempty"`
	inquiry *inquiry
}

// learn takes in the version that applied the Change, or 0 if none did.
func (p *progress) learn(applied uint64) {
	switch {
	case applied == 0:
	case p.Change.Finishes:
		p.Marked, p.Until = false, applied
	default:
		p.Marked, p.Since = true, applied
	}
	p.Change = nil
}

// countedIn reports whether the file counted the writer in a version.
func (p *progress) countedIn(version uint64) bool {
	return p.Since <= version && (p.Marked || version < p.Until)
}

// NoteProgress tells the next Keep whether more may be written to the file, and with which mark. [Client.Resave]
// then leaves the file unfinished if it was open, and otherwise finishes it in that mark's place.
func (w *Writer) NoteProgress(open bool, m *Mark) {
	w.progress = m.progress(open)
	w.progress.Claimed = m.lease != nil
	// That covers the saves so far, and the mark may have been set again since.
	for _, d := range w.doubts {
		d.Finishes = false
	}
	if w.stray != nil {
		w.stray.Finishes = false
	}
}

// rawName is a name or path of any bytes. JSON would replace those that are not UTF-8, so it is written with Go's escapes.
type rawName string

func (n rawName) MarshalText() ([]byte, error) {
	quoted := strconv.Quote(string(n))
	return []byte(quoted[1 : len(quoted)-1]), nil
}

func (n *rawName) UnmarshalText(text []byte) error {
	name, err := strconv.Unquote(`"` + string(text) + `"`)
	*n = rawName(name)
	return err
}

// keptSpan has its bytes in a chunk if it names one. If not, they are the next in the kept file.
type keptSpan struct {
	Append     bool   `json:"append,omitempty"`
	Start      int64  `json:"start"`
	End        int64  `json:"end"`
	WriteLease string `json:"write_lease,omitempty"`
	Chunk      *Chunk `json:"chunk,omitempty"`
	At         int64  `json:"at,omitempty"`
}

// keptFile is a local file with unsaved bytes, and its record. The file is
// locked while it is open, so that only one process can be saving its changes.
type keptFile struct {
	name   string
	file   *os.File
	record keptRecord
}

// Keep is for changes that could not be saved to treePath. It copies the bytes that
// are in the spool to a new file in a local directory, and returns its name. For a
// small file that was written whole, that is the file itself. A record beside it
// says where those bytes belong, and names the chunks that are in the store
// already, which stay there for five days or more.
//
// A later Keep takes the place of both, and a save that succeeds removes them.
// Once the Writer is closed, [Client.Resave] can finish the save.
//
// If what an earlier Keep left in another directory cannot be removed, somebody may resave that.
// Until it can, the changes are as after a save whose outcome nobody can tell.
func (w *Writer) Keep(dir, treePath string, m Metadata) (name string, err error) {
	name, err = w.keep(dir, treePath, m)
	if q := w.progress.inquiry; q != nil && err == nil {
		q.kept.Store(new(name))
		q.tellRecord()
	}
	return name, err
}

func (w *Writer) keep(dir, treePath string, m Metadata) (name string, err error) {
	const longest = 200
	dir, err = filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	prefix := path.Base(treePath)
	file, err := os.CreateTemp(dir, prefix[:min(len(prefix), longest)]+".*")
	if err != nil {
		return "", err
	}
	kept := &keptFile{name: file.Name(), file: file}
	if err := w.fill(kept, treePath, m); err != nil {
		return "", errors.Join(err, kept.remove())
	}
	former := w.kept
	if former != nil && filepath.Dir(former.name) == dir && former.isCurrent() {
		return former.name, former.replaceWith(kept)
	}
	if former != nil {
		kept.record.Doubts = append(slices.Clip(w.doubts), &doubt{Path: former.record.Path, Kept: rawName(former.name)})
	}
	if err := kept.record.write(kept.name); err != nil {
		return "", errors.Join(err, kept.remove())
	}
	w.kept = kept
	switch {
	case former == nil:
	case former.retire():
		w.setDoubts(w.doubts)
	default:
		w.doubts = kept.record.Doubts
	}
	return kept.name, nil
}

// retire is remove, and reports whether it is certain that nobody can resave k any more.
// That its name leads nowhere does not show it: its directory may have been moved or unmounted.
func (k *keptFile) retire() bool {
	defer k.close()
	if os.Remove(k.name+RecordSuffix) != nil {
		var stat syscall.Stat_t
		return syscall.Fstat(int(k.file.Fd()), &stat) == nil && stat.Nlink == 0
	}
	if durable.SyncDir(filepath.Dir(k.name)) != nil {
		return false
	}
	_ = os.Remove(k.name) // Without their record, the bytes do no harm.
	return true
}

// withdraw is resolve for a doubt that names a former record of the changes. It removes
// that, unless a resave of it may have been applied. Known are the saves that the Writer knows of.
func (c *Client) withdraw(ctx context.Context, d *doubt, known []*doubt) error {
	d.unsettled = api.Errorf(ErrUnknown, string(d.Path), "these changes, or some, were also kept in %s, which may have been resaved or may yet be", d.Kept)
	former, err := openKept(string(d.Kept))
	if err != nil {
		return nil
	}
	defer former.close()
	for _, try := range append(former.record.Doubts, former.record.Stray) {
		if try == nil || try.Kept != "" || slices.ContainsFunc(known, try.sameWrite) {
			continue
		}
		outcome, err := c.resolve(ctx, try)
		if err != nil || outcome != nil || try.unsettled != nil {
			return err
		}
	}
	if former.retire() {
		d.unsettled = nil
	}
	return nil
}

// fill writes the bytes of a new kept file, and makes its record.
func (w *Writer) fill(kept *keptFile, treePath string, m Metadata) (err error) {
	if err := kept.lock(); err != nil {
		return err
	}
	record := &kept.record
	*record = keptRecord{Path: rawName(treePath), Cut: w.cut, Least: w.least, Doubts: w.doubts, Stray: w.stray, progress: w.progress}
	base := place{rawName(w.base.path), w.base.version}
	for _, p := range []place{base, w.found} {
		if p.Path == record.Path {
			record.Seen = max(record.Seen, p.Version)
		}
	}
	if w.baseEnd() > 0 {
		record.Base = &base
		record.OnPart = w.onPart
	}
	record.Metadata, err = proto.Marshal(m.message())
	if err != nil {
		return err
	}
	record.Spans, err = w.keepSpans(kept.file)
	if err != nil {
		return err
	}
	return durable.Sync(kept.file)
}

// replaceWith gives k the bytes and the record of a kept file in the same directory, whose record has not been written.
func (k *keptFile) replaceWith(next *keptFile) error {
	dir := filepath.Dir(k.name)
	next.record.Staged = rawName(filepath.Base(next.name))
	if err := durable.SyncDir(dir); err != nil {
		return errors.Join(err, next.remove())
	}
	if err := next.record.put(k.name); err != nil {
		return errors.Join(err, next.remove())
	}
	former := k.file
	defer former.Close() // Its lock guards the name until the renaming.
	k.file = next.file
	k.record = next.record
	if err := durable.SyncDir(dir); err != nil {
		return err
	}
	return os.Rename(next.name, k.name)
}

func (w *Writer) dropKept() {
	if w.kept != nil {
		_ = w.kept.remove() // If the record stays, its doubt still keeps its appends from being made twice.
		w.kept = nil
	}
}

func (k *keptFile) lock() error  { return filelock.Take(k.file) }
func (k *keptFile) close() error { return filelock.Close(k.file) }

// remove takes the record away durably, and only then the bytes.
func (k *keptFile) remove() error {
	err := os.Remove(k.name + RecordSuffix)
	if err == nil {
		err = durable.SyncDir(filepath.Dir(k.name))
	}
	if err == nil || errors.Is(err, os.ErrNotExist) {
		err = os.Remove(k.name)
	}
	return errors.Join(err, k.close())
}

// needsLease reports whether there is a record that names chunks.
func (k *keptFile) needsLease() bool {
	return k != nil && slices.ContainsFunc(k.record.Spans, func(s keptSpan) bool { return s.Chunk != nil })
}

// noteDoubts records, if there is a record, the saves that may have been applied or are about to be sent.
func (k *keptFile) noteDoubts(doubts []*doubt) error {
	if k == nil {
		return nil
	}
	k.record.Doubts = doubts
	return k.record.write(k.name)
}

func (w *Writer) keepSpans(file *os.File) (spans []keptSpan, err error) {
	_ = w.uploader.wait() // An upload that failed still has its bytes in the spool.
	for _, o := range w.overlays() {
		for _, s := range o.spans {
			kept := keptSpan{Append: o == &w.appended, Start: s.start, End: s.end}
			if u := s.upload; u != nil && u.bytes == nil {
				kept.WriteLease = u.writeLease.ID()
				kept.Chunk = u.chunk
				kept.At = s.at
			} else if err := w.copySpan(file, o, s); err != nil {
				return nil, err
			}
			spans = append(spans, kept)
		}
	}
	return spans, nil
}

func (w *Writer) copySpan(to io.Writer, o *overlay, s span) error {
	buffer := make([]byte, min(s.length(), copyBytes))
	for at := s.start; at < s.end; at += copyBytes {
		part := s.clip(at, at+copyBytes)
		if err := w.readSpan(o, part, buffer[:part.length()]); err != nil {
			return err
		}
		if _, err := to.Write(buffer[:part.length()]); err != nil {
			return err
		}
	}
	return nil
}

// write replaces the record of a kept file, durably and in one step.
func (r *keptRecord) write(name string) error {
	if err := r.put(name); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(name))
}

// put is write without the last sync. If it fails, the record is as it was.
func (r *keptRecord) put(name string) error {
	file, err := os.OpenFile(name+RecordSuffix+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(r)
	err = errors.Join(err, durable.Sync(file), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), name+RecordSuffix)
}

// openKept locks a file that Keep made, and reads its record.
func openKept(name string) (*keptFile, error) {
	name = strings.TrimSuffix(name, RecordSuffix)
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	kept := &keptFile{name: name, file: file}
	if err := kept.load(); err != nil {
		return nil, errors.Join(err, kept.close())
	}
	if kept.record.Staged == "" {
		return kept, nil
	}
	err = os.Rename(filepath.Join(filepath.Dir(name), filepath.Base(string(kept.record.Staged))), name)
	if errors.Is(err, os.ErrNotExist) && kept.isCurrent() {
		return kept, nil
	}
	_ = kept.close() // It was only read.
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return openKept(name)
}

// isCurrent reports whether the name still leads to the file that was opened.
func (k *keptFile) isCurrent() bool {
	opened, errOpened := k.file.Stat()
	named, errNamed := os.Stat(k.name)
	return errOpened == nil && errNamed == nil && os.SameFile(opened, named)
}

func (k *keptFile) load() error {
	if err := k.lock(); err != nil {
		return fmt.Errorf("%s: the program that wrote it, or another, may still save it: %w", k.name, err)
	}
	encoded, err := os.ReadFile(k.name + RecordSuffix)
	if err != nil {
		return err
	}
	values := json.NewDecoder(bytes.NewReader(encoded))
	if err := values.Decode(&k.record); err != nil {
		return fmt.Errorf("%s%s: %w", k.name, RecordSuffix, err)
	}
	var answer markAnswer
	if values.Decode(&answer) == nil && answer.Change.sameWrite(k.record.Change) {
		k.record.learn(answer.Applied)
	}
	return nil
}
