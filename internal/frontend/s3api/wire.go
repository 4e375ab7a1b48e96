package s3api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// clientTimeout is how long a client may keep a body waiting.
	clientTimeout = time.Minute
	// What is left of a body when its answer is ready is read, so that the client gets that answer and not a reset.
	maxDrain     = 256 << 10
	drainTimeout = 5 * time.Second
	// maxFraming bounds the line that starts a frame of aws-chunked, and the trailer.
	maxFraming = 4 << 10
)

// wire is a request's body as HTTP frames it. It ends in io.EOF only where HTTP says that it ends.
type wire struct {
	stream   io.Reader
	conn     net.Conn
	left     int       // This is negative if the body comes in HTTP's chunks.
	deadline time.Time // If this is zero, each read may take clientTimeout.
	err      error     // Past its end, the stream would read from the next request.
}

// takeBody leaves a request without its stream.
func takeBody(request *fasthttp.RequestCtx) *wire {
	w := &wire{stream: request.RequestBodyStream(), conn: request.Conn(), left: request.Request.Header.ContentLength()}
	if w.stream == nil || w.left == 0 {
		w.err = io.EOF
	}
	setBodyStream(&request.Request, nil)
	return w
}

// setBodyStream replaces the stream that the gateway reads. The method for that would recycle the old one, which we still read.
func setBodyStream(request *fasthttp.Request, stream io.Reader) {
	field := reflect.ValueOf(request).Elem().FieldByName("bodyStream")
	*reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*io.Reader) = stream
}

func (w *wire) Read(p []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	deadline := w.deadline
	if deadline.IsZero() {
		deadline = time.Now().Add(clientTimeout)
	}
	_ = w.conn.SetReadDeadline(deadline) // A closed connection fails the read.
	n, err := w.stream.Read(p)
	if w.left > 0 {
		w.left -= n
	}
	switch {
	case w.left == 0, w.left < 0 && errors.Is(err, io.EOF):
		w.err = io.EOF
	case err != nil:
		w.err = errIncomplete
	}
	return n, w.err
}

// readWhole returns the first bytes, which have clientTimeout to come in.
func (w *wire) readWhole(limit int64) ([]byte, error) {
	w.deadline = time.Now().Add(clientTimeout)
	data, err := io.ReadAll(io.LimitReader(w, limit))
	w.deadline = time.Time{}
	return data, err
}

// drain reads what is left, if that is little, and reports whether the next request can follow.
func (w *wire) drain() bool {
	w.deadline = time.Now().Add(drainTimeout)
	_, _ = io.Copy(io.Discard, io.LimitReader(w, maxDrain)) // It leaves its error in w.
	return errors.Is(w.err, io.EOF)
}

var errBadFrame = refusal(http.StatusBadRequest, "IncompleteBody", "A chunk of the body does not start with its size.")

// frames passes on a body in the aws-chunked encoding to the gateway's decoders. They check
// signatures and checksums, but trust the sizes, hold a trailer of any length, and take the end of their
// input for the last chunk, with the one before it unchecked. So frames never ends in io.EOF.
type frames struct {
	r            *bufio.Reader
	line         []byte // This is what is unread of the line that starts the frame.
	left         int64  // This many bytes follow it.
	last         bool   // The last frame has begun, and the lines are now those of the trailer.
	trailerBytes int
}

func newFrames(r io.Reader) *frames { return &frames{r: bufio.NewReaderSize(r, maxFraming)} }

func (f *frames) Read(p []byte) (int, error) {
	for len(f.line) == 0 && f.left == 0 {
		if err := f.next(); err != nil {
			return 0, err
		}
	}
	if len(f.line) > 0 {
		n := copy(p, f.line)
		f.line = f.line[n:]
		return n, nil
	}
	n, err := f.r.Read(p[:min(int64(len(p)), f.left)])
	f.left -= int64(n)
	if err != nil && n == 0 {
		return 0, errIncomplete
	}
	return n, nil
}

func (f *frames) next() error {
	line, err := f.r.ReadSlice('\n')
	if err != nil {
		return errIncomplete
	}
	if f.last {
		return f.trail(line)
	}
	digits, _, _ := bytes.Cut(bytes.TrimSpace(line), []byte(";"))
	size, err := strconv.ParseUint(string(digits), 16, 48)
	if err != nil {
		return errBadFrame
	}
	f.line, f.left = line, int64(size)+int64(len("\r\n"))
	if size == 0 {
		f.left, f.last = 0, true
	}
	return nil
}

// trail passes on a line of the trailer. MinIO's clients put a line feed before its CRLF, which the decoders would take for part of the checksum.
func (f *frames) trail(line []byte) error {
	f.trailerBytes += len(line)
	if f.trailerBytes > maxFraming {
		return errIncomplete
	}
	f.line = line
	if !bytes.HasSuffix(line, []byte("\r\n")) {
		f.line = bytes.TrimSuffix(line, []byte("\n"))
	}
	return nil
}
