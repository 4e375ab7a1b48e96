package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/ports"
)

// asProgram makes the test binary stand in for coppice, in the processes that a cluster starts too.
const asProgram = "COPPICE_TEST_AS_PROGRAM=1"

func TestMain(m *testing.M) {
	if name, _, _ := strings.Cut(asProgram, "="); os.Getenv(name) != "" {
		main()
	}
	os.Exit(m.Run())
}

// shell runs a script in which $0 is coppice.
func shell(t *testing.T, script string) *exec.Cmd {
	if testing.Short() {
		t.Skip("-short leaves out real servers")
	}
	cmd := exec.Command("sh", "-c", script, os.Args[0])
	cmd.Env = append(os.Environ(), asProgram, "TMPDIR="+t.TempDir(), "COPPICE_SERVER=")
	cmd.Stderr = t.Output()
	return cmd
}

func output(t *testing.T, script string) []byte {
	t.Helper()
	out, err := shell(t, script).Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return out
}

const smallBench = " --json --rate 200 --workers 40 --entries 3000 --large-run 500 --warmup 0s"

func checkReport(t *testing.T, out []byte) {
	t.Helper()
	var report map[string]any
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name := range strings.FieldsSeq(`ops_per_s writes_per_s write_p50_ms write_p99_ms longest_gap_ms swings_per_s
		store_puts_per_s store_bytes_per_write cpu_us_per_op server_rss_mib`) {
		if figure, _ := report[name].(float64); figure <= 0 {
			t.Errorf("%s is %v", name, report[name])
		}
	}
	for name := range strings.FieldsSeq("read_p99_ms analyst_max_ms collections") {
		if _, ok := report[name].(float64); !ok {
			t.Errorf("%s is %v", name, report[name])
		}
	}
	audit, _ := report["audit"].(map[string]any)
	if report["wrong"] != 0.0 || audit["finished"] != true || audit["by"] != "a new server with nothing cached" {
		t.Errorf("wrong answers, or no cold audit: %s", out)
	}
}

func TestBenchOnItsOwnCluster(t *testing.T) {
	t.Parallel()
	script := `"$0" bench lab --duration 6s --kill-committer --hold-version` + smallBench + ` && test -z "$(ls "$TMPDIR")"`
	out := output(t, script)
	checkReport(t, out)
	for _, want := range []string{`"tokens":true`, `"restarted":true`, `"sustained":false`, `"unread":0`} {
		if !bytes.Contains(out, []byte(want)) {
			t.Errorf("the report lacks %s: %s", want, out)
		}
	}
}

func TestBenchReportsWhatItsWorkersSawOfAFault(t *testing.T) {
	t.Parallel()
	out := output(t, `"$0" bench lab --duration 4s --fault find-own`+smallBench)
	checkReport(t, out)
	for _, want := range []string{`"fault":"find-own"`, `"spared":{"write_p99_before_ms":`} {
		if !bytes.Contains(out, []byte(want)) {
			t.Errorf("the report lacks %s: %s", want, out)
		}
	}
	if out := output(t, `! "$0" bench lab --fault gremlins 2>&1`); !bytes.Contains(out, []byte(`no fault is called "gremlins"`)) {
		t.Errorf("an unknown fault gave %s", out)
	}
}

type process struct {
	Role, Address, Data string
	PID                 int
	Argv                []string
}

// startDev returns when dev says that it is ready.
func startDev(t *testing.T, dir string, flags ...string) (*exec.Cmd, []process) {
	dev := shell(t, `exec "$0" dev --json --port 0 --store calm --dir `+dir+" "+strings.Join(flags, " "))
	out, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dev.Process.Kill(), dev.Wait() })
	if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
		t.Fatalf("dev did not get ready: %v", err)
	}
	var manifest struct{ Processes []process }
	data, _ := os.ReadFile(filepath.Join(dir, "cluster.json"))
	if err := json.Unmarshal(data, &manifest); err != nil || len(manifest.Processes) != 4 {
		t.Fatalf("cluster.json (%v): %s", err, data)
	}
	return dev, manifest.Processes
}

