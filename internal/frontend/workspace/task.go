//go:build linux

package workspace

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// farewell bounds the wait for a write that only tidies up, or that may settle a doubt.
const farewell = 10 * time.Second

// lastWords bounds the wait for what a failed command has left running, such as the tee that writes its log.
const lastWords = time.Second

// Config is what every task needs.
type Config struct {
	Client *client.Client
	Spool  string // This local directory holds the work.
	Logger *slog.Logger

	// Only tests set these.
	maxOps        int
	whileShowing  func()
	beforeJudging func()
	afterCommand  func()
	beforeCommit  func()
}

// task is some work, and this process's dealings with the servers about it.
type task struct {
	Config
	*work
	conn    *conn.Conn
	uploads *uploader
	held    heldFiles
	sources sourceLog
	parts   parts
	frozen  bool // All that the command has started has ended, or can change the layer no more.

	forced   bool                  // The task wins its conflicts.
	expired  bool                  // It is forced, and its version has left the history.
	baseline map[string]*api.Entry // These are the entries that the layer covers, by their old paths, once they are known.

	mu    sync.Mutex
	place *api.Ref // This is where the directory was last found.
	lease *conn.ClaimLease
}

func newTask(config Config, w *work) *task {
	config.maxOps = cmp.Or(config.maxOps, api.MaxOps)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	c := config.Client
	return &task{Config: config, work: w, conn: c.Internal().Conn, uploads: newUploader(c), place: w.Target.ref(w.ref())}
}

// Command says what Run is to do.
type Command struct {
	Path          string // The command starts in this directory of the tree, and may change what is in it.
	Args          []string
	PublishFailed bool // The work is published even if the command fails.
	// StopsDaemons lets a signal end what the command leaves in the background. What that had open is then unfinished.
	StopsDaemons bool
	// Unfinished lets the command read unfinished files.
	Unfinished bool
	// Group is that of new entries. Without one, a user's get no rights for their group outside setgid directories.
	Group *uint32
}

// Result says where and when a task was published.
type Result struct {
	Path    string
	Version uint64
}

// Run runs a command, and publishes its work. The process must be one that Isolate has started. The context bounds only
// the start. If the command fails the error has an ExitError, and if work is left it is a KeptError.
func Run(starting context.Context, config Config, command Command) (Result, error) {
	processes := newFamily(catchSignals())
	processes.beforeJudging = config.beforeJudging
	c := config.Client.Internal().Conn
	if ownMounts().has(func(m mounted) bool { return m.source == mount.TaskSource(c.Tree()) }) {
		// It would not see the changes of the outer task, and could write into that one's work by its paths.
		return Result{}, api.Errorf(api.Code_INVALID, "", "a task cannot start within another; run its command directly")
	}
	// Unlike findDirectory, this finds a version in which the files that have just been closed there are whole.
	root, err := config.Client.Stat(starting, command.Path)
	if err != nil {
		return Result{}, err
	}
	if !root.IsDir() {
		return Result{}, api.Errorf(api.Code_NOT_DIRECTORY, command.Path, "")
	}
	defer c.PinLater(root.Version)()
	w, err := newWork(config.Spool, record{
		Tree: c.Tree(), Name: rand.Uint64() | 1, ID: root.GetId(), Path: []byte(command.Path), Version: root.Version,
		Command: command.Args, State: Running, Unprivileged: inUserNamespace(), UnsyncedIn: bootID(), Began: fileClock(),
		Group: command.Group, RefusedParts: !command.Unfinished, Identity: c.TreeIdentity(),
	})
	if err != nil {
		return Result{}, err
	}
	t := newTask(config, w)
	defer t.close()

	begun := make(chan error, 1)
	go func() { begun <- t.begin(starting) }()
	v, err := t.mountView(starting, root.Entry)
	if err == nil {
		go t.coverLateMounts(c.Context(), &v, v.found)
		err = t.mayRead(starting)
	}
	if err = cmp.Or(<-begun, err, w.shareLock()); err != nil {
		v.close()
		if errors.Is(err, api.Code_UNKNOWN) { // Only the task's name is in doubt, and the collector takes that away.
			err = errNotStarted
		}
		return Result{}, errors.Join(err, t.discard())
	}

	ctx := context.WithoutCancel(starting)
	wanted, failure := t.execute(ctx, processes, &v, command)
	v.close()
	if !wanted {
		return Result{}, t.giveUp(failure)
	}
	ctx, stop := processes.untilSignal(ctx)
	defer stop()
	result, err := t.finish(ctx)
	if err != nil {
		return Result{}, err
	}
	return result, failure
}

