package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func backupGetCommand(f *backupFlags) *cobra.Command {
	var id, name string
	var unfinished *bool
	cmd := &cobra.Command{
		Use:   "get s3://BUCKET/PREFIX PATH LOCAL",
		Short: "Copy one file or directory out of a backup",
		Long: `Copy one file or directory out of a backup, to LOCAL, which must not exist. This
needs no server and no token, and reads only the objects that PATH needs.

A file appears whole or not at all. The command leaves out and names those that
were unfinished, imported or damaged, copies the rest, and then exits with 1.`,
		Example: "  coppice backup get s3://vault/tree /runs/42 run-42",
	}
	onBackups(cmd, f, func(ctx context.Context, p *printer, store objstore.Store) error {
		path, local := cmd.Flags().Arg(1), filepath.Clean(cmd.Flags().Arg(2))
		if err := api.CheckPath(path); err != nil {
			return err
		}
		if _, err := os.Lstat(local); err == nil {
			return api.Errorf(api.Code_EXISTS, local, "it exists")
		}
		copier := f.newCopier(store, nil)
		m, err := copier.Choose(ctx, id)
		if err != nil {
			return err
		}
		files, err := m.Files(ctx, store, name)
		x := &extraction{printer: p, files: files, unfinished: *unfinished}
		if err == nil {
			err = x.run(ctx, path, local)
		}
		if x.missed || block.Unreadable(err) {
			err = cmp.Or(copier.WantKept(ctx, m), err)
		}
		if err != nil {
			return err
		}
		fields := object{"id": m.ID, "version": files.Version, "files": x.copied, "bytes": x.bytes}
		fields["left_out"] = x.leftOut
		p.print(fields, "copied %d files, %s, from version %d in backup %s",
			x.copied, humanize.IBytes(x.bytes), files.Version, m.ID)
		if x.leftOut > 0 {
			return fmt.Errorf("%d files or directories were left out", x.leftOut)
		}
		return nil
	})
	cmd.Args = cobra.ExactArgs(3)
	f.addSettle(cmd.Flags())
	unfinished = unfinishedFlag(cmd)
	cmd.Flags().StringVar(&id, "id", "", "which backup (default: the newest)")
	cmd.Flags().StringVar(&name, "at", "", "the `NAME` of a version in that backup (default: its newest version)")
	return cmd
}

// extraction copies entries of a backup to a local disk.
type extraction struct {
	*printer
	files      *backup.Files
	unfinished bool
	root       *os.Root
	shut       uint32 // The top of the copy must lack these rights.
	copies     *errgroup.Group

	mu                     sync.Mutex
	copied, bytes, leftOut uint64
	missed                 bool       // Something was left out as damaged.
	readOnly               []lateMode // Each directory comes before those within it.
}

// lateMode is the mode of a directory that could not be filled if it had that from the start.
type lateMode struct {
	local string
	mode  fs.FileMode
}

func (x *extraction) run(ctx context.Context, path, local string) error {
	top, err := x.files.Lookup(path)
	if err != nil {
		return err
	}
	x.shut, err = x.shutAbove(path, top)
	if err != nil {
		return err
	}
	x.root, err = os.OpenRoot(filepath.Dir(local))
	if err != nil {
		return err
	}
	defer x.root.Close()
	x.copies, ctx = errgroup.WithContext(ctx)
	x.copies.SetLimit(128)
	err = x.entry(ctx, path, filepath.Base(local), top)
	if err := cmp.Or(x.copies.Wait(), err); err != nil {
		return err
	}
	for _, dir := range slices.Backward(x.readOnly) {
		_ = x.root.Chmod(dir.local, dir.mode) // The disk may have no modes.
	}
	return nil
}

// noGroup is the group of an entry that records none. Chown leaves the group alone for it.
const noGroup = -1

func groupOf(e *namespace.Entry) int {
	if gid := e.Describe("").NumberAttr(api.GIDAttr, math.MaxUint32); gid != math.MaxUint32 {
		return int(gid)
	}
	return noGroup
}

