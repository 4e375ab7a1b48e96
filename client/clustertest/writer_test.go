package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

const chunkSize = 8 << 20

func dialWith(t *testing.T, cluster *servertest.Cluster, change func(*client.Config)) *client.Client {
	config := cluster.Config(cluster.Admin)
	change(&config)
	c, err := client.Dial(t.Context(), config)
	ok(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func openWriter(t *testing.T, c *client.Client, path string) *client.Writer {
	t.Helper()
	w, err := c.OpenWriter(t.Context(), path, client.WriterOptions{Create: true, Spool: t.TempDir()})
	ok(t, err)
	t.Cleanup(func() { w.Close() })
	return w
}

func second[T any](_ T, err error) error { return err }

func wantFile(t *testing.T, c *client.Client, path string, want []byte) {
	t.Helper()
	got, _, err := c.ReadFile(t.Context(), path)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes, %.40q, and %v; want %d bytes, %.40q", path, len(got), got, err, len(want), want)
	}
}

// storedData returns the bytes of all distinct chunks in the bucket.
func storedData(t *testing.T, cluster *servertest.Cluster) int64 {
	usage, err := cluster.Store.Usage(t.Context(), cluster.Store.Config.Prefix+"data/")
	ok(t, err)
	return usage.Bytes
}

func TestAHandleAgreesWithASlice(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	c := dialWith(t, cluster, func(c *client.Config) { c.Budget = client.NewBudget(1 << 20) })
	source := random(1 << 20)
	version, err := c.Put(t.Context(), "/source", source, client.PutOptions{})
	ok(t, err)
	ctx := t.Context()
	must(t)(c.Put(ctx, "/f", nil, client.PutOptions{}))
	rng := rand.New(rand.NewPCG(3, 4))
	some := func() int { return rng.IntN(1 << (4 * (1 + rng.IntN(5)))) }
	for _, detached := range []bool{false, true} {
		want, _, _ := c.ReadFile(t.Context(), "/f")
		resize := func(size int) { want = append(want, make([]byte, max(size-len(want), 0))...)[:size] }
		overwrite := func(data []byte, offset int) {
			resize(max(len(want), offset+len(data)))
			copy(want[offset:], data)
		}
		w := servertest.OpenFile(t, c, "/f")
		if detached {
			w.Detach()
		}
		for step := range 200 {
			offset := some()
			length := min(1+some()/2, len(source))
			from := rng.IntN(len(source) - length + 1)
			data := source[from : from+length]
			switch op := rng.IntN(12); {
			case op < 5:
				ok(t, w.WriteAt(ctx, data, int64(offset)))
				overwrite(data, offset)
			case op < 8:
				ok(t, second(w.Append(ctx, data)))
				overwrite(data, len(want))
			case op < 10:
				ok(t, w.Truncate(ctx, int64(offset)))
				resize(offset)
			case op < 11:
				shared := &api.FileRange{Path: "/source", At: conn.At(version), Offset: uint64(from), Length: uint64(length)}
				ok(t, w.CopyRange(ctx, int64(offset), shared))
				overwrite(data, offset)
			case !detached:
				ok(t, second(w.Save(ctx, finishing)))
				wantFile(t, c, "/f", want)
			}
			offset = rng.IntN(len(want) + 1)
			got := make([]byte, len(want)+1)
			n, err := w.ReadAt(ctx, got, int64(offset))
			if err != io.EOF || !bytes.Equal(got[:n], want[offset:]) {
				t.Fatalf("step %d: read %d of %d bytes from %d: %v", step, n, len(want), offset, err)
			}
		}
		ok(t, second(w.Save(ctx, finishing)))
		wantFile(t, c, "/f", want)
	}
}

func TestASaveStoresOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	c := cluster.Client()
	want := random(chunkSize + 1<<20)
	w := openWriter(t, c, "/f")
	for offset := 0; offset < len(want); offset += 3 << 20 {
		ok(t, second(w.WriteAt(want[offset:offset+3<<20], int64(offset))))
		ok(t, second(w.Sync()))
	}
	before := storedData(t, cluster)
	if before < int64(len(want)) || before > int64(len(want))*101/100 {
		t.Fatalf("%d bytes are stored for %d", before, len(want))
	}
	w = openWriter(t, c, "/f")
	ok(t, second(w.WriteAt([]byte("middle"), 5<<20)))
	ok(t, second(w.Append([]byte("end"))))
	ok(t, second(w.Sync()))
	copy(want[5<<20:], "middle")
	wantFile(t, c, "/f", append(want, "end"...))
	ok(t, w.Truncate(1<<40))
	ok(t, w.CopyRange(1<<39, c.View, "/f", 0, chunkSize))
	if after := storedData(t, cluster); after != before {
		t.Fatalf("%d more bytes are stored", after-before)
	}
}

