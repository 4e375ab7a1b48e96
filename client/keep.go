package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
)

// RecordSuffix is added to the name of a file that Keep made, for the record that says where its bytes belong.
const RecordSuffix = ".resave"

// keptRecord describes the unsaved changes of a Writer. It is stored as JSON.
type keptRecord struct {
	Path string `json:"path"`
	// Partial means that the changes make sense only on top of the file that they were made to.
	Partial bool `json:"partial"`
	// Base, unless it is 0, is a version at which that file was at Path.
	Base     uint64     `json:"base,omitempty"`
	Cut      int64      `json:"cut"`
	Least    int64      `json:"least"`
	Spans    []keptSpan `json:"spans"`
	Metadata Metadata   `json:"metadata"`
	Doubt    *doubt     `json:"doubt,omitempty"`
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
	file   *os.File
	record keptRecord
}

// Keep is for changes that could not be saved to treePath. It copies the bytes that
// are in the spool to a new file in a local directory, and returns its name. For a
// small file that was written whole, that is the file itself. A record beside it
// says where those bytes belong, and names the chunks that are in the store
// already, which stay there for five days or more.
//
// A later Keep, or a save that succeeds, removes both. Once the Writer is closed, [Client.Resave] can finish the save.
func (w *Writer) Keep(dir, treePath string, m Metadata) (name string, err error) {
	const longest = 200
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	prefix := path.Base(treePath)
	file, err := os.CreateTemp(dir, prefix[:min(len(prefix), longest)]+".*")
	if err != nil {
		return "", err
	}
	kept := &keptFile{file: file, record: keptRecord{
		Path: treePath, Partial: w.baseEnd() > 0 && !w.OnlyAppended(), Cut: w.cut, Least: w.least, Metadata: m, Doubt: w.doubt,
	}}
	if kept.record.Partial && treePath == w.base.path {
		kept.record.Base = w.base.version
	}
	if err := w.fill(kept); err != nil {
		return "", errors.Join(err, kept.remove())
	}
	w.dropKept()
	w.kept = kept
	return file.Name(), nil
}

func (w *Writer) fill(kept *keptFile) (err error) {
	if err := kept.lock(); err != nil {
		return err
	}
	kept.record.Spans, err = w.keepSpans(kept.file)
	if err != nil {
		return err
	}
	if err := durable.Sync(kept.file); err != nil {
		return err
	}
	return kept.record.write(kept.file.Name())
}

func (w *Writer) dropKept() {
	if w.kept != nil {
		_ = w.kept.remove() // If the record stays, its doubt still keeps its appends from being made twice.
		w.kept = nil
	}
}

func (k *keptFile) lock() error {
	return syscall.Flock(int(k.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func (k *keptFile) remove() error {
	err := os.Remove(k.file.Name() + RecordSuffix)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, os.Remove(k.file.Name()), k.file.Close())
}

// needsLease reports whether there is a record that names chunks.
func (k *keptFile) needsLease() bool {
	return k != nil && slices.ContainsFunc(k.record.Spans, func(s keptSpan) bool { return s.Chunk != nil })
}

// noteDoubt records, if there is a record, the identity of a save that is about to be sent.
func (k *keptFile) noteDoubt(d *doubt) error {
	if k == nil {
		return nil
	}
	k.record.Doubt = d
	return k.record.write(k.file.Name())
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
	file, err := os.OpenFile(name+RecordSuffix+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(r)
	err = errors.Join(err, durable.Sync(file), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), name+RecordSuffix); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(name))
}

// Resave saves what [Writer.Keep] left in a local file, and then removes that.
// The changes go to treePath or, if that is empty, where they were meant for. In that
// case, changes to part of a file fail with ErrConflict if another file has taken its name.
// Bytes that they overwrite go to the trash. However often Resave is tried, it
// never appends twice: where it cannot tell, it fails with ErrUnknown.
func (c *Client) Resave(ctx context.Context, name, treePath string) (Saved, error) {
	kept, err := openKept(name)
	if err != nil {
		return Saved{}, err
	}
	w := c.NewWriter(ctx, treePath, 0, 0, WriterOptions{})
	defer w.Close()
	w.kept = kept
	record := &kept.record
	w.doubt = record.Doubt
	if earlier, err := w.resolveDoubt(); err != nil || earlier.Version != 0 {
		return earlier, err
	}
	if err := w.restore(record, kept.file); err != nil {
		return Saved{}, err
	}
	tx := c.Begin()
	if treePath == "" && record.Base != 0 {
		tx.IfSame(record.Path, record.Base)
	}
	return w.SaveTo(tx, cmp.Or(treePath, record.Path), SaveOptions{Create: !record.Partial, Trash: true, Metadata: record.Metadata})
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
			return api.Errorf(ErrInvalid, record.Path, "the record is damaged")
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
