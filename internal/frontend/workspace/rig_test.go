//go:build linux

package workspace

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

const (
	envJob   = "WORKSPACE_TEST_JOB"
	envApart = "WORKSPACE_TEST_APART"
	// pause is a command that waits for running.wait.
	pause = "echo paused; read _"
)

// job is what a child of the tests is to do.
type job struct {
	Servers []string
	Token   string
	Spool   string
	Command
	MaxOps       int
	AskFor       time.Duration
	Timeout      time.Duration
	PauseView    bool   // In a user namespace, it pauses while its view answers a request.
	PauseJudging bool   // It pauses before it judges an orphan that has ended while the command runs.
	PauseCommit  bool   // It pauses before its first try at the last write.
	TellOfEnd    bool   // Once its command has ended, it makes a file in $SPOOL that has the supervisor's id as its name.
	Unprivileged bool   // It runs as a user who needs a user namespace.
	Mount        string // It only serves an ordinary mount of Path here.
}

func TestMain(m *testing.M) {
	Launch()
	if text := os.Getenv(envJob); text != "" {
		var j job
		json.Unmarshal([]byte(text), &j)
		exit(j.do())
	}
	os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0 halt_on_error=1")
	leaveOthersMounts()
	syscall.Umask(0o022)
	if signal.Ignored(syscall.SIGHUP) { // Under nohup, the tasks would otherwise ignore it too.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	os.Exit(m.Run())
}

func exit(err error) {
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprintln(os.Stderr, err)
	if code, ok := errors.AsType[ExitError](err); ok {
		os.Exit(int(code))
	}
	os.Exit(api.ExitCode(err))
}

// leaveOthersMounts moves the tests to a namespace without the FUSE mounts of other packages' tests.
// Each task would ask those what they show, and in a user namespace would put off their ends.
func leaveOthersMounts() {
	if os.Getenv(envApart) == "" {
		attributes := &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		err := supervise(os.Args, envApart+"=1", attributes, catchSignals())
		if _, ran := errors.AsType[ExitError](err); ran || err == nil {
			exit(err)
		}
		return
	}
	table, _ := mountinfo.GetMounts(nil)
	for _, m := range table {
		if strings.HasPrefix(m.FSType, "fuse.") && !strings.HasPrefix(m.Mountpoint, "/proc/") {
			unix.Unmount(m.Mountpoint, unix.MNT_DETACH)
		}
	}
}

func waitForTest() {
	fmt.Println("paused")
	os.Stdin.Read(make([]byte, 1))
}

func (j job) do() error {
	if !Isolated() && j.Mount == "" {
		return Isolate(cmp.Or(j.AskFor, 2*time.Minute))
	}
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Servers: j.Servers, Token: j.Token, Timeout: cmp.Or(j.Timeout, 2*time.Minute)})
	if err != nil {
		return err
	}
	if j.Mount != "" {
		m, err := mount.Start(ctx, j.Mount, mount.Config{Client: c, Root: j.Path, Spool: j.Spool})
		if err != nil {
			return err
		}
		waitForTest()
		return m.Stop()
	}
	config := Config{Client: c, Spool: j.Spool, maxOps: j.MaxOps, beforeCommit: func() {
		if j.PauseCommit {
			j.PauseCommit = false
			waitForTest()
		}
	}}
	if j.PauseView {
		config.whileShowing = waitForTest
	}
	if j.PauseJudging {
		config.beforeJudging = waitForTest
	}
	if j.TellOfEnd {
		os.Setenv("SPOOL", j.Spool)
		config.afterCommand = func() { os.WriteFile(fmt.Sprint(j.Spool, "/", os.Getpid()), nil, 0o600) }
	}
	_, err = Run(ctx, config, j.Command)
	return err
}

// rig is a tree with the directory /run.
type rig struct {
	*testing.T
	cluster *servertest.Cluster
	client  *client.Client
	spool   string
	maxOps  int // This is for publishing kept work.
}

func newRig(t *testing.T, options ...func(*server.NodeConfig)) *rig {
	t.Parallel()
	return newRigAlone(t, options...)
}

// newRigAlone is for a test whose mounts would hold up the tasks of others.
func newRigAlone(t *testing.T, options ...func(*server.NodeConfig)) *rig {
	r := &rig{T: t, spool: t.TempDir()}
	r.needKernel(&syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}, "redirect_dir=on,metacopy=on")
	r.cluster = servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.AskTimeout = time.Minute
		for _, option := range options {
			option(cfg)
		}
	})
	r.client = r.cluster.Client()
	r.committed(r.client.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	return r
}