// shutAbove returns the rights of those whom the directories above a path keep from its entry.
func (x *extraction) shutAbove(at string, top *namespace.Entry) (shut uint32, _ error) {
	for dir, err := range x.files.Above(at) {
		if err != nil {
			return 0, err
		}
		shut |= localmode.ShieldOf(uint32(dir.Mode), uint32(groupOf(dir))).ShutIn(uint32(groupOf(top)))
	}
	return shut, nil
}

// share gives a copy, which is private so far, the group and mode of its entry. A group that it cannot be given gets
// no rights of its own. A file belongs to the caller, so it loses setuid and setgid.
func (x *extraction) share(local string, e *namespace.Entry) {
	bits, gid := uint32(e.Mode), groupOf(e)
	if filepath.Dir(local) == "." {
		bits &^= x.shut
	}
	if err := x.root.Chown(local, -1, gid); err != nil {
		bits = localmode.InOtherGroup(bits)
	}
	mode := fs.FileMode(bits).Perm()
	if made, err := x.root.Lstat(local); err == nil && gid == noGroup {
		mode |= made.Mode() & fs.ModeSetgid // It goes on handing down the group of the local directory.
	}
	if e.IsDir() && e.Mode&syscall.S_ISGID != 0 {
		mode |= fs.ModeSetgid
	}
	if e.Mode&syscall.S_ISVTX != 0 {
		mode |= fs.ModeSticky
	}
	if e.IsDir() && mode&0o700 != 0o700 {
		x.mu.Lock()
		x.readOnly = append(x.readOnly, lateMode{local, mode})
		x.mu.Unlock()
		mode |= 0o700
	}
	_ = x.root.Chmod(local, mode) // The disk may have no modes.
}

// entry copies an entry and all beneath it. Some of that may still be under way when it returns.
func (x *extraction) entry(ctx context.Context, path, local string, e *namespace.Entry) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case len(path) > api.MaxPath:
		x.note(path[:api.MaxPath], e, errors.New("it lies too deep"))
	case e.IsDir():
		return x.directory(ctx, path, local, e)
	case e.Form == namespace.Symlink:
		x.note(path, e, nil)
		return x.root.Symlink(e.Data, local)
	case e.Unfinished() && !x.unfinished:
		x.note(path, e, errors.New("it was unfinished, and --unfinished copies what there is of it"))
	default:
		err := x.file(ctx, local, e)
		if err != nil && !errors.Is(err, backup.ErrImported) && !block.Unreadable(err) {
			return err
		}
		x.note(path, e, err)
	}
	return nil
}

func (x *extraction) directory(ctx context.Context, path, local string, dir *namespace.Entry) error {
	if err := x.root.Mkdir(local, 0o700); err != nil {
		return err
	}
	x.share(local, dir)
	for child, err := range x.files.List(dir) {
		if block.Unreadable(err) {
			x.note(path, dir, fmt.Errorf("some of its entries are lost: %w", err))
			continue
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		work := func() error {
			return x.entry(ctx, api.Join(path, child.Name), filepath.Join(local, child.Name), child.Entry)
		}
		if x.copies.TryGo(work) {
			continue
		}
		if err := work(); err != nil {
			return err
		}
	}
	return nil
}

func (x *extraction) file(ctx context.Context, local string, e *namespace.Entry) error {
	temporary := filepath.Join(filepath.Dir(local), ".coppice-"+rand.Text())
	out, err := x.root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = x.root.Remove(temporary) }() // It is gone unless the copy has failed.
	err = errors.Join(x.files.Copy(ctx, out, e), out.Truncate(int64(e.Size)), durable.SyncIfSupported(out), out.Close())
	if err != nil {
		return err
	}
	x.share(temporary, e)
	if err := x.root.Chtimes(temporary, time.Time{}, time.Unix(0, e.Mtime)); err != nil {
		return err
	}
	return x.root.Rename(temporary, local)
}

// note counts an entry as copied or, if there is a reason, as left out.
func (x *extraction) note(path string, e *namespace.Entry, reason error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if reason != nil {
		x.leftOut++
		x.missed = x.missed || block.Unreadable(reason)
		x.print(object{"path": path, "reason": reason.Error()}, "left out %q: %v", path, reason)
		return
	}
	x.copied++
	x.bytes += e.Size
}
