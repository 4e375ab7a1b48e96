package clustertest

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

var (
	storyCount = flag.Int("stories", 12, "how many random stories of a Writer to tell")
	firstStory = flag.Int("first-story", 1, "the seed of the first of them")
)

// Each story changes one file at random, and saves it under faults, by every way that there is. A byte slice says what must come of it.
func TestAWriterKeepAndResaveAgreeWithASliceUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartOn(t, fakestore.Hostile(), 1, servertest.WithKeys(t))
	eachStory(t, func(t *testing.T, seed int) { newStory(t, cluster, seed).tell() })
}

func eachStory(t *testing.T, tell func(t *testing.T, seed int)) {
	var stories sync.WaitGroup
	running := make(chan struct{}, 12)
	for seed := *firstStory; seed < *firstStory+*storyCount; seed++ {
		running <- struct{}{}
		stories.Go(func() {
			defer func() { <-running }()
			t.Run(fmt.Sprint(seed), func(t *testing.T) { tell(t, seed) })
		})
	}
	stories.Wait()
}

type mishap int

const (
	noMishap mishap = iota
	lostAnswer
	lostWrite
	failedUploads
	mishaps
)

// mishapLink brings a mishap on the saves of one client. Its other requests pass.
type mishapLink struct {
	mu      sync.Mutex
	mishap  mishap
	spoiled map[uint64]bool // The answers to these requests are lost.
	struck  bool
	lost    []*api.Write
}

func (l *mishapLink) arm(m mishap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mishap, l.struck = m, false
}

func (l *mishapLink) takeLost() []*api.Write {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := l.lost
	l.lost = nil
	return lost
}

func (l *mishapLink) use(c *client.Config) {
	l.spoiled = map[uint64]bool{}
	c.HTTPClient = &http.Client{Transport: l}
	c.DialOptions = append(c.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		return mishapStream{stream, l}, err
	}))
}

func (l *mishapLink) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	failing := l.mishap == failedUploads && r.Method == http.MethodPut
	l.mu.Unlock()
	if failing {
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

type mishapStream struct {
	grpc.ClientStream
	*mishapLink
}

func (s mishapStream) SendMsg(m any) error {
	sent, isFrame := m.(*api.Requests)
	if !isFrame {
		return s.ClientStream.SendMsg(m)
	}
	encoded, _ := proto.Marshal(sent) // The SDK hands over its requests already encoded.
	frame := new(api.Requests)
	_ = proto.Unmarshal(encoded, frame)
	saves := func(op *api.Op) bool { return op.GetPatch() != nil || op.GetPut() != nil }
	s.mu.Lock()
	for _, request := range frame.GetRequests() {
		if s.mishap != lostAnswer && s.mishap != lostWrite || !slices.ContainsFunc(request.GetWrite().GetOps(), saves) {
			continue
		}
		s.spoiled[request.GetId()] = true
		if s.mishap == lostWrite {
			s.lost = append(s.lost, request.GetWrite())
			request.Request = &api.Request_Write{Write: &api.Write{}}
		}
	}
	s.mu.Unlock()
	return s.ClientStream.SendMsg(frame)
}

// RecvMsg says "unknown" first, and then what makes the client give up.
func (s mishapStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	frame, _ := m.(*api.Responses)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, response := range frame.GetResponses() {
		if !s.spoiled[response.GetId()] {
			continue
		}
		delete(s.spoiled, response.GetId())
		code := client.ErrUnknown
		if s.struck {
			code = client.ErrDenied
		}
		s.struck = true
		response.Response = &api.Response_Outcome{Outcome: &api.Outcome{Error: &api.Error{Code: code}}}
	}
	return err
}

type writerStory struct {
	*testing.T
	rng     *rand.Rand
	cluster *servertest.Cluster
	admin   *client.Client
	c       *client.Client
	link    mishapLink
	token   string
	bearer  string
	keptDir string
	// The operator is an admin who resaves, under mishaps too.
	operator     *client.Client
	operatorLink mishapLink

	w     *client.Writer
	path  string
	paths int
	want  []byte
	// Once a whole chunk has been written, it may be in the store alone until the next save, and needs its lease.
	needsLease bool
}

func newStory(t *testing.T, cluster *servertest.Cluster, seed int) *writerStory {
	s := &writerStory{T: t, rng: rand.New(rand.NewPCG(uint64(seed), 0)), cluster: cluster, admin: cluster.Client(), keptDir: t.TempDir()}
	s.token = fmt.Sprint("story-", seed)
	credential, err := admin.Of(s.admin).CreateToken(t.Context(), s.token, admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true}}})
	ok(t, err)
	s.bearer = credential.Bearer()
	s.operator = dialWith(t, cluster, s.operatorLink.use)
	s.c = dialWith(t, cluster, func(c *client.Config) {
		c.Token = s.bearer
		c.Budget = client.NewBudget(1 << 20)
		s.link.use(c)
	})
	s.path = s.newPath()
	s.w = openWriter(t, s.c, s.path)
	return s
}