// needKernel skips the test unless mount(8) can make an overlay in such a namespace, and there is FUSE.
func (r *rig) needKernel(namespace *syscall.SysProcAttr, options string) {
	probe := exec.Command("sh", "-ec", `exec 3<>/dev/fuse; mkdir l u w
		mount -n -t overlay probe -o "volatile,$0,lowerdir=l,upperdir=u,workdir=w" l`, options)
	probe.Dir, probe.SysProcAttr = r.TempDir(), namespace
	if info, err := os.Stat("/dev/fuse"); err != nil || info.Mode()&os.ModeDevice == 0 {
		r.Skip("no FUSE here:", err)
	}
	if output, err := probe.CombinedOutput(); err != nil {
		r.Skipf("this user may not mount FUSE and overlayfs here: %v: %s", err, output)
	}
}

// asUser makes a process that has this id, and the tests' access to files.
func asUser(id int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: id, HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: id, HostID: os.Getegid(), Size: 1}},
	}
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) committed(_ uint64, err error) {
	r.Helper()
	r.ok(err)
}

func (r *rig) put(path, text string) {
	r.Helper()
	r.committed(r.client.Put(r.Context(), path, []byte(text), client.PutOptions{Replace: true, Parents: true}))
}

func (r *rig) move(from, to string) {
	r.Helper()
	r.committed(r.client.Move(r.Context(), from, to, client.MoveOptions{}))
}

// has checks all the files beneath a directory, each given as "path=text", or as "path?" if it is unfinished.
func (r *rig) has(dir, want string) {
	r.Helper()
	var got []string
	for info, err := range r.client.List(r.Context(), dir, client.ListOptions{Recursive: true}) {
		r.ok(err)
		if info.Kind == api.Kind_FILE && info.Unfinished {
			got = append(got, info.Name+"?")
		} else if info.Kind == api.Kind_FILE {
			data, _, err := r.client.ReadFile(r.Context(), api.Join(dir, info.Name))
			r.ok(err)
			got = append(got, info.Name+"="+strings.TrimSpace(string(data)))
		}
	}
	if !slices.Equal(got, strings.Fields(want)) {
		r.Fatalf("%s has %q, want %q", dir, got, want)
	}
}

// give sets an entry's mode, owner and group.
func (r *rig) give(path string, mode uint32, uid, gid int) {
	r.Helper()
	m := &api.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: decimal(uid), api.GIDAttr: decimal(gid)}}
	_, err := r.client.Internal().Conn.Apply(r.Context(), update(nil, path, m))
	r.ok(err)
}

// allows checks entries, each given as "path=mode" or "path=mode:owner:group".
func (r *rig) allows(want string) {
	r.Helper()
	for entry := range strings.FieldsSeq(want) {
		path, _, _ := strings.Cut(entry, "=")
		info, err := r.client.Stat(r.Context(), path)
		r.ok(err)
		got := fmt.Sprintf("%s=%o", path, info.GetMode())
		if strings.Contains(entry, ":") {
			got += fmt.Sprintf(":%s:%s", info.Attrs[api.UIDAttr], info.Attrs[api.GIDAttr])
		}
		if got != entry {
			r.Errorf("got %s, want %s", got, entry)
		}
	}
}

