//go:build linux

package workspace

// Work that was kept can be published later, by another process. Whether an earlier commit has landed is told by the
// task's mark on the directory that it was sent to, or on any copy of that. If neither can be found, nobody can tell,
// and the answer is "unknown", unless the work itself knows that no commit is on its way.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
)

// Again says how to publish work that was kept.
type Again struct {
	// Force lays the work over the newest version, so that it wins every conflict. What it displaces goes to the trash.
	Force bool
	Path  string // With Force, this directory takes the place of the task's own.
}

// Publish publishes work that was kept, unless that has happened already. The Result then has no version.
func Publish(ctx context.Context, config Config, dir string, again Again) (Result, error) {
	t, err := openTask(config, dir)
	if err != nil {
		return Result{}, err
	}
	defer t.close()
	if t.State == Published {
		return Result{Path: t.root().GetPath()}, t.conclude()
	}
	t.settle()
	if t.isKin(t.Identity) && !again.Force {
		const text = "the task ran in another tree than these servers have, of which one is restored from a backup"
		return Result{}, t.keep(api.Errorf(api.Code_CONFLICT, "", text))
	}
	err = t.abandon(ctx) // No earlier attempt can land after this.
	switch {
	case errors.Is(err, errPublished):
		return Result{Path: t.root().GetPath()}, t.conclude()
	case err != nil && !errors.Is(err, api.Code_STALE):
		return Result{}, t.keep(err)
	case !again.Force && t.Forgotten:
		const text = "it may have been published: over %d tasks have been in its directory since, so that no longer tells"
		return Result{}, t.keep(api.Errorf(api.Code_UNKNOWN, "", text, api.MaxWriters-1))
	case !again.Force && t.Damaged:
		return Result{}, t.keep(ErrDamaged)
	case !again.Force && t.outlivedItsBoot():
		const text = "the machine stopped before the work was on its disk, so files may be damaged"
		return Result{}, t.keep(api.Errorf(api.Code_CONFLICT, "", text))
	}
	t.Untraced = t.Untraced || t.sent
	if err := t.aim(ctx, again); err != nil {
		return Result{}, t.keep(t.explain(err))
	}
	defer t.conn.PinLater(t.Version)()
	return t.finish(ctx)
}

// aim chooses the directory of the next attempt. What an earlier one chose does not count.
func (t *task) aim(ctx context.Context, again Again) error {
	t.place, t.SwappedAt = t.Home.ref(t.ref()), nil
	if !again.Force {
		return nil
	}
	t.forced = true
	_, err := t.lookUp(ctx, t.ref(), []string{"/"})
	if errors.Is(err, api.Code_EXPIRED) {
		t.expired, t.baseline = true, t.loadBaseline()
	} else if err != nil {
		return err
	}
	if again.Path == "" {
		return nil
	}
	ref, _, err := findDirectory(ctx, t.conn, nil, again.Path)
	if err != nil {
		return err
	}
	t.place = ref
	return nil
}

// Drop discards work that was kept. It reports whether that had been published after all.
func Drop(ctx context.Context, config Config, dir string) (published bool, err error) {
	t, err := openTask(config, dir)
	if err != nil {
		return false, err
	}
	defer t.close()
	err = t.abandon(ctx)
	if t.State == Published || errors.Is(err, errPublished) {
		return true, t.conclude()
	}
	if api.CodeOf(err).Transient() {
		return false, err
	}
	return false, t.remove()
}

func openTask(config Config, dir string) (*task, error) {
	w, err := openWork(dir)
	if err != nil {
		return nil, err
	}
	if w.Tree != config.Client.Internal().Conn.Tree() {
		w.close()
		return nil, api.Errorf(api.Code_INVALID, dir, "it belongs to another tree")
	}
	t := newTask(config, w)
	t.frozen = true // No process of its command has the lock.
	return t, nil
}

// notePlace puts in the record where the directory was last found. It reports whether that is another directory
// than the record had.
func (t *task) notePlace() (another bool) {
	now := t.root()
	another = string(t.Target.ref(t.ref()).GetId()) != string(now.GetId())
	t.Target = &place{now.GetId(), []byte(now.GetPath()), now.GetVersion()}
	if string(now.GetId()) == string(t.ID) {
		t.Home = t.Target
	}
	return another
}

// savePlace lets a later process find the directory. A full disk is no obstacle, if it can do so already.
func (t *task) savePlace() error {
	another := t.notePlace()
	if err := t.save(); err != nil && another {
		return err
	}
	return nil
}

// keep makes the work outlast a power cut, and returns the error that says where it is.
func (t *task) keep(cause error) error {
	_ = syncPath(filepath.Join(t.dir, sourcesName)) // Most tasks have none.
	t.syncLayer()
	if t.frozen {
		t.hideStubs()
	}
	t.saveBaseline()
	_ = t.savePlace() // On a full disk the former record stays, and serves too.
	if (t.sent || t.Untraced || t.Forgotten) && !errors.Is(cause, api.Code_UNKNOWN) {
		cause = api.Errorf(api.Code_UNKNOWN, "", "an earlier attempt may have been published, and this one has failed: %v", cause)
	}
	return &KeptError{Work: t.dir, Files: t.upper(), Cut: t.Cut, Untraced: t.Untraced, Forgotten: t.Forgotten, Cause: cause}
}

// unsentName is an empty file that is there while no commit of the work can have landed.
// Unlike a change of the record, its removal needs no room on the disk.
const unsentName = "unsent"

// noteSent comes before each commit that would publish the work.
func (w *work) noteSent() error {
	if err := os.Remove(filepath.Join(w.dir, unsentName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if w.UnsyncedIn == "" {
		if err := durable.SyncDir(w.dir); err != nil {
			return err
		}
	}
	w.sent = true
	return nil
}

// noteUnsent is for when the servers have said that the last commit has not landed, and never will.
func (w *work) noteUnsent() {
	w.sent = false
	_ = os.WriteFile(filepath.Join(w.dir, unsentName), nil, 0o600) // Without it, a later process is only less sure.
}
