//go:build linux

package mount

// One process takes a mount over from another, through a socket in the spool that only their user can reach:
//
//	new                             old
//	 ── its terms ────────────────▶  checks them, pauses the device, and saves every file
//	 ◀─ the device, the snapshot ──
//	 builds its tables
//	 ── ready ────────────────────▶  gives its read lease up
//	 ◀─ the verdict ───────────────  ends
//	 serves
//
// Invariants:
//   - Only one of them ever uses the device, or writes as the client. The old one decides which, and says so before it
//     goes on. So if the socket ends without a verdict, the old one is dead, and the new one goes on.
//   - Until the verdict the new one changes nothing, and the old one gives up nothing. So the new one may die.
//   - What has a name is saved first, so it outlasts the death of both.

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

const (
	// snapshotFormat goes up with each change that the last release would misread. Gob lets a field be added.
	snapshotFormat = 2
	// maxPause bounds how long a take-over that fails holds programs up.
	maxPause = 30 * time.Second
)

// terms are what both processes must agree on, since the kernel or the servers depend on them.
type terms struct {
	Format                       int
	Tree, Token, Root            string
	At                           uint64
	ReadOnly, AllowOther, OwnAll bool
	// Identity tells the tree from the restores of its backups. A process may know only the Tree.
	Identity string
}

// reply is what the old process says: first a snapshot, and then nothing, unless it refuses.
type reply struct {
	Refusal  string
	Snapshot *snapshot
}

func (f *handover) terms(ctx context.Context) (terms, error) {
	token, err := f.Client.Whoami(ctx)
	if err != nil && !errors.Is(err, api.Code_INVALID) { // Servers that ask for no token say that.
		return terms{}, err
	}
	return terms{
		snapshotFormat, f.conn.Tree(), token.GetName(), f.Root, f.At, f.ReadOnly, f.AllowOther, f.OwnAll, f.conn.TreeIdentity(),
	}, nil
}

// atSocket gives use the address of a mount's socket. That goes through /proc, since an address has to be short.
func (f *handover) atSocket(device uint64, use func(*net.UnixAddr) error) error {
	if err := f.makeSpool(); err != nil {
		return err
	}
	name, err := makeOwnDir(f.Spool, "mounts")
	if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(name, 0o700), os.Chmod(name, 0o700)); err != nil {
		return err
	}
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%d", dir.Fd(), device)})
}

// offer lets another process take the mount over, for as long as this one serves it.
func (m *Mount) offer() error {
	f := m.fs
	var listener *net.UnixListener
	err := f.handover.atSocket(m.number, func(address *net.UnixAddr) (err error) {
		_ = os.Remove(address.Name) // It is of a mount that had this number before, or of the last process.
		listener, err = net.ListenUnix("unix", address)
		return err
	})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false)
	context.AfterFunc(f.ctx, func() { _ = listener.Close() })
	go func() {
		for !f.handover.handedOver.Load() {
			peer, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			if err := f.handover.handOver(peer); err != nil {
				f.Logger.Warn("another process has not taken the mount over", "error", err)
			}
		}
	}()
	return nil
}

// handOver is the old process's side. It closes peer.
func (f *handover) handOver(peer *net.UnixConn) error {
	ctx, cancel := context.WithTimeout(f.ctx, maxPause)
	defer cancel()
	_ = peer.SetDeadline(time.Now().Add(maxPause))
	in, out := gob.NewDecoder(peer), gob.NewEncoder(peer)
	refuse := func(why error) error {
		// A peer that is stopped may have no room for this, and must not take the end of the socket for a death.
		told := make(chan struct{})
		go func() {
			defer close(told)
			_ = peer.SetWriteDeadline(time.Time{})
			_ = out.Encode(reply{Refusal: why.Error()}) // This fails only if the peer has gone.
			_ = peer.Close()
		}()
		select {
		case <-told:
		case <-time.After(time.Second):
		}
		return why
	}
	bytes, err := f.sendDescriptors(peer)
	if err != nil {
		return errors.Join(err, peer.Close())
	}
	defer bytes.Close()
	if err := f.checkTerms(ctx, in); err != nil {
		return refuse(err)
	}

	if count := f.files.keeper.unkeptCount(); count > 0 { // It is refused before any program has to wait.
		return refuse(fmt.Errorf("%d failed saves are only in its memory: make room in the spool %s", count, f.Spool))
	}
	paused, err := f.device.Pause(ctx)
	if err != nil {
		return refuse(fmt.Errorf("system calls are still waiting for the servers or the store: %w", err))
	}
	s, thaw, err := f.freeze(ctx, bytes)
	if err != nil {
		defer f.device.Resume()
		return refuse(err)
	}
	s.Device = paused
	var ready bool
	if err := errors.Join(out.Encode(reply{Snapshot: s}), in.Decode(&ready)); err != nil {
		defer f.device.Resume()
		defer thaw()
		return refuse(err)
	}

	f.handedOver.Store(true)
	f.host.close()
	defer f.device.Leave()
	_ = peer.SetWriteDeadline(time.Time{})
	_ = out.Encode(reply{}) // If the peer has died by now, so has the mount.
	_ = peer.Close()
	f.Logger.Info("another process has taken the mount over")
	return nil
}