// The budget admits one upload at a time, so the first has left the spool when the second starts.
func TestChunksThatHaveLeftTheSpoolAreReadBackAndKept(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	c := dialWith(t, cluster, func(c *client.Config) { c.Budget = client.NewBudget(1 << 20) })
	want := random(2*chunkSize + 5)
	w := openWriter(t, c, "/gone/f")
	ok(t, second(w.WriteAt(want, 0)))
	got := make([]byte, 100)
	if _, err := w.ReadAt(got, chunkSize-50); err != nil || !bytes.Equal(got, want[chunkSize-50:][:100]) {
		t.Fatal("the wrong bytes were read back:", err)
	}
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, err)
	if info, err := os.Stat(kept); err != nil || info.Size() != 5 {
		t.Fatal("the spool held more than the last bytes:", info, err)
	}
	if second(c.Resave(t.Context(), kept, "/f")) == nil {
		t.Fatal("it was saved by hand while its Writer could still save it")
	}
	ok(t, w.Close())
	ok(t, second(c.Resave(t.Context(), kept, "/f")))
	wantFile(t, c, "/f", want)
	if _, err := os.Stat(kept); !errors.Is(err, os.ErrNotExist) {
		t.Fatal("the kept file is still there:", err)
	}
}

func TestAStalledUploadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	c := dialWith(t, cluster, func(c *client.Config) { c.Budget = client.NewBudget(1 << 20) })
	data := random(2 << 20)
	out, in := io.Pipe()
	stalled := make(chan error)
	go func() { stalled <- second(c.PutFrom(t.Context(), "/slow", out, client.PutOptions{})) }()
	ok(t, second(in.Write(data)))
	ok(t, second(c.Put(within(t, 5*time.Minute), "/quick", data, client.PutOptions{})))
	ok(t, errors.Join(in.Close(), <-stalled))
	wantFile(t, c, "/slow", data)
}

// saboteur makes one write end in ErrUnknown, by losing either the write or its answer.
// It knows the write again on whichever stream it is repeated, and lets the upkeep of leases pass.
type saboteur struct {
	mu        sync.Mutex
	armed     bool
	loseWrite bool
	once      bool                // Repeats of the victim pass, so the client does not give up.
	token     string              // If it is set, the client has this in place of the admin's.
	path      string              // Its answers name this path, as the denial of a right does.
	victim    *api.Write          // This is the first write since arm.
	later     api.Code            // If it is set, other writes meet the victim's fate, and get this answer.
	spoiled   map[uint64]api.Code // By request, these take the place of outcomes.
}

func (s *saboteur) arm(loseWrite bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.armed, s.loseWrite, s.victim = true, loseWrite, nil
}

// rest lets all writes pass again, the victim too.
func (s *saboteur) rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.armed = false
}

// answerLater sets what the writes after the victim are told, such as the client's questions about it. With OK they pass.
func (s *saboteur) answerLater(code api.Code) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.later = code
}

func (s *saboteur) use(c *client.Config) {
	s.spoiled = map[uint64]api.Code{}
	c.Token = cmp.Or(s.token, c.Token)
	c.DialOptions = append(c.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		return sabotagedStream{stream, s}, err
	}))
}

// answerTo returns what a write is to be told, or OK if it may pass. It needs s.mu.
func (s *saboteur) answerTo(w *api.Write) api.Code {
	matters := func(op *api.Op) bool {
		if take := op.GetTakeLease(); take != nil {
			return take.Pin // A write lease may be a spare, which is taken in the background.
		}
		return op.GetRenewLease() == nil && op.GetDropLease() == nil && op.GetTakeClaimLease() == nil && op.GetEndClaimLease() == nil
	}
	switch {
	case !s.armed || !slices.ContainsFunc(w.GetOps(), matters):
		return api.Code_OK
	case s.victim == nil:
		s.victim = w
		return client.ErrUnknown
	case proto.Equal(w, s.victim) && !s.once:
		return client.ErrDenied // That makes the client give up.
	}
	return s.later
}

