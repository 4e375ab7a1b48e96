package randomtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// secret marks the names, bytes and attributes that the confined token may not see.
const secret = "SECRET"

var places = []string{"/p", "/p/a", "/p/ab", "/p/b", "/p/drop", "/p/del", "/ref", "/q"}

// A confined token makes random requests while others work. No answer may hold their secrets, and nothing outside its
// rights may change.
func TestAConfinedTokenSeesAndChangesOnlyItsOwn(t *testing.T) {
	c := servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Cadence, cfg.Commit.CheckpointEvery = time.Millisecond, 300*time.Millisecond
	})
	s := &confinement{T: t, others: c.Client()}
	s.makePlaces(t.Context())
	token, err := admin.Of(s.others).CreateToken(t.Context(), "confined", admin.TokenOptions{Grants: []*api.Grant{
		{Path: "/p/a", Read: true, Write: true, Delete: true, Admin: *seed%2 == 0},
		{Path: "/p/drop", Write: true}, {Path: "/p/del", Delete: true}, {Path: "/ref", Read: true},
	}})
	must(t, err)
	config := c.Config(token.Bearer())
	config.DialOptions = append(config.DialOptions, grpc.WithChainStreamInterceptor(s.intercept))
	s.user, err = client.Dial(t.Context(), config)
	must(t, err)
	defer s.user.Close()

	start := s.others.Seen()
	ctx, stop := context.WithCancel(t.Context())
	var background, requests sync.WaitGroup
	for _, path := range []string{"/p/a", "/ref", "/p/a/x"} {
		background.Go(func() { drain(s.user.Watch(ctx, path, start)) })
	}
	background.Go(func() {
		for d := newDice(0); ctx.Err() == nil; {
			s.work(ctx, d)
		}
	})
	for i := range 4 {
		requests.Go(func() {
			d := newDice(1 + i)
			for range 600 * *rounds {
				s.request(ctx, d)
			}
		})
	}
	requests.Wait()
	stop()
	background.Wait()
	s.checkChanges(start)
}

type confinement struct {
	*testing.T
	user, others *client.Client

	mu     sync.Mutex
	items  []string // These are the ids of some of the trash.
	leases []*api.Lease
}

func drain[T any](items iter.Seq2[T, error]) {
	for _, err := range items {
		if err != nil {
			return
		}
	}
}

func (s *confinement) intercept(
	ctx context.Context,
	d *grpc.StreamDesc,
	cc *grpc.ClientConn,
	method string,
	open grpc.Streamer,
	o ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, d, cc, method, o...)
	return searched{stream, s.T}, err
}

// searched is a stream whose every answer is searched for the secret.
type searched struct {
	grpc.ClientStream
	t *testing.T
}

func (s searched) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	answer := m.(proto.Message)
	if err != nil {
		answer = api.AsError(err)
	}
	if frame, ok := answer.(*api.Responses); ok {
		answer = withoutOwnPaths(frame)
	}
	if encoded, _ := proto.Marshal(answer); bytes.Contains(encoded, []byte(secret)) {
		s.t.Errorf("the token was told %.2000v", answer)
	}
	return err
}

// withoutOwnPaths leaves out what a write by id is meant to be told: where its entry is now, if it may write there.
func withoutOwnPaths(frame *api.Responses) *api.Responses {
	frame = proto.CloneOf(frame)
	for _, response := range frame.Responses {
		if outcome := response.GetOutcome(); outcome.GetEntry() != nil && strings.HasPrefix(outcome.Path, "/p/drop/") {
			outcome.Path, outcome.Entry.Name = "", ""
		}
	}
	return frame
}

func (s *confinement) checkChanges(start uint64) {
	end, err := s.others.Mkdir(s.Context(), "/end", client.MkdirOptions{})
	must(s.T, err)
	changes := 0
	for e, err := range s.others.Watch(s.Context(), "/", start) {
		must(s.T, err)
		if e.Version >= end {
			break
		}
		if e.Who != "confined" {
			continue
		}
		changes++
		allowed := api.Within(e.Path, "/p/a") || api.Within(e.Path, "/p/drop") ||
			e.Path == "/p" && e.Kind == api.Kind_DIRECTORY
		switch e.Type {
		case api.Event_REMOVE:
			allowed = strings.HasPrefix(e.Path, "/p/a/") || strings.HasPrefix(e.Path, "/p/del/")
		case api.Event_MOVE:
			allowed = allowed && strings.HasPrefix(e.From, "/p/a/")
		case api.Event_COPY:
			allowed = allowed && (api.Within(e.From, "/p/a") || api.Within(e.From, "/ref"))
		default:
		}
		if !allowed {
			s.Errorf("beyond the token's rights: %v", e)
		}
	}
	if changes == 0 {
		s.Error("the token has changed nothing, so nothing was checked")
	}
}

