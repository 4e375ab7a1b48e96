package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/read"
)

// File reads one file as it was at one version, whatever happens to its path
// later. ReadAt is safe for concurrent use; Read, Seek and WriteTo share an offset.
type File struct {
	ctx    context.Context
	file   *read.File
	stop   func() bool // It keeps the end of the context from closing the file.
	offset int64
	end    int64 // where Read and WriteTo stop
}

// Open opens a file for reading. The context bounds all its reads too. A large
// file that stays open pins its version, so Close it.
// One that is unfinished fails with [ErrUnfinished], after [View.AwaitFinish].
func (v View) Open(ctx context.Context, path string) (*File, error) {
	content, err := v.readStart(ctx, path)
	if err != nil {
		return nil, err
	}
	return v.client.newFile(ctx, path, content), nil
}

// maxReadFile bounds what ReadFile allocates. A sparse file of any size costs its writer nothing.
const maxReadFile = 4 << 30

// ReadFile returns the whole of a file. If there is none, Info.Version still tells when that was so.
// It refuses a file of over 4 GiB with [ErrInvalid]: use [View.Open].
func (v View) ReadFile(ctx context.Context, path string) ([]byte, Info, error) {
	for tries := 1; ; tries++ {
		data, info, err := v.readFile(ctx, path)
		// The caller has asked for no version in particular, and has been given nothing of the one that has gone.
		if v.at != nil || !errors.Is(err, ErrExpired) || tries == read.MaxExpiries {
			return data, info, err
		}
	}
}

func (v View) readFile(ctx context.Context, path string) ([]byte, Info, error) {
	content, err := v.readStart(ctx, path)
	info := Info{Entry: content.GetEntry(), Version: content.GetVersion()}
	if err != nil || isInline(content) {
		return content.GetData(), info, err
	}
	f := v.client.newFile(ctx, path, content)
	defer f.Close()
	if f.Size() > maxReadFile {
		return nil, info, api.Errorf(ErrInvalid, path,
			"its %d bytes are too many to read into memory at once", f.Size())
	}
	data := make([]byte, f.Size())
	if _, err := f.ReadAt(data, 0); err != nil {
		return nil, info, err
	}
	return data, info, nil
}

// readStart is the first read of a file, which refuses one that is unfinished unless the view allows that.
func (v View) readStart(ctx context.Context, path string) (*api.Content, error) {
	content, err := v.client.reader.Start(ctx, &api.Read{Path: path, At: v.selector()})
	if err == nil && content.Entry.Unfinished && !v.unfinished && v.AwaitFinish(ctx, path) {
		content, err = v.client.reader.Start(ctx, &api.Read{Path: path, At: v.selector()})
	}
	if err == nil && content.Entry.Unfinished && !v.unfinished {
		return &api.Content{Version: content.Version, Entry: content.Entry}, UnfinishedError(path)
	}
	return content, err
}

// UnfinishedError is the refusal to pass an unfinished file off as whole. It matches ErrUnfinished.
func UnfinishedError(path string) error {
	return api.Errorf(ErrUnfinished, path, "it was still being written, or its writer had died")
}

func isInline(content *api.Content) bool { return uint64(len(content.Data)) == content.Entry.Size }

func (c *Client) newFile(ctx context.Context, path string, content *api.Content) *File {
	file := c.reader.FileOf(&api.Read{Path: path}, content)
	f := &File{ctx: ctx, file: file, end: file.Size(), stop: func() bool { return false }}
	if !isInline(content) {
		f.stop = context.AfterFunc(ctx, file.Close)
	}
	return f
}

// Info describes the file, and tells the version that is read.
func (f *File) Info() Info { return Info{Entry: f.file.Entry(), Version: f.file.Version()} }

// Size returns the file's length.
func (f *File) Size() int64 { return f.file.Size() }

// Narrow makes Read and WriteTo give just a range of the file. As they know
// that all of it is wanted, it is fetched side by side, and nothing beyond it.
// Call it before any read.
func (f *File) Narrow(offset, length int64) {
	f.offset = min(max(offset, 0), f.Size())
	f.end = f.offset + min(max(length, 0), f.Size()-f.offset)
	f.file.Narrow(f.end)
}

// Close stops reading ahead, and lets the version go.
func (f *File) Close() error {
	f.stop()
	f.file.Close()
	return nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) { return f.file.ReadAt(f.ctx, p, offset) }

// Read implements io.Reader.
func (f *File) Read(p []byte) (int, error) {
	if f.offset >= f.end {
		return 0, io.EOF
	}
	n, err := f.ReadAt(p[:min(int64(len(p)), f.end-f.offset)], f.offset)
	f.offset += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

// WriteTo implements io.WriterTo. It writes nothing that has not been checked.
func (f *File) WriteTo(w io.Writer) (int64, error) {
	n, err := f.file.CopyTo(f.ctx, w, f.offset, f.end)
	f.offset += n
	return n, err
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		offset += f.Size()
	default:
		return 0, fs.ErrInvalid
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	f.offset = offset
	return offset, nil
}

// finishWait is how long a reader waits for an unfinished file to be finished.
const finishWait = 2 * time.Second

// AwaitFinish is for one who is about to refuse an unfinished file. Most files are written in a moment,
// so this waits for one. It reports whether the path no longer leads to an unfinished file.
// A view of one version does not wait.
func (v View) AwaitFinish(ctx context.Context, path string) bool {
	const firstPause, lastPause = 5 * time.Millisecond, 200 * time.Millisecond
	end := time.Now().Add(finishWait)
	for pause := firstPause; v.at == nil && time.Now().Before(end); pause = min(2*pause, lastPause) {
		if !retry.Sleep(ctx, pause) {
			return false
		}
		info, err := v.Stat(ctx, path)
		if err != nil || !info.Unfinished {
			return err == nil || Absent(err)
		}
	}
	return false
}