func (f *handover) checkTerms(ctx context.Context, in *gob.Decoder) error {
	var theirs terms
	if err := in.Decode(&theirs); err != nil {
		return err
	}
	if root, _ := f.names.look(ctx, f.table.node(fuse.FUSE_ROOT_ID)); theirs.Root == root.path {
		theirs.Root = f.Root // It may have been moved since it was mounted.
	}
	ours, err := f.terms(ctx)
	if theirs.Identity == theirs.Tree || ours.Identity == ours.Tree {
		theirs.Identity = ours.Identity
	}
	if err == nil && theirs != ours {
		return fmt.Errorf("it has %+v, and not %+v", ours, theirs)
	}
	return err
}

// sendDescriptors sends the device, and a local file for the bytes of files that have no name. It returns that file.
func (f *handover) sendDescriptors(peer *net.UnixConn) (*os.File, error) {
	bytes, err := os.CreateTemp(f.Spool, "spool-")
	if err != nil {
		return nil, err
	}
	var sending error
	err = f.device.Descriptor(func(device uintptr) {
		_, _, sending = peer.WriteMsgUnix([]byte{0}, unix.UnixRights(int(device), int(bytes.Fd())), nil)
	})
	if err := errors.Join(err, sending, os.Remove(bytes.Name())); err != nil {
		return nil, errors.Join(err, bytes.Close())
	}
	return bytes, nil
}

func receiveDescriptors(peer *net.UnixConn) (device int, bytes *os.File, err error) {
	control := make([]byte, unix.CmsgSpace(2*4))
	_, n, _, _, err := peer.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) != 1 {
		return 0, nil, errors.Join(errors.New("no device came"), err)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 2 {
		return 0, nil, errors.Join(errors.New("no device came"), err)
	}
	return fds[0], os.NewFile(uintptr(fds[1]), "unsaved bytes"), nil
}

// takeOver is the new process's side. It sets f.device.
func (f *handover) takeOver(ctx context.Context, dir string) (err error) {
	ours, err := f.terms(ctx)
	if err != nil {
		return err
	}
	var peer *net.UnixConn
	err = f.atSocket(deviceOf(dir), func(address *net.UnixAddr) (err error) {
		peer, err = net.DialUnix("unix", nil, address)
		return err
	})
	if err != nil {
		return fmt.Errorf("no process of this user serves it with the spool %s: %w", f.Spool, err)
	}
	defer peer.Close()
	cancel := context.AfterFunc(ctx, func() { _ = peer.SetReadDeadline(time.Now()) })
	device, bytes, err := receiveDescriptors(peer)
	cancel() // From here on only the old process may give up.
	if err != nil {
		return err
	}
	defer bytes.Close()
	paused, err := f.inherit(peer, ours, bytes)
	if err != nil {
		return errors.Join(err, unix.Close(device))
	}
	f.host.adoptDevice(dir, device, paused)
	return nil
}

// inherit returns once f has all that the old process had, and that has let go of it.
func (f *handover) inherit(peer *net.UnixConn, ours terms, bytes *os.File) (none fusedev.Paused, _ error) {
	in, out := gob.NewDecoder(peer), gob.NewEncoder(peer)
	var first, verdict reply
	if err := errors.Join(out.Encode(ours), in.Decode(&first)); err != nil {
		return none, err
	}
	if first.Snapshot == nil {
		return none, errors.New(first.Refusal)
	}
	start, err := f.restore(first.Snapshot, bytes)
	if err == nil && f.beforeReady != nil {
		err = f.beforeReady()
	}
	if err != nil {
		return none, err
	}
	_ = out.Encode(true) // If this fails, what has come from the old process tells why.
	err = in.Decode(&verdict)
	switch died := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET); {
	case died:
		f.Logger.Warn("the old process has died, after it had passed everything on")
		time.Sleep(fusedev.Kept) // The kernel may have names under its lease, which the first poll ends.
	case err != nil:
		return none, err
	case verdict.Refusal != "":
		return none, errors.New(verdict.Refusal)
	}
	start()
	return first.Snapshot.Device, nil
}
