package write

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/filelock"
)

// Keep leaves two local files: the bytes, and a record that describes the handle's next save.
//
// A later Keep must take their place in one step, or a crash would leave two different saves with one number.
// So it writes its bytes under another name, replaces the record with one that says so, and then
// renames the bytes. Whoever finds such a record, and those bytes, finishes the renaming.

const (
	// RecordSuffix is added to the name of a file that Keep made, for its record.
	RecordSuffix = ".resave"
	// recordFormat is that of the records that are written. See oldrecords.go for the earlier ones.
	recordFormat = 3
)

// record describes a save. It is stored as JSON.
type record struct {
	Format int    `json:"format"`
	Tree   string `json:"tree"` // Mounts of several trees may share a directory.
	// Identity tells the tree from the restores of its backups, which get the save only if a person asks for that.
	Identity string `json:"identity,omitempty"`
	// The file was at Path in the version Seen. That is 0 if there was no file yet.
	Path rawName `json:"path"`
	Seen uint64  `json:"seen,omitempty"`
	ID   []byte  `json:"id,omitempty"`
	Born uint64  `json:"born,omitempty"`
	// Opened says who had the file open, if the mount is for several users.
	Opened *api.Opened `json:"opened,omitempty"`
	// Over, if it is set, has the bytes that the changes lie over. Otherwise they are the whole file.
	Over        *place `json:"over,omitempty"`
	Size        int64  `json:"size,omitempty"` // This is the size of that.
	Base        uint64 `json:"base_version,omitempty"`
	BaseContent uint64 `json:"base_content,omitempty"`

	// These two are as in api.Save.
	AsLeft *api.FileState `json:"as_left,omitempty"`
	Stays  bool           `json:"stays,omitempty"`
	// OwnAppends says that the appends are for the writer's own content alone, and do not follow the name.
	OwnAppends bool `json:"own_appends,omitempty"`

	EditedIn uint64 `json:"edited_in,omitempty"`
	Sent     *sent  `json:"sent,omitempty"`

	Writer  uint64 `json:"writer"`
	Last    uint64 `json:"last"` // The save has the next number after this.
	Edited  uint64 `json:"edited,omitempty"`
	Since   uint64 `json:"since,omitempty"`
	Open    bool   `json:"open,omitempty"` // More was to be written, so the file stays unfinished.
	Rewrite bool   `json:"rewrite,omitempty"`
	Manual  bool   `json:"manual,omitempty"`
	// Unsure means that the appends may have been made to a file where no number would show it.
	Unsure bool      `json:"unsure,omitempty"`
	Tried  *firstTry `json:"tried,omitempty"` // This may have made the file.
	// MeantFor is set if the changes were last sent to a path that may not be their own file's. Whole is as in Destination.
	MeantFor rawName `json:"meant_for,omitempty"`
	Whole    bool    `json:"whole,omitempty"`

	Cut          json.Number `json:"cut,string"`
	Least        int64       `json:"least"`
	Spans        []keptSpan  `json:"spans"`
	Metadata     []byte      `json:"metadata"` // This is an encoded api.Metadata.
	MtimeOfWrite bool        `json:"mtime_of_write,omitempty"`
	// Old is set only if the record has been converted from an earlier format.
	Old oldTerms `json:"old,omitzero"`
	// Staged names the file, in the same directory, that has the bytes for as long as it exists.
	Staged rawName `json:"staged,omitempty"`
}

// place is a path, and a version at which it led to a file.
type place struct {
	Path    rawName `json:"path"`
	Version uint64  `json:"version"`
}

func (t Target) place() place { return place{rawName(t.Path), t.Version} }

// keptSpan has its bytes in a chunk if it names one. If not, they are the next in the kept file.
type keptSpan struct {
	Append     bool       `json:"append,omitempty"`
	Held       bool       `json:"held,omitempty"` // It belongs to the save after this one: see held.go.
	Start      int64      `json:"start"`
	End        int64      `json:"end"`
	WriteLease string     `json:"write_lease,omitempty"`
	Chunk      *api.Chunk `json:"chunk,omitempty"`
	At         int64      `json:"at,omitempty"`
}

// rawName is a path of any bytes. JSON would replace those that are not UTF-8, so it is written with Go's escapes.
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

