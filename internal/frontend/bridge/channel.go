package bridge

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/url"
	"strings"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// A frame, in either direction, is a line of JSON and then a body of as many bytes as its field "length" says.
const maxBody = 8 << 20

// name is a path or a name, which may hold any bytes. In JSON it is escaped as in a URL.
type name string

func (n name) MarshalText() ([]byte, error) {
	return []byte((&url.URL{Path: string(n)}).EscapedPath()), nil
}

func (n *name) UnmarshalText(text []byte) error {
	plain, err := url.PathUnescape(string(text))
	*n = name(plain)
	return err
}

// entryID is in hexadecimal in JSON.
type entryID []byte

func (id *entryID) UnmarshalText(text []byte) (err error) {
	*id, err = hex.DecodeString(string(text))
	return err
}

// request is a frame from the parent. It has the arguments of all calls.
type request struct {
	Op                 string
	Path, To, At, Name name
	Local              name   // This is the local file or directory that is copied from or to.
	Tx                 string // A change joins this transaction; with none it is committed at once.
	Version            uint64
	Listed             uint64 // A removal takes nothing that has been moved there since this version.
	Seen               *uint64
	Umask              uint32
	Limit              int
	Offset             int64
	End                *int64

	Replace, Force, Parents, Recursive, Shallow, Unfinished bool

	// A write with an Anchor needs the directory that was at that path in the version Anchored, or the entry with AnchorID.
	Anchor   name
	Anchored uint64
	AnchorID entryID

	Length  int
	Follows bool // The file goes to the directory that its path leads to now, wherever that is by the end.
	More    bool // The call goes on in the next frame.
	body    []byte
	mistake error // It is set if an argument cannot be used.
}

// answer is a frame to the parent.
type answer struct {
	Result any      `json:"result"`
	Error  *failure `json:"error,omitempty"`
	Length int      `json:"length"`
	More   bool     `json:"more"`
	// Warning is something that the parent is to tell its user, whatever the outcome.
	Warning string `json:"warning,omitempty"`
}

type failure struct {
	Code  string `json:"code"`
	Errno int    `json:"errno"` // It is set if the failure is of a local file.
	Path  name   `json:"path"`
	Text  string `json:"text"`
}

func failureOf(err error) *failure {
	e := api.AsError(err)
	local, isLocal := errors.AsType[*fs.PathError](err)
	if errno, ok := errors.AsType[syscall.Errno](err); ok && isLocal && e.GetCode() == api.Code_INTERNAL {
		return &failure{Errno: int(errno), Path: name(local.Path), Text: errno.Error()}
	}
	words := &api.Error{Code: e.GetCode(), Detail: e.GetDetail()}
	return &failure{Code: e.GetCode().String(), Path: name(e.GetPath()), Text: words.Error()}
}

// channel is one socket to the parent.
type channel struct {
	conn      net.Conn
	requests  chan *request
	midStream bool // A call has left some of its frames unread, so the channel cannot carry another.
}

// openChannel reads ahead by one frame, so that it can call closed while a call is still waiting.
func openChannel(ctx context.Context, conn net.Conn, closed func()) *channel {
	ch := &channel{conn: conn, requests: make(chan *request)}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() {
		defer close(ch.requests)
		defer closed()
		in := bufio.NewReader(conn)
		for {
			r, err := readRequest(in)
			if err != nil {
				return
			}
			select {
			case ch.requests <- r:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ch
}

func readRequest(in *bufio.Reader) (*request, error) {
	line, err := in.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	r := new(request)
	err = json.Unmarshal(line, r)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		r.mistake = api.Errorf(api.Code_INVALID, "", "%s cannot be this %s", strings.ToLower(wrong.Field), wrong.Value)
	} else if err != nil {
		return nil, err
	}
	if r.Local != "" && mirror.IsOwnDescriptor(string(r.Local)) { // It would be one of the bridge's, and not the parent's.
		r.mistake = api.Errorf(api.Code_INVALID, string(r.Local), "an open file cannot be given by this name: open it, and copy its bytes")
	}
	if r.Length < 0 || r.Length > maxBody {
		return nil, errors.New("the body is too long")
	}
	r.body = make([]byte, r.Length)
	_, err = io.ReadFull(in, r.body)
	return r, err
}

// next returns the next frame of a call.
func (ch *channel) next() (*request, error) {
	r, ok := <-ch.requests
	if !ok {
		return nil, context.Canceled
	}
	ch.midStream = r.More
	return r, r.mistake
}

func (ch *channel) send(a answer, body []byte) error {
	a.Length = len(body)
	line, err := json.Marshal(a)
	if err != nil {
		return err
	}
	_, err = (&net.Buffers{append(line, '\n'), body}).WriteTo(ch.conn)
	return err
}

// reply ends an answer. A result that is bytes travels as the body.
func (ch *channel) reply(result any, err error) error { return ch.replyWith("", result, err) }

func (ch *channel) replyWith(warning string, result any, err error) error {
	if err != nil {
		return ch.send(answer{Error: failureOf(err), Warning: warning}, nil)
	}
	if body, ok := result.([]byte); ok {
		return ch.send(answer{Warning: warning}, body)
	}
	return ch.send(answer{Result: result, Warning: warning}, nil)
}

// Write sends bytes as part of an answer.
func (ch *channel) Write(data []byte) (int, error) {
	return len(data), ch.send(answer{More: true}, data)
}

// bodies reads the bodies of a call's frames as one stream. It fails if the channel closes before the last.
type bodies struct {
	*channel
	rest []byte
}

func (b *bodies) Read(p []byte) (int, error) {
	for len(b.rest) == 0 {
		if !b.midStream {
			return 0, io.EOF
		}
		r, err := b.next()
		if err != nil {
			return 0, err
		}
		b.rest = r.body
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	return n, nil
}