func TestDev(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	client := ". " + dir + "/env; "
	var reserved ports.Set // so that no other test takes them between the two starts
	t.Cleanup(reserved.Release)
	port, err := reserved.Consecutive(7)
	if err != nil {
		t.Fatal(err)
	}
	dev, processes := startDev(t, dir, "--port", strconv.Itoa(port))
	output(t, client+`echo kept | "$0" put - /note`)
	output(t, client+`"$0" import --settle 0 s3://nowhere/x /x 2>&1 | grep '"nowhere" is not there'`)
	checkReport(t, output(t, client+`"$0" bench moves --duration 2s`+smallBench))

	// The benchmark uses the directory that it is given, sees that the tree is not there, and does not remove it.
	bare := t.TempDir()
	output(t, client+`"$0" bench lookups --duration 1s --via mount --mounted `+bare+smallBench+
		` 2>&1 | grep 'answers were wrong' && test -d `+bare)

	// It outlives a server, which its argv brings back.
	_ = syscall.Kill(processes[0].PID, syscall.SIGKILL)
	output(t, client+`"$0" mkdir /without-one`)
	for syscall.Kill(processes[0].PID, 0) == nil { // Until it is gone, it holds its port and its directory.
		time.Sleep(10 * time.Millisecond)
	}
	again := shell(t, `exec "$@"`)
	again.Args = append(again.Args, processes[0].Argv...)
	if err := again.Start(); err != nil {
		t.Fatal(err)
	}
	output(t, client+`COPPICE_SERVER=`+processes[0].Address+` "$0" stat /without-one`)
	_, _ = again.Process.Kill(), again.Wait()

	_ = dev.Process.Signal(syscall.SIGTERM)
	if err := dev.Wait(); err != nil {
		t.Fatalf("dev, on SIGTERM: %v", err)
	}
	for _, p := range processes {
		if ports.Listens(p.Address) {
			t.Fatalf("the %s at %s has outlived dev", p.Role, p.Address)
		}
	}

	dev, processes = startDev(t, dir)
	if got := output(t, client+`"$0" cat /note`); !bytes.Equal(got, []byte("kept\n")) {
		t.Errorf("after a new start, /note holds %q", got)
	}
	if _, _ = dev.Process.Kill(), dev.Wait(); runtime.GOOS == "linux" {
		for _, p := range processes {
			for ports.Listens(p.Address) { // the kernel ends them; if it does not, the test times out
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

// checkProfiles asks from loopback, as a proxy on the server's machine would.
func checkProfiles(t *testing.T, site, admin string) {
	for _, c := range []struct {
		name, token string
		status      int
	}{{"heap", "", http.StatusForbidden}, {"heap", admin, http.StatusOK}, {"cmdline", admin, http.StatusNotFound}} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, site+"/debug/pprof/"+c.name, nil)
		request.Header.Set("Authorization", "Bearer "+c.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != c.status {
			t.Errorf("%s: %s, want %d", c.name, response.Status, c.status)
		}
	}
}

func TestDevWithTLSKeepsItsSecrets(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	client := ". " + dir + "/env; "
	dev, _ := startDev(t, dir, "--tls")
	checkReport(t, output(t, client+`"$0" bench moves --duration 1s`+smallBench))
	output(t, client+`COPPICE_TOKEN=${COPPICE_TOKEN}X "$0" ls / 2>`+dir+`/client.log; test $? = 9`)
	output(t, client+`COPPICE_CA= "$0" ls --timeout 200ms / 2>>`+dir+`/client.log; test $? = 7`)
	web := strings.Fields(string(output(t, client+`echo $COPPICE_CONSOLE $COPPICE_TOKEN`)))
	checkProfiles(t, web[0], web[1])
	secrets := strings.Fields(string(output(t, client+`echo $AWS_SECRET_ACCESS_KEY; "$0" token create --allow read:/ a | cut -d: -f2
		cat `+dir+`/keys/store.secret; echo; sed -n '/KEY-/,$p' `+dir+`/keys/server.key | grep -E '^[^-]{20}'`)))
	_, _ = dev.Process.Signal(syscall.SIGTERM), dev.Wait()

	public := output(t, `cd `+dir+` && cat *.log cluster.json && find store server? -type f -exec cat {} +`)
	if len(secrets) < 6 || !bytes.Contains(public, []byte("created a token")) {
		t.Fatalf("%d secrets were found, and %d bytes to search", len(secrets), len(public))
	}
	for _, secret := range secrets {
		if bytes.Contains(public, []byte(secret)) {
			t.Errorf("%s is in a log, an argv, the bucket or the register", secret)
		}
	}
}

func TestBenchHandover(t *testing.T) {
	t.Parallel()
	out := output(t, `"$0" bench handover --json --store calm --servers 1 --seed 3 --rate 5 --duration 1s --writers-exit`)
	for _, want := range []string{`"files":5`, `"failed":0`, `"wrong":0`, `"first_byte_p99_ms":`} {
		if !bytes.Contains(out, []byte(want)) {
			t.Errorf("the report lacks %s: %s", want, out)
		}
	}
}