func (s *writerStory) newPath() string {
	s.paths++
	return fmt.Sprintf("/%s \xe9 %d", s.token, s.paths)
}

func (s *writerStory) tell() {
	for range 40 {
		switch n := s.rng.IntN(20); {
		case n < 10:
			s.change()
		case n < 15:
			s.sync()
		case n < 16:
			ok(s, second(s.w.Keep(s.keptDir, client.Metadata{})))
		case n < 18:
			s.keepAndResave()
		case n < 19:
			s.endLeases()
		default:
			s.replaceElsewhere()
		}
		s.read()
	}
	s.removeAndRestore()
	if left, err := os.ReadDir(s.keptDir); err != nil || len(left) > 0 {
		s.Errorf("all is saved, and %v is still kept: %v", left, err)
	}
}

func (s *writerStory) some() int { return s.rng.IntN(1 << (3 * (1 + s.rng.IntN(6)))) }

func (s *writerStory) resize(size int) {
	s.want = append(s.want, make([]byte, max(size-len(s.want), 0))...)[:size]
}

func (s *writerStory) change() {
	length, offset := 1+s.some(), s.some()
	if s.rng.IntN(60) == 0 {
		length += chunkSize
		s.needsLease = true
	}
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(s.rng.Int()), byte(s.rng.Int())}).Read(data)
	switch n := s.rng.IntN(7); {
	case n < 3:
		s.Logf("append %d", length)
		offset = len(s.want)
		ok(s, second(s.w.Append(data)))
	case n < 6:
		s.Logf("write %d at %d", length, offset)
		ok(s, second(s.w.WriteAt(data, int64(offset))))
	default:
		s.Logf("truncate to %d", offset)
		ok(s, s.w.Truncate(int64(offset)))
		s.resize(offset)
		return
	}
	s.resize(max(len(s.want), offset+length))
	copy(s.want[offset:], data)
}

func (s *writerStory) read() {
	offset := s.rng.IntN(len(s.want) + 1)
	want := s.want[offset:min(offset+s.some(), len(s.want))]
	got, err := io.ReadAll(io.NewSectionReader(s.w, int64(offset), int64(len(want))))
	if err != nil || !bytes.Equal(got, want) || s.w.Size() != int64(len(s.want)) {
		s.Fatalf("the Writer has %d bytes of %d, and those from %d on may be wrong: %v", s.w.Size(), len(s.want), offset, err)
	}
}

// stored returns the file at path, or nothing if there is none.
func (s *writerStory) stored(path string) []byte {
	data, _, err := s.admin.ReadFile(s.Context(), path)
	if !errors.Is(err, client.ErrNotFound) {
		ok(s, err)
	}
	return data
}

