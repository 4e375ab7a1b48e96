package client

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/coppicefs/coppice/api"
)

// File reads one file as it was at one version, whatever happens to its path
// later. ReadAt is safe for concurrent use; Read, Seek and WriteTo share an offset.
type File struct {
	info    Info
	inline  []byte
	body    *body // nil if the body is inline
	release func()
	offset  int64
	end     int64 // where Read and WriteTo stop
}

// Open opens a file for reading. The context bounds all its reads too. A large
// file that stays open pins its version, so Close it. One that is unfinished fails with [ErrUnfinished], after [View.AwaitFinish].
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
		if v.at != nil || !errors.Is(err, ErrExpired) || tries == maxExpiries {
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
		return nil, info, api.Errorf(ErrInvalid, path, "its %d bytes are too many to read into memory at once", f.Size())
	}
	data := make([]byte, f.Size())
	if _, err := f.ReadAt(data, 0); err != nil {
		return nil, info, err
	}
	return data, info, nil
}

// readStart is the first read of a file, which refuses one that is unfinished unless the view allows that.
func (v View) readStart(ctx context.Context, path string) (*api.Content, error) {
	content, err := v.read(ctx, path, 0, jumpBytes)
	if err == nil && content.Entry.Unfinished && !v.unfinished && v.AwaitFinish(ctx, path) {
		content, err = v.read(ctx, path, 0, jumpBytes)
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

// read asks for a range of a file. A length of 0 means up to the end. A refusal comes with its Content.
func (v View) read(ctx context.Context, path string, offset, length int64) (*api.Content, error) {
	c := v.client.link.spare.get()
	defer v.client.link.spare.put(c)
	c.request.Request = &api.Request_Read{Read: &api.Read{Path: path, At: v.selector(), Offset: uint64(offset), Length: uint64(length)}}
	response, err := v.client.link.ask(ctx, c)
	if err != nil {
		return nil, err
	}
	content := response.GetContent()
	if content.GetEntry() == nil && content.GetError() == nil {
		return nil, errMalformed()
	}
	v.client.seen.raise(content.Version)
	return content, asError(content.Error)
}

func isInline(content *api.Content) bool { return uint64(len(content.Data)) == content.Entry.Size }

func (c *Client) newFile(ctx context.Context, path string, content *api.Content) *File {
	f := &File{info: Info{Entry: content.Entry, Version: content.Version}, inline: content.Data, release: func() {}}
	f.end = f.Size()
	if !isInline(content) {
		ctx, cancel := context.WithCancel(ctx)
		source := &source{client: c, path: path, opened: content.Entry, version: content.Version, unpin: c.pinLater(content.Version)}
		f.body = &body{ctx: ctx, link: c.link, source: source, size: f.Size(), pool: c.link.budget.reading, head: content.Parts}
		f.release = func() {
			cancel()
			f.body.close()
			source.close()
		}
	}
	return f
}

// Info describes the file, and tells the version that is read.
func (f *File) Info() Info { return f.info }

// Size returns the file's length.
func (f *File) Size() int64 { return int64(f.info.Size) }

// Narrow makes Read and WriteTo give just a range of the file. As they know
// that all of it is wanted, it is fetched side by side, and nothing beyond it.
// Call it before any read.
func (f *File) Narrow(offset, length int64) {
	f.offset = min(max(offset, 0), f.Size())
	f.end = f.offset + min(max(length, 0), f.Size()-f.offset)
	if f.body != nil {
		f.body.narrowed = f.end
	}
}

// Close stops reading ahead, and lets the version go.
func (f *File) Close() error {
	f.release()
	return nil
}

// from returns some of the bytes from offset on, which must be inside the file, and none from until on.
func (f *File) from(offset, until int64) ([]byte, error) {
	until = min(until, f.Size())
	if f.body == nil {
		return f.inline[offset:until], nil
	}
	return f.body.from(offset, until)
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	n := 0
	for n < len(p) {
		if offset+int64(n) >= f.Size() {
			return n, io.EOF
		}
		data, err := f.from(offset+int64(n), offset+int64(len(p)))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], data)
	}
	return n, nil
}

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
	start := f.offset
	for f.offset < f.end {
		data, err := f.from(f.offset, f.end)
		if err == nil {
			var n int
			n, err = w.Write(data)
			f.offset += int64(n)
		}
		if err != nil {
			return f.offset - start, err
		}
	}
	return f.offset - start, nil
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