func (s *confinement) makePlaces(ctx context.Context) {
	for _, dir := range places {
		_, _ = s.others.Mkdir(ctx, dir, client.MkdirOptions{})
	}
}

// work makes one write of the others. Many are refused, which does no harm.
func (s *confinement) work(ctx context.Context, d dice) {
	private := func() string {
		dir := pick(d, "/p", "/p/ab", "/p/b", "/q", "/p/drop", "/p/del", "/p/b/x", "/p/drop/x", "/p/del/x")
		return dir + pick(d, "/x", "/y", "/"+secret+"1", "/"+secret+"2")
	}
	public := func() string { return pick(d, "/p/a/x", "/p/a/y", "/ref/x") }
	marked := client.Metadata{Attrs: map[string][]byte{"k": []byte(secret)}}
	tx, replace := s.others.Begin(), client.MoveOptions{Replace: true, Force: true}
	switch d.IntN(13) {
	case 0, 1, 2:
		tx.Put(private(), []byte(secret), client.PutOptions{Replace: true, Parents: true, Metadata: marked})
	case 3:
		tx.Symlink(secret, private(), client.PutOptions{Replace: true})
	case 4:
		tx.Move(pick(d, private(), public()), private(), replace)
	case 5:
		tx.RemoveAll(private(), client.Guarded{Force: true})
	case 6: // A public file comes from a private name.
		const from = "/q/from-" + secret
		tx.Put(from, []byte("public"), client.PutOptions{}).Copy(from, public(), client.CopyOptions{Replace: true})
		tx.Move(from, public(), replace)
	case 7:
		tx.Update(pick(d, "/", "/p", "/p/drop", "/p/del"), marked)
	case 8:
		defer s.makePlaces(ctx)
		if d.oneIn(10) {
			tx.RemoveAll("/p", client.Guarded{Force: true})
		} else if d.oneIn(10) {
			tx.Move("/p", fmt.Sprint("/q/", secret, d.Uint64()), replace)
		}
	case 9:
		tx.Patch(&api.Patch{Path: pick(d, private(), public()), Save: &api.Save{Writer: d.Uint64(), Number: 1}})
	case 10:
		holder := s.others.Fork() // It is fenced if the file is removed.
		_ = holder.NewLock(client.Flock).Acquire(ctx, pick(d, private(), public()), client.LockOptions{})
	case 11:
		tx.NameVersion(fmt.Sprint("v", d.IntN(4)), 0)
	case 12:
		for item := range s.others.ListTrash(ctx, client.TrashOptions{NewestFirst: true}) {
			s.mu.Lock()
			s.items = append(s.items, item.GetId())
			s.mu.Unlock()
			break
		}
	}
	_, _ = tx.Commit(ctx)
}

func anyPath(d dice) string {
	if d.oneIn(30) {
		return pick(d, "/", "", "/p/a/../b", "/p/a/", "/p//a")
	}
	return pick(d, "/p/a", "/p/a", "/p/drop", pick(d, places...)) + pick(d, "", "/x", "/x", "/y", "/x/x", "/x/y")
}

// recent returns one of the last versions that the token has seen.
func (s *confinement) recent(d dice) uint64 {
	seen := s.user.Seen()
	return max(1, seen-min(seen, d.Uint64N(30)))
}