// execute runs the command, waits for what that leaves running, and records how they have ended.
// It reports whether the work is to be published now.
func (t *task) execute(ctx context.Context, processes *family, v *view, command Command) (wanted bool, failure error) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.held.start(v)
	t.parts.start(v)
	processes.writers.layer = t.upper()
	helpers.Go(func() { t.tend(ctx) })
	helpers.Go(func() { t.uploads.follow(ctx, t.work) })
	helpers.Go(func() { t.watch(ctx, processes, v) })

	failure = processes.runCommand(v, command)
	if t.afterCommand != nil {
		t.afterCommand()
	}
	hopeless := failure != nil && !command.PublishFailed
	if hopeless {
		defer time.AfterFunc(lastWords, cancel).Stop()
	}
	err := processes.await(ctx, v, t.Logger)
	if command.StopsDaemons {
		processes.excuseStopped()
	}
	if !hopeless {
		failure = errors.Join(failure, cmp.Or(err, processes.orphansFailure()))
	}
	failure = errors.Join(failure, t.checkMoves())
	t.frozen = err == nil
	t.noteIfFull()
	if t.wasFull.Load() {
		failure = errors.Join(failure, errFull)
	}
	if misread := cmp.Or(v.checkReads(), t.checkParts()); failure == nil && misread != nil {
		err, failure = misread, misread
	}
	if failure == nil {
		t.State = Ready
		t.noteKills(&processes.writers)
	} else { // A writer that fails halfway makes the same calls as one that finishes, and then fails.
		t.State, t.Cut = Failed, true
	}
	_ = t.savePlace() // A full disk must not keep the work from being published.
	return err == nil && (failure == nil || command.PublishFailed), failure
}

// noteKills records which files the killed processes of a command that has succeeded may have cut off.
func (t *task) noteKills(ws *writers) {
	paths := ws.cutPaths()
	if ws.hasLostTrack() {
		t.Logger.Warn("too many processes were killed, so all that the task wrote is unfinished until 'coppice finish' accepts it")
		t.Cut = true
		return
	}
	for _, path := range paths {
		t.Logger.Warn("a killed process may have had this file open, so it is unfinished until 'coppice finish' accepts it", "path", path)
		t.CutLogs = append(t.CutLogs, []byte(path))
	}
}

func (t *task) close() {
	t.uploads.close()
	if t.lease != nil {
		t.conn.LeaveLease(t.lease)
	}
	t.work.close()
}

// findDirectory is findEntry for a directory.
func findDirectory(ctx context.Context, c *conn.Conn, base *api.Ref, path string) (*api.Ref, *api.Entry, error) {
	ref, entry, err := findEntry(ctx, c, base, path)
	if err == nil && entry.GetKind() != api.Kind_DIRECTORY {
		return nil, nil, api.Errorf(api.Code_NOT_DIRECTORY, path, "")
	}
	return ref, entry, err
}

// findEntry looks an entry up in the newest version. The base may be nil.
func findEntry(ctx context.Context, c *conn.Conn, base *api.Ref, path string) (*api.Ref, *api.Entry, error) {
	stats, err := c.Stat(ctx, &api.Stat{Base: base, Paths: []string{path}, AsIs: true})
	if err != nil {
		return nil, nil, err
	}
	found := stats.GetFound()[0]
	if found.GetError() != nil {
		return nil, nil, found.GetError()
	}
	entry := found.GetEntry()
	return &api.Ref{Id: entry.GetId(), Path: cmp.Or(found.GetPath(), path), Version: stats.GetVersion()}, entry, nil
}

// mayRead refuses a token that can only pass through the task's directory, where the command could make no file.
func (t *task) mayRead(ctx context.Context) error {
	for _, err := range t.Client.At(t.Version).List(ctx, string(t.Path), client.ListOptions{Limit: 1}) {
		return err
	}
	return nil
}

func (t *task) root() *api.Ref {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.place
}

// locate returns where the task's directory is in the newest version.
func (t *task) locate(ctx context.Context) (*api.Ref, error) {
	ref, _, err := findDirectory(ctx, t.conn, t.root(), "/")
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.place = ref
	return ref, nil
}

// errPublished is the servers' word that an earlier attempt has landed.
var errPublished = errors.New("workspace: the task has published already")

func (t *task) step(base *api.Ref, path string, step api.Task_Step) *api.Op {
	return &api.Op{Base: base, Op: &api.Op_Task{Task: &api.Task{Path: path, Name: t.Name, Step: step}}}
}

// takeStep commits a step of the task, and operations that cannot fail as EXISTS.
func (t *task) takeStep(ctx context.Context, ops ...*api.Op) error {
	_, err := t.conn.Apply(ctx, ops...)
	if errors.Is(err, api.Code_EXISTS) {
		return errPublished
	}
	return err
}

// begin puts the task's name on its directory, unless it is there under a lease that lasts.
func (t *task) begin(ctx context.Context) error {
	if t.lease != nil && !t.conn.Ended(t.lease) {
		return nil
	}
	t.leave()
	lease, err := t.conn.JoinLease(ctx)
	if err != nil {
		return err
	}
	op := t.step(t.root(), "/", api.Task_BEGIN)
	op.GetTask().Lease = lease.ID()
	if err := t.takeStep(ctx, op); err != nil {
		t.conn.LeaveLease(lease)
		return err
	}
	t.lease = lease
	return nil
}

