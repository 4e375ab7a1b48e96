//go:build linux

package mount

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestAJobCannotWriteBeneathAMountThatIsStopping(t *testing.T) {
	r := newRig(t)
	r.mount(Config{}) // This skips the test if this user may not mount.
	dir := t.TempDir()
	for _, name := range []string{"/first", "/second"} {
		m, err := Start(t.Context(), dir, Config{Client: r.cluster.Client(), Spool: t.TempDir()})
		r.ok(err)
		job := r.open(dir+name, os.O_CREATE, "line")
		r.ok(m.Stop())
		if os.Geteuid() != 0 || m.leftDead { // Before Linux 6.5 nothing stops root.
			if os.MkdirAll(dir+"/run/out", 0o755) == nil {
				t.Error("a directory was made on the local disk")
			}
		}
		r.ok(job.Close())
		<-m.Done()
		r.holds(name, "line")
		r.lists(dir)
		if mode := r.stat(dir).Mode(); mode&0o222 != 0 {
			t.Errorf("the bare directory has the mode %v", mode)
		}
		t.Log("a dead mount was left:", m.leftDead)
	}
}

func TestMetricsTellOfOpenFilesFailuresAndTraffic(t *testing.T) {
	r := newRig(t)
	r.mount(Config{})
	dir := t.TempDir()
	m, err := Start(t.Context(), dir, Config{Client: r.cluster.Client(), Spool: t.TempDir()})
	r.ok(err)
	t.Cleanup(func() { r.ok(m.Stop()); <-m.Done() })
	r.ok(os.Mkdir(dir+"/d", 0o755))
	file := r.open(dir+"/d/f", os.O_CREATE, noise(128<<10))
	defer file.Close()
	r.ok(file.Sync())
	r.fails(syscall.Rmdir(dir+"/d"), syscall.ENOTEMPTY)

	page := httptest.NewRecorder()
	m.Metrics().ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	for _, want := range []string{
		"open_files 1", "kept_saves 0", "store_written_bytes_total 131136", `errors_total{errno="ENOTEMPTY"} 1`,
	} {
		if !strings.Contains(page.Body.String(), "\ncoppice_mount_"+want+"\n") {
			t.Errorf("%s is missing from:\n%s", want, page.Body)
		}
	}
}