// request makes one request of the token. Its answer is judged on the way.
func (s *confinement) request(ctx context.Context, d dice) {
	view := func() client.View {
		return pick(d, s.user.View, s.user.View, s.user.At(s.recent(d)), s.user.AtName(fmt.Sprint("v", d.IntN(4))))
	}
	switch d.IntN(16) {
	case 0:
		_, _ = view().WithAllowances().StatAll(ctx, []string{anyPath(d), anyPath(d)})
	case 1:
		_, _, _ = view().WithUnfinished().ReadFile(ctx, anyPath(d))
	case 2:
		drain(view().Walk(ctx, anyPath(d)))
	case 3:
		drain(s.user.Diff(ctx, view(), view(), anyPath(d)))
	case 4:
		drain(s.user.ListTrash(ctx, client.TrashOptions{Path: pick(d, "", anyPath(d)), Holders: true}))
	case 5:
		lock := s.user.NewLock(client.Flock)
		_, _, _ = lock.Test(ctx, anyPath(d), client.LockOptions{})
		_ = lock.Acquire(ctx, anyPath(d), client.LockOptions{Shared: d.oneIn(2)})
		_ = lock.Close(ctx)
	case 6, 7: // The entry may since have been moved to where the token has no right.
		ref, conn := s.ref(ctx, d), s.user.Internal().Conn
		_, _ = conn.Stat(ctx, &api.Stat{Base: ref, Paths: []string{"/", "/x"}, LastBody: true})
		_, _ = conn.Read(ctx, &api.Read{Base: ref, Path: "/"})
		touch := &api.Update{Path: "/", Metadata: &api.Metadata{MtimeNs: new(d.Int64())}}
		_, _ = conn.Describe(ctx, &api.Op{Base: ref, Op: &api.Op_Update{Update: touch}})
	default:
		s.write(ctx, d)
	}
}

func (s *confinement) ref(ctx context.Context, d dice) *api.Ref {
	path := anyPath(d)
	info, _ := s.others.At(s.recent(d)).Stat(ctx, path)
	return &api.Ref{Path: path, Id: info.GetId(), Version: info.Version}
}

func (s *confinement) write(ctx context.Context, d dice) {
	var ops []*api.Op
	for len(ops) == 0 || d.oneIn(4) {
		op := new(api.Op)
		s.mu.Lock()
		s.fill(d, op.ProtoReflect())
		s.mu.Unlock()
		op.Base, op.ToBase = nil, nil
		ops = append(ops, op)
	}
	version, err := s.user.Apply(ctx, ops...)
	if errors.Is(err, client.ErrInternal) || errors.Is(err, client.ErrCorrupt) {
		s.Errorf("%v: %v", ops, err)
	}
	if take := ops[0].GetTakeLease(); take != nil && err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leases = append(s.leases, &api.Lease{Version: version, Nonce: take.Nonce})
	}
}

// fill sets random fields of a message, so that a new field is tried as soon as it exists.
func (s *confinement) fill(d dice, m protoreflect.Message) {
	if lease, ok := m.Interface().(*api.Lease); ok && len(s.leases) > 0 {
		proto.Merge(lease, pick(d, s.leases...))
		return
	}
	needed := []protoreflect.Name{"path", "from", "to", "id", "seconds", "edits", "length"}
	fields := m.Descriptor().Fields()
	for _, i := range d.Perm(fields.Len()) {
		f := fields.Get(i)
		likely := slices.Contains(needed, f.Name()) ||
			f.ContainingOneof() != nil && f.ContainingOneof().Name() != "start"
		switch {
		case f.IsMap(), likely && d.oneIn(20), !likely && !d.oneIn(4):
		case f.IsList():
			for list := m.Mutable(f).List(); list.Len() == 0 || d.oneIn(3); {
				list.Append(s.value(d, f, list.NewElement()))
			}
		default:
			m.Set(f, s.value(d, f, m.NewField(f)))
		}
	}
}

func (s *confinement) value(d dice, f protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	named := func(names ...protoreflect.Name) bool { return slices.Contains(names, f.Name()) }
	switch empty.Interface().(type) {
	case protoreflect.Message:
		s.fill(d, empty.Message())
	case bool:
		return protoreflect.ValueOf(true)
	case []byte:
		return protoreflect.ValueOf([]byte("mine"))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(d.IntN(3)))
	case string:
		switch {
		case named("name"):
			return protoreflect.ValueOf(fmt.Sprint("v", d.IntN(4)))
		case named("id", "from_draft") && len(s.items) > 0:
			return protoreflect.ValueOf(pick(d, s.items...))
		}
		return protoreflect.ValueOf(anyPath(d))
	case uint32:
		return protoreflect.ValueOf(1 + d.Uint32N(8))
	case uint64:
		if named("seen", "base", "version", "number", "at_least") {
			return protoreflect.ValueOf(s.recent(d))
		}
		return protoreflect.ValueOf(1 + d.Uint64N(4))
	case int64:
		return protoreflect.ValueOf(time.Now().UnixMilli() - d.Int64N(500))
	}
	return empty
}