// try makes a save to path under a random mishap, and checks what its answer promises. It reports whether it succeeded.
func (s *writerStory) try(what, path string, save func() (client.Saved, error)) bool {
	before := s.stored(path)
	m := mishap(s.rng.IntN(int(mishaps)))
	s.link.arm(m)
	s.operatorLink.arm(m)
	saved, err := save()
	s.link.arm(noMishap)
	s.operatorLink.arm(noMishap)
	s.Logf("%s with mishap %d: %v", what, m, err)
	if err == nil || s.rng.IntN(3) == 0 {
		s.deliverLost()
	}
	switch {
	case err == nil:
		s.path = saved.Path
		s.needsLease = false
		wantFile(s.T, s.admin, s.path, s.want)
		return true
	case m == noMishap:
		s.Fatal("it failed for no reason:", err)
	case m == failedUploads && errors.Is(err, client.ErrUnknown):
		s.Fatal("nothing was sent, and yet:", err)
	}
	after := s.stored(path)
	if !bytes.Equal(after, before) && !bytes.Equal(after, s.want) && m == lostAnswer {
		s.Fatalf("the file has %d bytes, which are neither the %d that it had nor the %d that were saved", len(after), len(before), len(s.want))
	}
	return false
}

// deliverLost sends the writes that were lost, as a server that wakes from a pause would.
func (s *writerStory) deliverLost() {
	for _, write := range s.link.takeLost() {
		sendRaw(s.T, s.cluster, s.bearer, write)
	}
	for _, write := range s.operatorLink.takeLost() {
		sendRaw(s.T, s.cluster, s.cluster.Admin, write)
	}
}

func (s *writerStory) sync() {
	if !s.try("sync", s.path, s.w.Sync) && s.rng.IntN(2) == 0 {
		s.keepAndResave()
	}
}

func (s *writerStory) replaceElsewhere() {
	path := s.newPath()
	for !s.try("replace elsewhere", path, func() (client.Saved, error) { return s.w.SaveTo(s.c.Begin(), path, client.SaveOptions{Replace: true}) }) {
		s.read()
	}
}

func (s *writerStory) keepAndResave() {
	kept, err := s.w.Keep(s.keptDir, client.Metadata{})
	ok(s, err)
	former := kept
	if s.rng.IntN(3) == 0 {
		s.Log("keep in another directory, while the first is out of reach")
		ok(s, os.Rename(s.keptDir, s.keptDir+".away"))
		kept, err = s.w.Keep(s.TempDir(), client.Metadata{})
		ok(s, errors.Join(err, os.Rename(s.keptDir+".away", s.keptDir)))
	}
	ok(s, s.w.Close())
	path, to := s.path, ""
	if s.rng.IntN(3) == 0 {
		path = s.newPath()
		to = path
	}
	// Each try has an identity of its own, as each run of the command has.
	for c := s.c; ; s.endLeases() {
		if s.rng.IntN(3) == 0 {
			s.Log("the operator takes over")
			c = s.operator
		}
		if s.try("resave to "+to, path, func() (client.Saved, error) { return c.Fork().Resave(s.Context(), kept, to) }) {
			break
		}
	}
	if _, err := s.operator.Resave(s.Context(), former, ""); err != nil && !errors.Is(err, os.ErrNotExist) {
		s.Fatal("the former record:", err)
	}
	wantFile(s.T, s.admin, s.path, s.want)
	s.w = openWriter(s.T, s.c, s.path)
}

func (s *writerStory) endLeases() {
	if !s.needsLease {
		s.Log("end leases")
		ok(s, second(admin.Of(s.admin).DropLeases(s.Context(), &admin.LeaseFilter{Token: s.token})))
	}
}

func (s *writerStory) removeAndRestore() {
	ok(s, second(s.w.Sync()))
	for i := 0; i < 3 || len(s.want) == 0; i++ { // An empty file makes no item.
		s.change()
	}
	ok(s, second(s.admin.Remove(s.Context(), s.path, client.RemoveOptions{})))
	s.endLeases()
	ok(s, resaveToTrash(s.T, s.c, s.w))
	to := s.newPath()
	ok(s, second(s.admin.RestorePath(s.Context(), s.path, client.RestoreOptions{To: to})))
	wantFile(s.T, s.admin, to, s.want)
}
