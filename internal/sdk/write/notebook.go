package write

import (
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
	// noteSize is the room for one note. Most of it stays a hole.
	noteSize = 32 << 10
)

// Notebook lists the finishes that are under way, so that [Files.FinishNoted] can make them if this process dies.
// It is one locked local file, with a slot for each. A note costs two writes, and no sync.
// It is safe for concurrent use.
type Notebook struct {
	Dir string

	mu   sync.Mutex
	file *os.File // The first note makes it.
	end  int64
	free []int64
}

// note is stored as JSON. A slot that has none starts with a zero.
type note struct {
	Tree   string `json:"tree"`
	Finish []byte `json:"finish"` // This is an encoded api.Op.
}

// Note records that a handle which settles, and has saved all, is about to finish its file.
// Call erase once it has, or has kept that save.
func (b *Notebook) Note(ctx context.Context, h *Handle) (erase func(), err error) {
	save := &api.Save{Writer: h.writer.name, Number: h.writer.next(), Stage: api.Save_FINISHED}
	if h.writer.doubted {
		save.Stage = api.Save_RESTING
	}
	ops, err := h.address(ctx, request{}, &api.Patch{Save: save})
	if err != nil {
		return nil, err
	}
	finish, err := proto.Marshal(ops[0])
	if err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(note{h.files.Conn.Tree(), finish}) // It cannot fail.
	if len(encoded) > noteSize {
		return nil, api.Errorf(api.Code_INVALID, "", "the path is too long for a note")
	}
	file, slot, err := b.takeSlot()
	if err != nil {
		return nil, err
	}
	erase = func() {
		_, _ = file.WriteAt([]byte{0}, slot) // A finish does no harm if it is made again.
		b.mu.Lock()
		defer b.mu.Unlock()
		b.free = append(b.free, slot)
	}
	if _, err := file.WriteAt(encoded, slot); err != nil {
		erase()
		return nil, err
	}
	return erase, nil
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
		b.end += noteSize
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
	if int64(len(b.free))*noteSize == b.end {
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
	for slot := int64(0); slot < end; slot += noteSize {
		var n note
		var finish api.Op
		if json.NewDecoder(io.NewSectionReader(file, slot, noteSize)).Decode(&n) != nil {
			continue // It was erased, or cut short by a crash.
		}
		if n.Tree != f.Conn.Tree() {
			return 0, nil
		}
		if err := proto.Unmarshal(n.Finish, &finish); err != nil {
			return finished, err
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
		if _, err := file.WriteAt([]byte{0}, slot); err != nil {
			return finished, err
		}
	}
	if refusals != nil {
		return finished, refusals
	}
	return finished, os.RemoveAll(name)
}