func (r *rig) removeAll(path string) {
	r.Helper()
	r.committed(r.client.RemoveAll(r.Context(), path, client.Guarded{Force: true}))
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// kept returns the only work in the spool, once no process holds it.
func (r *rig) kept(state State) string {
	r.Helper()
	var all []Summary
	r.await("the work is "+string(state), func() bool {
		all, _ = List(r.spool)
		return len(all) == 1 && all[0].State == state
	})
	return all[0].Work
}

// publish tries again while a child that another test is starting has a copy of the work's lock.
func (r *rig) publish(work string, again Again) (result Result, err error) {
	r.await("the work is free", func() bool {
		result, err = Publish(r.Context(), Config{Client: r.client, maxOps: r.maxOps}, work, again)
		return !errors.Is(err, api.Code_BUSY)
	})
	return result, err
}

// running is a child of the tests.
type running struct {
	*rig
	cmd    *exec.Cmd
	in     io.WriteCloser
	out    *bufio.Reader
	stderr bytes.Buffer
}

// start runs a script as a task, by default in /run.
func (r *rig) start(script string, j job) *running {
	r.Helper()
	if _, err := exec.LookPath("kill"); err != nil && strings.Contains(script, "exec kill") {
		r.Skip("the shell's own kill will not do, since a shell may reap the victim:", err)
	}
	if j.Servers == nil {
		j.Servers = r.cluster.Addresses
	}
	j.Spool, j.Args = r.spool, []string{"sh", "-c", script}
	j.Token = cmp.Or(j.Token, r.cluster.Admin)
	if j.Path == "" {
		j.Path = "/run"
	}
	text, _ := json.Marshal(j)
	p := &running{rig: r, cmd: exec.Command(self)}
	p.cmd.Env, p.cmd.Dir, p.cmd.Stderr = append(os.Environ(), envJob+"="+string(text)), "/", &p.stderr
	p.cmd.SysProcAttr = new(syscall.SysProcAttr)
	if j.Unprivileged {
		r.needKernel(asUser(0), "userxattr")
		p.cmd.SysProcAttr = asUser(1000)
	}
	p.cmd.SysProcAttr.Setpgid = true
	p.in, _ = p.cmd.StdinPipe()
	out, _ := p.cmd.StdoutPipe()
	p.out = bufio.NewReader(out)
	r.ok(p.cmd.Start())
	r.Cleanup(p.kill)
	return p
}

func (p *running) kill() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

// signalJob sends a signal to the child's whole process group, as a scheduler does.
func (p *running) signalJob(s syscall.Signal) { p.ok(syscall.Kill(-p.cmd.Process.Pid, s)) }

// line returns the next line that the child prints.
func (p *running) line() string {
	p.Helper()
	line, err := p.out.ReadString('\n')
	if err != nil {
		p.kill()
		p.Fatalf("it has printed nothing: %v\n%s", err, &p.stderr)
	}
	return strings.TrimSpace(line)
}

func (p *running) paused() *running {
	p.Helper()
	if line, err := p.out.ReadString('\n'); line != "paused\n" {
		p.kill()
		p.Fatalf("it has not paused: %q, %v\n%s", line, err, &p.stderr)
	}
	return p
}

// wait lets the child go on to its end, and returns its exit code and all that it has printed.
func (p *running) wait() (int, string) {
	io.WriteString(p.in, "\n\n")
	out, _ := io.ReadAll(p.out)
	p.cmd.Wait()
	return p.cmd.ProcessState.ExitCode(), string(out) + p.stderr.String()
}

func (p *running) exits(want int, saying ...string) {
	p.Helper()
	code, output := p.wait()
	if code != want || slices.ContainsFunc(saying, func(text string) bool { return !strings.Contains(output, text) }) {
		p.Fatalf("it exited with %d, want %d and %q:\n%s", code, want, saying, output)
	}
}

// mount returns an ordinary mount of a directory, which another process serves.
func (r *rig) mount(path string) string {
	dir, _ := r.mountBy(path)
	return dir
}

// mountBy also returns that process.
func (r *rig) mountBy(path string) (string, *running) {
	dir := r.TempDir()
	p := r.start("", job{Mount: dir, Command: Command{Path: path}}).paused()
	r.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH); p.kill() })
	return dir, p
}

func (r *rig) collect() {
	r.ok(r.client.Call(r.Context(), func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := api.NewAdminClient(conn).Collect(ctx, &api.CollectRequest{})
		for err == nil {
			_, err = stream.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}))
}

// expireHistory returns once all versions so far have left the history, which is then long again.
func (r *rig) expireHistory() {
	retain := func(history time.Duration) {
		r.ok(r.client.Call(r.Context(), func(ctx context.Context, conn grpc.ClientConnInterface) error {
			_, err := api.NewAdminClient(conn).SetRetention(ctx, &api.Retention{HistoryMs: uint64(history.Milliseconds()), Shorten: true})
			return err
		}))
	}
	last, err := r.client.Stat(r.Context(), "/")
	r.ok(err)
	retain(200 * time.Millisecond)
	r.await("the version has expired", func() bool {
		r.put("/clock", "")
		r.collect()
		_, err := r.client.At(last.Version).Stat(r.Context(), "/")
		return errors.Is(err, client.ErrExpired)
	})
	retain(time.Hour)
}

func (r *rig) storedBytes() (bytes int64) {
	for object, err := range fakestoretest.Open(r, r.cluster.Store.Config).List(r.Context(), "", "") {
		r.ok(err)
		bytes += object.Size
	}
	return bytes
}