type sabotagedStream struct {
	grpc.ClientStream
	*saboteur
}

func (s sabotagedStream) SendMsg(m any) error {
	sent, isFrame := m.(*api.Requests)
	if !isFrame {
		return s.ClientStream.SendMsg(m)
	}
	encoded, _ := proto.Marshal(sent) // The SDK hands over its requests already encoded.
	frame := new(api.Requests)
	_ = proto.Unmarshal(encoded, frame)
	s.mu.Lock()
	for _, request := range frame.GetRequests() {
		answer := s.answerTo(request.GetWrite())
		if answer == api.Code_OK {
			continue
		}
		s.spoiled[request.GetId()] = answer
		if s.loseWrite {
			request.Request = &api.Request_Write{Write: &api.Write{}}
		}
	}
	s.mu.Unlock()
	return s.ClientStream.SendMsg(frame)
}

func (s sabotagedStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	frame, _ := m.(*api.Responses)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, response := range frame.GetResponses() {
		code, spoiled := s.spoiled[response.GetId()]
		if !spoiled {
			continue
		}
		if outcome := response.GetOutcome(); outcome.GetError().GetCode().Transient() && !outcome.GetStale() {
			code = client.ErrUnknown // The server has yet to apply the write, so the client must not give up.
		}
		response.Response = &api.Response_Outcome{Outcome: &api.Outcome{Error: &api.Error{Code: code, Path: s.path}}}
	}
	return err
}

// deliver sends the write that was lost, as a server that wakes from a pause would.
func (s *saboteur) deliver(t *testing.T, cluster *servertest.Cluster) {
	sendRaw(t, cluster, cmp.Or(s.token, cluster.Admin), s.victim)
}

func TestAnAppendInDoubtIsMadeOnce(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	other := cluster.Client()
	for path, story := range map[string]struct{ loseWrite, byHand bool }{
		"/answer":         {},
		"/write":          {loseWrite: true},
		"/answer by hand": {byHand: true},
		"/write by hand":  {loseWrite: true, byHand: true},
	} {
		var s saboteur
		c := dialWith(t, cluster, s.use)
		ok(t, second(other.Put(t.Context(), path, []byte("-"), client.PutOptions{})))
		w := openWriter(t, c, path)
		ok(t, second(w.Append([]byte("x"))))
		s.arm(story.loseWrite)
		wantCode(t, second(w.Sync()), client.ErrUnknown)
		put(t, c, path+" meanwhile")
		rival := openWriter(t, c, path)
		ok(t, second(rival.Append([]byte("r"))))
		ok(t, second(rival.Sync()))

		if story.byHand {
			kept, err := w.Keep(t.TempDir(), client.Metadata{})
			ok(t, errors.Join(err, w.Close()))
			if story.loseWrite { // The first try by hand ends in doubt too.
				s.arm(false)
				wantCode(t, second(c.Resave(t.Context(), kept, "")), client.ErrUnknown)
			}
			ok(t, second(other.Resave(t.Context(), kept, "")))
		} else {
			ok(t, second(w.Sync()))
		}
		want := "-xr"
		if story.loseWrite {
			want = "-rx"
			s.deliver(t, cluster)
		}
		wantFile(t, other, path, []byte(want))
	}
}

// saveInDoubt saves w while s loses the write or its answer.
func saveInDoubt(t *testing.T, w *client.Writer, s *saboteur, loseWrite bool) {
	t.Helper()
	s.arm(loseWrite)
	wantCode(t, second(w.Sync()), client.ErrUnknown)
	s.rest()
}

func TestASaveThatArrivesLateDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	for path, reopen := range map[string]bool{"/same writer": false, "/another writer": true} {
		var s saboteur
		c := dialWith(t, cluster, s.use)
		ok(t, second(c.Put(t.Context(), path, []byte("old"), client.PutOptions{})))
		w := openWriter(t, c, path)
		ok(t, w.Truncate(0))
		saveInDoubt(t, w, &s, true)
		if reopen {
			w = openWriter(t, c, path)
			ok(t, w.Truncate(0))
		}
		ok(t, second(w.Append([]byte("acknowledged"))))
		ok(t, second(w.Sync()))
		s.deliver(t, cluster)
		wantFile(t, c, path, []byte("acknowledged"))
	}
}

func TestATokenWithNoRightsAtTheRootGetsOverSavesInDoubt(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	operator := cluster.Client()
	ok(t, second(operator.Mkdir(t.Context(), "/mine", client.MkdirOptions{})))
	credential, err := admin.Of(operator).CreateToken(t.Context(), "narrow", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/mine", Read: true, Write: true}}})
	ok(t, err)
	var s saboteur
	c := dialWith(t, cluster, func(c *client.Config) {
		c.Token = credential.Bearer()
		s.use(c)
	})
	w := openWriter(t, c, "/mine/f")
	ok(t, second(w.WriteAt([]byte("x"), 0)))
	saveInDoubt(t, w, &s, true)
	ok(t, second(w.Sync()))
	for _, loseWrite := range []bool{true, false} {
		ok(t, second(w.Append([]byte("y"))))
		saveInDoubt(t, w, &s, loseWrite)
		ok(t, second(w.Sync()))
	}
	wantFile(t, c, "/mine/f", []byte("xyy"))
}

func TestADetachedHandleKeepsWhatFollowsASaveInDoubt(t *testing.T) {
	t.Parallel()
	var s saboteur
	c, ctx := dialWith(t, servertest.Start(t, 1), s.use), t.Context()
	must(t)(c.Put(ctx, "/f", nil, client.PutOptions{}))
	h := servertest.OpenFile(t, c, "/f")
	ok(t, second(h.Append(ctx, []byte("x"))))
	s.arm(false)
	wantCode(t, second(h.Save(ctx, finishing)), client.ErrUnknown)
	h.Detach()
	ok(t, second(h.Append(ctx, []byte("y"))))
	ok(t, second(h.Save(ctx, finishing)))
	wantFile(t, c, "/f", []byte("xy"))
}

// resaveToTrash saves the changes of a Writer whose file has been removed, and closes it.
func resaveToTrash(t *testing.T, c *client.Client, w *client.Writer) error {
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	return second(c.Resave(t.Context(), kept, ""))
}

func TestASaveElsewhereAfterOneInDoubtHasTheContent(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	var s saboteur
	c := dialWith(t, cluster, s.use)
	ok(t, second(c.Put(t.Context(), "/elsewhere", []byte("old"), client.PutOptions{})))
	w := openWriter(t, c, "/f")
	ok(t, second(w.Append([]byte("new"))))
	saveInDoubt(t, w, &s, false)
	ok(t, second(w.SaveTo(c.Begin(), "/elsewhere", client.SaveOptions{Replace: true})))
	wantFile(t, c, "/elsewhere", []byte("new"))
}

func TestAClosedWriterSavesNothing(t *testing.T) {
	c := start(t)
	must(t)(c.Put(t.Context(), "/f", []byte("saved"), client.PutOptions{}))
	w := openWriter(t, c, "/f")
	ok(t, w.Close())
	wantCode(t, second(w.SaveTo(c.Begin(), "/f", client.SaveOptions{Replace: true})), client.ErrUnavailable)
	wantFile(t, c, "/f", []byte("saved"))
}

func TestAWriteThatTheSpoolRefusesChangesNothing(t *testing.T) {
	t.Parallel()
	c := dialWith(t, servertest.Start(t, 1), func(c *client.Config) { c.Budget = client.NewBudget(1 << 20) })
	w, err := c.OpenWriter(t.Context(), "/f", client.WriterOptions{Create: true, Spool: os.DevNull})
	ok(t, err)
	defer w.Close()
	ok(t, errors.Join(second(w.WriteAt([]byte("one"), 0)), second(w.WriteAt([]byte("two"), 4))))
	if _, err := w.WriteAt(random(4<<20), 1); err == nil {
		t.Fatal("the write needed no spool")
	}
	ok(t, second(w.Sync()))
	wantFile(t, c, "/f", []byte("one\x00two"))
}
