// Package read is the one way in which the bytes of a file are read.
//
//	File ─▶ body ─▶ buffer ─▶ segment ─▶ the disk cache, or a ranged GET
//
// A File reads one version, which it pins. Its body decides what to fetch ahead (body.go), within the memory of a
// Pool that many files share (pool.go). Nothing is handed out before it has been checked (download.go).
// For a mount, reads that have to wait also bring whole files and directories to the disk cache (prefetch.go).
package read

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// Reader opens files.
type Reader struct {
	Conn  *conn.Conn
	Store *transfer.Store
	Pool  *Pool
	Cache *DiskCache // It may be nil.
	// Recent returns the bytes of a part if this client has just stored them, since the store may still hide them.
	Recent func(*api.Part) ([]byte, bool)

	rotted sync.Map // This has the error of each imported object whose last sum was wrong, by its name and ETag.

	prefetcher prefetcher
}

// File reads one file as it was at one version, whatever happens to it later. It is safe for concurrent use.
type File struct {
	entry   *api.Entry
	path    string
	version uint64
	inline  []byte
	body    *body // It is nil if the bytes are inline.
}

// Start asks for the first bytes of a file, by setting the range of a request and sending it.
func (r *Reader) Start(ctx context.Context, request *api.Read) (*api.Content, error) {
	request.Offset = 0
	request.Length = jumpBytes
	return r.Conn.Read(ctx, request)
}

// Open opens a file, even an unfinished one. The context bounds only this call. Close the file.
func (r *Reader) Open(ctx context.Context, request *api.Read) (*File, error) {
	content, err := r.Start(ctx, request)
	if err != nil {
		return nil, err
	}
	return r.FileOf(request, content), nil
}

// FileOf is Open for a caller who has the first answer. That needs no more than an entry and its version.
func (r *Reader) FileOf(request *api.Read, content *api.Content) *File {
	f := &File{
		entry: content.Entry, path: cmp.Or(content.Path, request.Path), version: content.Version, inline: content.Data,
	}
	if int64(len(content.Data)) == f.Size() {
		return f
	}
	source := &source{conn: r.Conn, path: f.path, opened: f.entry, version: f.version}
	source.unpin = r.Conn.PinLater(f.version)
	f.body = &body{
		reader: r, flow: r.Store.NewFlow(), source: source, size: f.Size(), pool: r.Pool, head: content.Parts,
	}
	f.body.ctx, f.body.cancel = context.WithCancel(r.Conn.Context())
	return f
}

// Entry describes the file.
func (f *File) Entry() *api.Entry { return f.entry }

// Path returns where the file was in the version that was opened.
func (f *File) Path() string { return f.path }

// Version returns the version that was opened.
func (f *File) Version() uint64 { return f.version }

// Inline returns the bytes of a file that came whole with its open, and so pins nothing. They must not be changed.
func (f *File) Inline() []byte { return f.inline }

// Size returns the file's length.
func (f *File) Size() int64 { return int64(f.entry.Size) }

// Narrow says that all is wanted from the first read up to end, and nothing beyond. Call it before any read.
func (f *File) Narrow(end int64) {
	if f.body != nil {
		f.body.narrowed = end
	}
}

// Close stops reading ahead, and lets the version go. It may wait a second for a server to hear of that.
func (f *File) Close() {
	if f.body != nil {
		f.body.close()
		f.body.source.close()
	}
}

// from returns some of the bytes from offset on, which must be inside the file, and none from until on.
// A timeout is no shorter than least.
func (f *File) from(ctx context.Context, least time.Duration, offset, until int64) ([]byte, error) {
	until = min(until, f.Size())
	if f.body == nil {
		return f.inline[offset:until], nil
	}
	return f.body.from(ctx, least, offset, until)
}

// ReadAt is as in io.ReaderAt.
func (f *File) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	n := 0
	for n < len(p) {
		if offset+int64(n) >= f.Size() {
			return n, io.EOF
		}
		data, err := f.from(ctx, 0, offset+int64(n), offset+int64(len(p)))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], data)
	}
	return n, nil
}

// CopyTo writes the bytes from start to end, which must not be beyond the file's, and returns how many it wrote.
func (f *File) CopyTo(ctx context.Context, w io.Writer, start, end int64) (int64, error) {
	offset := start
	for offset < end {
		data, err := f.from(ctx, transfer.StreamWait, offset, end)
		if err != nil {
			return offset - start, err
		}
		n, err := w.Write(data)
		offset += int64(n)
		if err != nil {
			return offset - start, err
		}
	}
	return offset - start, nil
}

// Refers reports whether any byte of a range is only in an object that the file refers to. Its owner may replace or
// delete that, so a copy that is to stand by itself must not share the range.
func (f *File) Refers(ctx context.Context, offset, length int64) (bool, error) {
	for end := min(offset+length, f.Size()); f.body != nil && offset < end; {
		parts, err := f.body.locate(ctx, offset, end-offset)
		if err != nil {
			return false, err
		}
		for _, part := range parts {
			if part.Get != nil && !hashed(part) && !transfer.IsCut(part.Get) {
				return true, nil
			}
			offset = max(offset, int64(part.Offset+part.Size))
		}
	}
	return false, nil
}
