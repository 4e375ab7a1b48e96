//go:build linux

package access_test

import (
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// mount returns where a holder's mount is. It caches nothing, so each call reaches the servers.
func (l lab) mount(h holder) (dir string, err error) {
	dir = l.TempDir()
	m, err := mount.Start(l.Context(), dir, mount.Config{Client: h.Client, Spool: l.TempDir(), Logger: slog.New(slog.NewTextHandler(l.shared, nil))})
	if err == nil {
		l.Cleanup(func() { l.ok(m.Stop()); <-m.Done() })
	}
	return dir, err
}

// systemCalls take the place of a scene in a mount.
var systemCalls = map[string]func(dir string) error{
	"stat":      func(dir string) error { return failure(os.Stat(dir + "/from/file")) },
	"read":      func(dir string) error { return failure(os.ReadFile(dir + "/from/file")) },
	"list":      func(dir string) error { return failure(os.ReadDir(dir + "/from")) },
	"create":    func(dir string) error { return os.WriteFile(dir+"/to/new", []byte("x"), 0o644) },
	"overwrite": func(dir string) error { return os.WriteFile(dir+"/to/taken", []byte("x"), 0o644) },
	"mkdir":     func(dir string) error { return os.Mkdir(dir+"/to/new", 0o755) },
	"symlink":   func(dir string) error { return os.Symlink("x", dir+"/to/new") },
	"chmod":     func(dir string) error { return os.Chmod(dir+"/to/taken", 0o600) },
	"truncate":  func(dir string) error { return os.Truncate(dir+"/to/taken", 0) },
	"rename":    func(dir string) error { return os.Rename(dir+"/from/file", dir+"/to/new") },
	"unlink":    func(dir string) error { return syscall.Unlink(dir + "/from/file") },
}

func TestEveryOperationThroughTheMount(t *testing.T) {
	l := newLab(t)
	if _, err := l.mount(l.holder("r:/")); err != nil {
		t.Skip("cannot mount here:", err) // package mount's tests tell whether that is our fault
	}
	mounted := func(l lab, h holder) string {
		dir, err := l.mount(h)
		l.ok(err)
		return dir
	}
	strangers := map[string]string{"another prefix": mounted(l, l.holder("a:/other"))}
	for name, end := range endings {
		h := l.dial(l.credential("a:/", lifetime))
		strangers[name] = mounted(l, h)
		end(l, h.Credential)
	}
	reader := mounted(l, l.holder("r:/"))
	for name, call := range systemCalls {
		l.run(name, func(l lab) {
			s := l.scene()
			for who, dir := range strangers {
				l.is(who, call(dir+s.dir), fs.ErrPermission)
			}
			if !strings.Contains("stat read list", name) {
				l.is("a reader", call(reader+s.dir), fs.ErrPermission)
			}
			l.unchanged(s.version)
			l.ok(call(mounted(l, l.holder(s.at("rwd:@/from rwd:@/to"))) + s.dir))
		})
	}
	l.run("symlink out", func(l lab) {
		s := l.scene()
		dir := mounted(l, l.holder(s.at("rwd:@/to"))) + s.dir
		l.ok(os.Symlink("../from/file", dir+"/to/link"))
		l.is("read", failure(os.ReadFile(dir+"/to/link")), fs.ErrPermission)
	})
}

func TestAProjectsTokenWalksDownThroughTheMount(t *testing.T) {
	l := newLab(t)
	whole, err := l.mount(l.holder("a:/"))
	if err != nil {
		t.Skip("cannot mount here:", err)
	}
	for _, path := range []string{"/projects/liver/runs", "/projects/lung", "/projects/drop", "/secret"} {
		l.ok(os.MkdirAll(whole+path, 0o755))
	}
	l.ok(failure(l.holder("a:/").SetQuota(l.Context(), "/projects", client.Quota{Bytes: 1 << 20})))
	dir, err := l.mount(l.holder("rwd:/projects/liver w:/projects/drop r:/projects/missing"))
	l.ok(err)
	for path, want := range map[string]string{"/": "projects", "/projects": "drop liver", "/projects/liver": "runs"} {
		entries, err := os.ReadDir(dir + path)
		l.ok(err)
		var names []string
		for _, e := range entries {
			names = append(names, e.Name())
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s lists %q, want %q", path, got, want)
		}
	}
	l.is("a directory that may only be written", failure(os.ReadDir(dir+"/projects/drop")), fs.ErrPermission)
	var s syscall.Statfs_t
	l.ok(syscall.Statfs(dir+"/projects/liver", &s))
	if free := s.Bavail * uint64(s.Bsize); free != 1<<20 {
		t.Errorf("%d bytes are free, want what the quota above leaves", free)
	}
}
