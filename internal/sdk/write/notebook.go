package write

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/filelock"
)

const (
	notebookSuffix = ".finishes"
	// slotSize is the room for some notes. Most of it stays a hole.
	slotSize = 32 << 10
)

// Notebook lists the finishes that are under way, so that [Files.FinishNoted] can make them if this process dies.
// It is one locked local file, which is never synced.
// It is safe for concurrent use.
type Notebook struct {
	Dir string

	mu   sync.Mutex
	file *os.File // The first note makes it.
	end  int64
	free []int64
}

// note is stored as JSON. The notes of a slot follow each other, and end with a zero.
type note struct {
	Format int    `json:"format"` // It is as in a record.
	Tree   string `json:"tree"`
	Finish []byte `json:"finish"` // This is an encoded api.Op.
}

// Notes is some notes in a Notebook, which are erased together. It is not safe for concurrent use.
type Notes struct {
	book  *Notebook
	file  *os.File
	slots []int64
	used  int // So much of the last slot is taken.
}

// NewNotes returns Notes that are empty.
func (b *Notebook) NewNotes() *Notes { return &Notes{book: b, used: slotSize} }

// Add records that handles which settle, and have saved all, are about to finish their files.
func (n *Notes) Add(handles ...*Handle) (failure error) {
	var unwritten []byte
	for _, h := range handles {
		encoded, err := h.note()
		if err == nil && n.used+len(unwritten)+len(encoded) >= slotSize {
			err = errors.Join(n.write(unwritten), n.nextSlot())
			unwritten = nil
		}
		if err != nil {
			failure = err
			continue
		}
		unwritten = append(unwritten, encoded...)
	}
	return errors.Join(failure, n.write(unwritten))
}

func (n *Notes) write(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if _, err := n.file.WriteAt(append(encoded, 0), n.slots[len(n.slots)-1]+int64(n.used)); err != nil {
		return err
	}
	n.used += len(encoded)
	return nil
}

func (n *Notes) nextSlot() error {
	file, slot, err := n.book.takeSlot()
	if err != nil {
		return err
	}
	n.file = file
	n.slots = append(n.slots, slot)
	n.used = 0
	return nil
}

// Erase ends the notes, once their finishes have been made or kept.
func (n *Notes) Erase() {
	for _, slot := range n.slots {
		_, _ = n.file.WriteAt([]byte{0}, slot) // A finish does no harm if it is made again.
	}
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	n.book.free = append(n.book.free, n.slots...)
}

// CanBeNoted reports whether a finish would leave the file with all of the handle's changes.
// A save in doubt does not matter if it only names the writer.
func (h *Handle) CanBeNoted() bool {
	r := h.doubt
	return !h.Dirty() && (r == nil || (len(r.copying) == 0 && !r.Partial && r.Metadata == nil))
}

// note returns the encoded note of the handle's finish.
func (h *Handle) note() ([]byte, error) {
	save := &api.Save{Writer: h.writer.name, Number: h.writer.next(), Stage: api.Save_FINISHED}
	if h.writer.doubted {
		save.Stage = api.Save_RESTING
	}
	if h.doubt != nil {
		save.Number++ // Otherwise it would count as a repeat of that save.
	}
	save.Sent = h.describeSent(editList{}, request{})
	ops, err := h.address(context.Background(), request{}, &api.Patch{Save: save}) // That needs no request.
	if err != nil {
		return nil, err
	}
	finish, err := proto.Marshal(ops[0])
	if err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(note{recordFormat, h.files.Conn.TreeIdentity(), finish}) // It cannot fail.
	if len(encoded) >= slotSize {
		return nil, api.Errorf(api.Code_INVALID, "", "the path is too long for a note")
	}
	return encoded, nil
}

// OnlyNamed reports whether all that the handle has left to do is to take its name off the file.
func (h *Handle) OnlyNamed() bool {
	inOrder := !h.writer.doubted && !h.overtaken && !h.detached && h.kept == nil
	return inOrder && !h.Unsaved() && h.writer.stage == api.Save_WRITING
}

// PlainFinish returns the finish of a handle that is OnlyNamed. It is refused if the file has been removed or
// replaced, and Save then settles that. If it succeeds, the handle can only be closed.
func (h *Handle) PlainFinish() *api.Op {
	w := &h.writer
	save := &api.Save{Writer: w.name, Number: w.next(), Stage: api.Save_FINISHED, Born: h.base.Entry.GetBorn()}
	h.describeBase(request{}, save)
	return h.bare(save)
}

func (b *Notebook) takeSlot() (_ *os.File, slot int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil {
		if err := b.create(); err != nil {
			return nil, 0, err
		}
	}
	if len(b.free) == 0 {
		b.free = append(b.free, b.end)
		b.end += slotSize
	}
	slot = b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	return b.file, slot, nil
}

func (b *Notebook) create() error {
	if err := os.MkdirAll(b.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(b.Dir, "*"+notebookSuffix)
	if err != nil {
		return err
	}
	if err := filelock.Take(file); err != nil {
		return errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	b.file = file
	return nil
}

// Close removes the notebook, unless it has notes left.
func (b *Notebook) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil {
		return nil
	}
	var err error
	if int64(len(b.free))*slotSize == b.end {
		err = os.Remove(b.file.Name())
	}
	return errors.Join(err, filelock.Close(b.file))
}

// FinishNoted makes the finishes in the notebooks that ended processes have left in a directory, and returns how many.
func (f *Files) FinishNoted(ctx context.Context, dir string) (finished int, err error) {
	books, err := recordsIn(dir, notebookSuffix)
	for _, book := range books {
		if book.Size() == 0 {
			continue // Its maker may be about to lock it.
		}
		count, failure := f.finishNotedIn(ctx, filepath.Join(dir, book.Name()))
		finished += count
		err = errors.Join(err, failure)
	}
	return finished, err
}

func (f *Files) finishNotedIn(ctx context.Context, name string) (finished int, err error) {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, filelock.Close(file)) }()
	if inUse := filelock.Take(file) != nil; inUse {
		return 0, nil
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	var refusals error
	for slot := int64(0); slot < end; slot += slotSize {
		for notes := json.NewDecoder(io.NewSectionReader(file, slot, slotSize)); ; {
			var n note
			var finish api.Op
			start := notes.InputOffset()
			if notes.Decode(&n) != nil {
				break // The rest was erased, or cut short by a crash.
			}
			if !f.Conn.IsSurelyTree(n.Tree) {
				return 0, nil
			}
			if err := proto.Unmarshal(n.Finish, &finish); err != nil {
				return finished, err
			}
			if n.Format < recordFormat {
				upgradeFinish(&finish)
			}
			switch _, err := f.Conn.Apply(ctx, &finish); {
			case err == nil:
				finished++
			case api.CodeOf(err).Transient():
				return finished, err
			case errors.Is(err, api.Code_DENIED) || errors.Is(err, api.Code_FENCED):
				refusals = errors.Join(refusals, err) // Another mount on this spool may be able to make it.
				continue
			}
			blank := bytes.Repeat([]byte{' '}, int(notes.InputOffset()-start))
			if _, err := file.WriteAt(blank, slot+start); err != nil {
				return finished, err
			}
		}
	}
	if refusals != nil {
		return finished, refusals
	}
	return finished, os.RemoveAll(name)
}