// readRecord reads a record of any format that it knows.
func readRecord(name string) (record, error) {
	encoded, err := os.ReadFile(name)
	if err != nil {
		return record{}, err
	}
	var header struct {
		Format int `json:"format"`
	}
	var r record
	err = json.NewDecoder(bytes.NewReader(encoded)).Decode(&header)
	switch {
	case err != nil:
	case header.Format > recordFormat:
		return r, api.Errorf(api.Code_TOO_NEW, "", "%s has format %d: use a newer coppice", name, header.Format)
	case header.Format < recordFormat:
		r, err = readOldRecord(name, encoded)
	default:
		err = json.NewDecoder(bytes.NewReader(encoded)).Decode(&r)
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

// keptFile is a local file with unsaved bytes, and its record. The file is
// locked while it is open, so that only one process can be saving its changes.
type keptFile struct {
	name   string
	file   *os.File
	record record
}

// needsLease reports whether there is a record that names chunks.
func (k *keptFile) needsLease() bool {
	return k != nil && slices.ContainsFunc(k.record.Spans, func(s keptSpan) bool { return s.Chunk != nil })
}

var errFewDescriptors = errors.New("the last descriptors of the process are left for the connections that saves need")

// newKept makes and locks a file in dir, with the record of the handle's next save but for its spans.
func (h *Handle) newKept(dir string, o SaveOptions) (*keptFile, error) {
	const longest = 200
	metadata, errEncoding := proto.Marshal(o.Metadata)
	dir, errPath := filepath.Abs(dir)
	if err := errors.Join(errEncoding, errPath, durable.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	prefix := path.Base(h.ref().Path)
	file, err := os.CreateTemp(dir, prefix[:min(len(prefix), longest)]+".*")
	if err != nil {
		return nil, err
	}
	if o.Stage == api.Save_WRITING && isAmongLastDescriptors(file) { // It would stay open for as long as the handle.
		return nil, errors.Join(errFewDescriptors, file.Close(), os.Remove(file.Name()))
	}
	h.renew()
	b, w, ref := &h.base, &h.writer, h.ref()
	kept := &keptFile{name: file.Name(), file: file, record: record{
		Format: recordFormat, Tree: h.files.Conn.Tree(), Identity: h.files.Conn.TreeIdentity(),
		Path: rawName(ref.Path), Seen: ref.Version, ID: ref.Id, Born: b.Entry.GetBorn(),
		Size: b.size, Base: h.seen, BaseContent: h.seenContent,
		Writer: w.name, Last: w.last, Edited: w.edited, Since: w.since,
		Open: o.Stage == api.Save_WRITING, Rewrite: h.rewrite, Manual: o.Manual,
		Unsure: h.doubt != nil && h.doubt.to != nil && !h.doubt.first && h.appended.end() > 0,
		Cut:    json.Number(strconv.FormatInt(h.cut, 10)), Least: h.least, Metadata: metadata,
		Tried: h.firstTry(), AsLeft: h.asLeft(), Stays: h.stays(), EditedIn: w.editedIn,
		Sent: h.sent, MtimeOfWrite: o.MtimeOfWrite,
	}}
	kept.record.Opened = h.opened(o.Metadata)
	kept.record.OwnAppends = h.appendsToOwnOutput()
	if to := h.otherDestination(o.MeantFor); to != nil {
		kept.record.MeantFor, kept.record.Whole = rawName(to.Path), to.Whole
	}
	if h.baseEnd() > 0 {
		kept.record.Over = &place{rawName(b.Path), b.Version}
	}
	if err := filelock.Take(file); err != nil {
		return nil, errors.Join(err, kept.remove())
	}
	return kept, nil
}

// appendsToOwnOutput reports whether the next save has appends that a content which has replaced the base must not get.
func (h *Handle) appendsToOwnOutput() bool {
	return !h.options.Settle && h.appended.end() > 0 && h.cut != 0 && (h.shaped || !h.OnlyAppended())
}

// otherDestination returns where the changes were last sent, unless that is sure to be the handle's own file.
func (h *Handle) otherDestination(refused *Destination) *Destination {
	to := refused
	if h.doubt != nil {
		to = h.doubt.to
	}
	if to == nil {
		return nil
	}
	takesAway := func(op *api.Op) bool { return op.GetMove() != nil || op.GetRemove() != nil }
	mayHaveLeft := h.doubt != nil && h.base.Version != 0 && slices.ContainsFunc(to.Before, takesAway)
	if to.Path == h.base.Path && !mayHaveLeft {
		return nil
	}
	return to
}

// Keep is for a save that has failed. It copies the bytes that are in the spool to a new file in a local directory,
// and returns its name. For a small file that was written whole, that is the file itself. A record beside it says
// where those bytes belong, and names the chunks that are in the store already, which stay there for five days or more.
//
// A later Keep takes the place of both, and a save that succeeds removes them.
// Once the handle is closed, [Files.Resave] can make the save.
func (h *Handle) Keep(dir string, o SaveOptions) (name string, err error) {
	former := h.kept
	inPlace := former != nil && former.isCurrent()
	if inPlace {
		dir = filepath.Dir(former.name)
	}
	kept, err := h.newKept(dir, o)
	if err != nil {
		return "", err
	}
	if err := h.keepSpans(kept); err != nil {
		return "", errors.Join(err, kept.remove())
	}
	if inPlace {
		return former.name, former.replaceWith(kept)
	}
	if err := kept.record.write(kept.name); err != nil {
		return "", errors.Join(err, kept.remove())
	}
	if former != nil {
		former.spoil()
		_ = former.remove() // It is of no use to anybody any more.
	}
	h.kept = kept
	return kept.name, nil
}

// spoilt ends bytes that a later Keep has replaced while their directory was out of reach.
const spoilt = "\nThese bytes were kept again elsewhere, by the writer %d.\n"

func (k *keptFile) spoil() {
	if _, err := fmt.Fprintf(k.file, spoilt, k.record.Writer); err == nil {
		_ = durable.Sync(k.file)
	}
}

func (k *keptFile) isSpoilt() bool {
	want := fmt.Appendf(nil, spoilt, k.record.Writer)
	got := make([]byte, len(want))
	if info, err := k.file.Stat(); err == nil {
		_, _ = k.file.ReadAt(got, info.Size()-int64(len(got))) // If that fails, got stays zeros.
	}
	return bytes.Equal(got, want)
}

// reopen comes before anything more is written. A record must not then say that the file is whole.
func (h *Handle) reopen() {
	k := h.kept
	if k == nil || k.record.Open {
		return
	}
	k.record.Open = true
	_ = k.record.write(k.name) // A full disk must not stop the save that would make room on it.
}

// dropKept follows a save that has succeeded.
func (h *Handle) dropKept() {
	k := h.kept
	if k == nil {
		return
	}
	if k.remove() != nil {
		h.writer.doubted = true // Somebody may yet send it.
	}
	h.kept = nil
}

// keepSpans writes the bytes of a new kept file durably, and lists them in its record.
func (h *Handle) keepSpans(k *keptFile) error {
	if err := h.writeSpans(k); err != nil {
		return err
	}
	return durable.Sync(k.file)
}

func (h *Handle) writeSpans(k *keptFile) error {
	for _, o := range []*overlay{&h.written, &h.appended, &h.held} {
		for _, s := range o.spans {
			kept := keptSpan{Append: o == &h.appended, Held: o == &h.held, Start: s.start, End: s.end}
			if err := k.keepSpan(&kept, o, s); err != nil {
				return err
			}
			k.record.Spans = append(k.record.Spans, kept)
		}
	}
	return nil
}

func (k *keptFile) keepSpan(kept *keptSpan, o *overlay, s span) error {
	write := func(data []byte, _ int64) error {
		_, err := k.file.Write(data)
		return err
	}
	if s.upload == nil {
		return o.bytesOf(s).each(0, s.length(), write)
	}
	if local := s.upload.local(); local != nil {
		defer local.release()
		return local.each(s.at, s.length(), write)
	}
	kept.WriteLease = s.upload.lease.String()
	kept.Chunk = s.upload.chunk
	kept.At = s.at
	return nil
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

// write replaces the record of a kept file, durably and in one step.
func (r *record) write(name string) error {
	if err := r.put(name); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(name))
}

// put is write without the last sync. If it fails, the record is as it was.
func (r *record) put(name string) error {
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

// errInUse is the failure to open a kept file that another has open.
var errInUse = errors.New("the program that wrote it, or another, may still save it")

// openKept locks a file that Keep made, and reads its record.
func openKept(name string) (*keptFile, error) {
	kept, err := openCurrent(name)
	if err == nil && kept.isSpoilt() {
		return nil, errors.Join(fmt.Errorf("%s was kept again elsewhere: %w", name, os.ErrNotExist), kept.remove())
	}
	return kept, err
}

// openCurrent also finishes the renaming of staged bytes.
func openCurrent(name string) (*keptFile, error) {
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
	return openCurrent(name)
}

// isCurrent reports whether the name still leads to the file that was opened.
func (k *keptFile) isCurrent() bool {
	opened, errOpened := k.file.Stat()
	named, errNamed := os.Stat(k.name)
	return errOpened == nil && errNamed == nil && os.SameFile(opened, named)
}

func (k *keptFile) load() (err error) {
	if err := filelock.Take(k.file); err != nil {
		return fmt.Errorf("%s: %w: %w", k.name, errInUse, err)
	}
	k.record, err = readRecord(k.name + RecordSuffix)
	return err
}