// leave has the next begin commit.
func (t *task) leave() {
	if t.lease != nil {
		t.conn.LeaveLease(t.lease)
		t.lease = nil
	}
}

// tend begins again after the client has been cut off. It also keeps the directory's Ref fresh, since
// servers can follow a move only while it is in the history. What fails is tried again, and at last by finish.
func (t *task) tend(ctx context.Context) {
	for retry.Sleep(ctx, 5*time.Second) {
		_, _ = t.locate(ctx)
		_ = t.begin(ctx)
	}
}

// withdraw takes the task's name and its stage out of one directory. Since is that of api.Task.
func (t *task) withdraw(ctx context.Context, dir *api.Ref, since uint64) error {
	abandon := t.step(dir, "/", api.Task_ABANDON)
	abandon.GetTask().Since = since
	err := t.takeStep(ctx, abandon, removeAll(dir, t.stagePath(), 0))
	if errors.Is(err, api.Code_NOT_FOUND) || errors.Is(err, api.Code_DENIED) {
		return t.takeStep(ctx, abandon)
	}
	return err
}

// abandon takes the task's name and its stages out of the tree, or fails with errPublished.
func (t *task) abandon(ctx context.Context) error {
	t.leave()
	defer func() { _ = t.dropDraft(ctx) }() // Otherwise the collector does it.
	var since uint64
	if t.sent {
		since = t.Version
	}
	err := t.withdraw(ctx, t.root(), since)
	if errors.Is(err, api.Code_EXPIRED) {
		t.Forgotten = true
		if err := t.save(); err != nil {
			return err
		}
		err = t.withdraw(ctx, t.root(), 0)
	}
	if err == nil && !t.isKin(t.Identity) { // A restore cannot tell what has landed in its original.
		t.noteUnsent()
	}
	if !errors.Is(err, api.Code_STALE) || !t.sent {
		return err
	}
	// A copy may have taken the directory's place, by a large task or a restore. That has the mark too.
	there := t.takeStep(ctx, t.step(nil, t.lastPath(), api.Task_ABANDON))
	if there == nil || client.Absent(there) || errors.Is(there, api.Code_NOT_DIRECTORY) {
		return err
	}
	return there
}

func (t *task) lastPath() string { return cmp.Or(string(t.SwappedAt), t.root().GetPath()) }

func (t *task) briefly(do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.conn.Context(), farewell)
	defer cancel()
	return do(ctx)
}

// discard ends a task that has done nothing.
func (t *task) discard() error {
	_ = t.briefly(t.abandon) // Otherwise the collector does it.
	return t.remove()
}

// giveUp ends a task that is not to be published now.
func (t *task) giveUp(cause error) error {
	if entries, err := os.ReadDir(t.upper()); err == nil && len(entries) == 0 {
		return errors.Join(cause, t.discard())
	}
	_ = t.briefly(func(ctx context.Context) error { // Otherwise the collector abandons it, and it has no baseline.
		_ = t.abandon(ctx)
		_, err := t.scan(ctx)
		return err
	})
	if !t.frozen { // The layer may still be changing.
		t.baseline = nil
	}
	return t.keep(cause)
}

// finish publishes the work and removes it, or else keeps it.
func (t *task) finish(ctx context.Context) (Result, error) {
	version, err := t.publish(ctx)
	if err != nil && !errors.Is(err, errPublished) {
		answer := t.briefly(t.abandon)
		if answer == nil && errors.Is(err, api.Code_UNKNOWN) {
			err = api.Errorf(api.Code_UNAVAILABLE, "", "a write went unanswered, and has been called off")
		}
		if !errors.Is(answer, errPublished) {
			return Result{}, t.keep(t.explain(err))
		}
	}
	if err := t.conclude(); err != nil {
		t.Logger.Warn("the task is published, but its local files could not be removed", "error", err)
	}
	return Result{Path: t.root().GetPath(), Version: version}, nil
}

func (t *task) explain(err error) error {
	if errors.Is(err, api.Code_STALE) {
		const text = "the task's directory has been removed or replaced, or was moved before the history starts"
		return api.Errorf(api.Code_CONFLICT, t.root().GetPath(), text)
	}
	return err
}

func (t *task) forget(ctx context.Context) error {
	err := t.takeStep(ctx, t.step(t.root(), "/", api.Task_FORGET))
	if errors.Is(err, api.Code_STALE) {
		return t.takeStep(ctx, t.step(nil, t.lastPath(), api.Task_FORGET))
	}
	return err
}

// conclude cleans up after a task that is published. The servers may forget that only once the record says so.
func (t *task) conclude() error {
	t.State = Published
	var forgetting sync.WaitGroup
	defer forgetting.Wait()
	if t.save() == nil {
		forgetting.Go(func() { _ = t.briefly(t.forget) }) // If this fails, the entry only stays a little larger.
	}
	forgetting.Go(t.uploads.close)
	return t.remove()
}
