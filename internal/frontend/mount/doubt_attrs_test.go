//go:build linux

package mount

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// leasedMount is a garbledMount that has its lease, so that its first commit in doubt is that of a file.
func (r *rig) leasedMount(deaf *atomic.Bool) mounted {
	r.Helper()
	m := r.garbledMount(deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(r.Context(), "/other", client.MarkOptions{})
	r.ok(err)
	return m
}

func TestAnExtendedAttributeIsRemovedAfterAFirstSaveInDoubt(t *testing.T) {
	for name, flags := range map[string]int{"written": 0, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			var deaf atomic.Bool
			m, other := r.leasedMount(&deaf), r.mount(Config{})
			file := r.open(m.at("f"), os.O_CREATE|flags, "one")
			r.ok(unix.Fsetxattr(int(file.Fd()), "user.draft", []byte("1"), 0))
			deaf.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			deaf.Store(false)
			r.ok(unix.Fremovexattr(int(file.Fd()), "user.draft"))
			r.ok(file.Close())
			r.holds("/f", "one")
			_, err := unix.Getxattr(other.at("f"), "user.draft", nil)
			r.fails(err, syscall.ENODATA)
		})
	}
}

func TestAFileIsUnlinkedAfterItsFirstCommitInDoubt(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.leasedMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE, "")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.ok(os.Remove(m.at("f")))
	r.lacks("/f")
}

func TestANewFileJoinsAnotherWhoseOtherAttributesTakeTheRoom(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	large := make([]byte, maxXattrs*2/3)
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "two")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.mine", large, 0))
	theirs := client.Metadata{Attrs: map[string][]byte{"sample": large}}
	r.committed(r.other.Put(t.Context(), "/log", []byte("one"), client.PutOptions{Metadata: theirs}))
	r.ok(file.Close())
	r.holds("/log", "onetwo")
}

func TestASaveThatIsInvalidForAnotherReasonKeepsTheExtendedAttributes(t *testing.T) {
	r := newQuietRig(t)
	resize := func(size uint64) {
		edit := &api.Edit{Content: &api.Edit_Size{Size: size}}
		r.committed(r.other.Begin().Patch(&api.Patch{Path: "/log", Create: true, Edits: []*api.Edit{edit}}).Commit(t.Context()))
	}
	file := r.open(r.mount(Config{}).at("log"), os.O_CREATE|os.O_APPEND, "line")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.mine", []byte("1"), 0))
	resize(api.MaxFile)
	r.fails(file.Sync(), syscall.EINVAL)
	resize(0)
	r.ok(file.Close())
	r.hasXattrs(r.mount(Config{}).at("log"), "user.mine", "1")
}

// tappedStream shows each write to tap, which may change it, before it is sent.
type tappedStream struct {
	grpc.ClientStream
	tap func(*api.Write)
}

func (s tappedStream) SendMsg(m any) error {
	sent, isFrame := m.(*api.Requests)
	if !isFrame {
		return s.ClientStream.SendMsg(m)
	}
	encoded, _ := proto.Marshal(sent) // The SDK hands over its requests already encoded.
	frame := new(api.Requests)
	_ = proto.Unmarshal(encoded, frame)
	for _, request := range frame.GetRequests() {
		if write := request.GetWrite(); write != nil {
			s.tap(write)
		}
	}
	return s.ClientStream.SendMsg(frame)
}

// tappedMount is a garbledMount whose writes pass through tap.
func (r *rig) tappedMount(deaf *atomic.Bool, tap func(*api.Write)) mounted {
	config := r.cluster.Config("")
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		return garbledStream{tappedStream{stream, tap}, deaf}, err
	}))
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	return r.mount(Config{Client: c})
}

// rewriteBeside rewrites /f on a mount. Ahead of each attempt to replace it, change is called with the number of that.
func (r *rig) rewriteBeside(old string, change func(attempt uint32)) {
	r.Helper()
	r.replace("/f", old)
	var attempts atomic.Uint32
	m := r.tappedMount(new(atomic.Bool), func(write *api.Write) {
		if slices.ContainsFunc(write.GetOps(), func(op *api.Op) bool { return op.GetPut() != nil }) {
			change(attempts.Add(1))
		}
	})
	r.write(m.at("f"), "new")
	r.holds("/f", "new")
}

// chmod may be called from any goroutine.
func (r *rig) chmod(path string, mode uint32) {
	if _, err := r.other.Begin().Update(path, client.Metadata{Mode: &mode}).Commit(r.Context()); err != nil {
		r.Error(err)
	}
}

func TestARewriteKeepsAModeThatIsSetJustBeforeEachOfItsFirstAttempts(t *testing.T) {
	for _, old := range []string{"", "old"} {
		t.Run("of "+old, func(t *testing.T) {
			r := newQuietRig(t)
			modes := []uint32{0o664, 0o640, 0o600}
			r.rewriteBeside(old, func(attempt uint32) {
				if int(attempt) <= len(modes) {
					r.chmod("/f", modes[attempt-1])
				}
			})
			r.hasMode(r.mount(Config{}).at("f"), 0o600)
		})
	}
}

func TestARewriteIsNotStarvedByChangesElsewhere(t *testing.T) {
	r := newQuietRig(t)
	r.rewriteBeside("old", func(attempt uint32) { r.chmod("/f", 0o600|attempt%0o100) })
}

func TestARewriteKeepsAModeThatIsSetJustBeforeEveryAttempt(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	var last atomic.Uint32
	r.rewriteBeside("old", func(attempt uint32) {
		last.Store(0o600 | attempt%0o100)
		r.chmod("/f", last.Load())
	})
	r.hasMode(r.mount(Config{}).at("f"), os.FileMode(last.Load()))
}
