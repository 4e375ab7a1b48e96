//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/coppicefs/coppice/api"
)

// impatient is the --timeout of one mount and one endpoint, so that they give up during most faults.
const impatient = 3 * time.Second

// noTimeout stands for the default, a mount without --timeout. No scenario lasts as long.
const noTimeout = 24 * time.Hour

func (r *run) startGateways() {
	for n, timeout := range []time.Duration{2 * time.Minute, 2 * time.Minute, 2 * time.Minute, impatient, 2 * time.Minute} {
		m := &mount{timeout: timeout, token: r.token}
		if r.noTimeouts && timeout > impatient {
			m.timeout = noTimeout
		}
		if n == 4 {
			m.noLeases = true
		} else if r.kernelNames {
			m.flags = []string{"--kernel-names"}
		}
		r.attach(m, fmt.Sprint("mount", n))
		if r.allMounts = append(r.allMounts, m); !m.noLeases {
			r.mounts = append(r.mounts, m)
		}
	}
	for n, timeout := range []time.Duration{30 * time.Second, impatient} {
		r.endpoints = append(r.endpoints, r.newEndpoint(fmt.Sprint("s3-", n), timeout))
	}
}

func (r *run) newEndpoint(name string, timeout time.Duration) *endpoint {
	e := &endpoint{c: r.cluster, addr: newHost() + ":9000", timeout: timeout}
	r.enrol(&e.proc, name)
	e.Client = newS3(e.addr, r.token)
	e.start()
	return e
}

// newS3 returns a client of an endpoint, or of the store. The token is ID:SECRET.
func newS3(addr, token string) *s3.Client {
	id, secret, _ := strings.Cut(token, ":")
	return s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: aws.String("http://" + addr), UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(id, secret, ""),
		HTTPClient:                 &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, // so that nothing is sent twice
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired})
}

// attach starts a new mount, which ends with the run.
func (r *run) attach(m *mount, name string) *mount {
	m.c, m.dir = r.cluster, filepath.Join(r.dir, name)
	r.enrol(&m.proc, name)
	check(os.Mkdir(m.dir, 0o755))
	r.atEnd(m.clear)
	m.life.Store(1)
	m.start()
	return m
}

type mount struct {
	proc
	c        *cluster
	dir      string
	token    string
	flags    []string
	timeout  time.Duration
	noLeases bool
	life     atomic.Int64 // odd while it is not mounted
	harmed   spells
	away     spells // No server can reach it.
}

func (m *mount) diedSince(life int64) bool { return life%2 == 1 || m.life.Load() != life }

func (m *mount) source() string { return fmt.Sprint("coppice", m.life.Load()) }

// launchAs starts a process for the mount, and does not wait for it.
func (m *mount) launchAs(p *proc, more ...string) {
	argv := []string{cmp.Or(os.Getenv("MOUNT_BINARY"), binary), "mount", "--source", m.source(), "--spool", m.dir + ".spool", "--disk-cache", "32MiB", m.dir}
	if m.timeout != noTimeout {
		argv = append(argv, "--timeout", m.timeout.String())
	}
	if m.noLeases {
		argv = append(argv, "--no-leases")
	}
	p.launch(append(m.c.env(), "COPPICE_TOKEN="+m.token), slices.Concat(argv, m.flags, more)...)
}

func (m *mount) start() {
	row := fmt.Appendf(nil, "%s %s ", m.source(), m.dir)
	shown := func() bool { return bytes.Contains(must(os.ReadFile("/proc/self/mounts")), row) }
	keepStarting(&m.proc, func() { m.launchAs(&m.proc) }, shown)
	m.life.Add(1)
}

// keepStarting starts a client until it is ready. It may give up while the servers do not answer.
func keepStarting(p *proc, launch func(), ready func() bool) {
	p.mayExit.Store(true)
	if !within(3*time.Minute, func() bool {
		if p.pid() == 0 {
			launch()
			sleep(0.1)
		}
		return p.pid() != 0 && ready()
	}) {
		panic(p.name() + " does not start")
	}
	p.mayExit.Store(false)
}

func (m *mount) crash() { m.life.Add(1); m.kill() }

func (m *mount) clear() {
	m.kill()
	for syscall.Unmount(m.dir, syscall.MNT_DETACH) == nil {
	}
	_ = command(context.Background(), nil, "fusermount3", "-uzq", m.dir).Run() // for a user who is not root
	os.Remove(m.diskCache())
}

func (m *mount) diskCache() string { return fmt.Sprint(m.dir, ".spool/cache-", os.Getuid()) }

// kept returns the files in the spool that hold failed saves of paths beneath a directory.
func (m *mount) kept(dir string) (files []string) {
	records, _ := filepath.Glob(m.dir + ".spool/kept/*.resave")
	for _, record := range records {
		if text, _ := os.ReadFile(record); bytes.Contains(text, []byte(`"`+dir+"/")) {
			files = append(files, strings.TrimSuffix(record, ".resave"))
		}
	}
	return files
}

type endpoint struct {
	proc
	*s3.Client
	c       *cluster
	addr    string
	timeout time.Duration
}

func (e *endpoint) start() {
	keepStarting(&e.proc, func() {
		e.launch(e.c.env(), filepath.Join(binaries, "coppice-s3"), "--listen", e.addr, "--timeout", e.timeout.String())
	}, func() bool {
		conn, err := net.Dial("tcp", e.addr)
		return err == nil && conn.Close() == nil
	})
}

// object returns the bucket and key of a path.
func object(path string) (bucket, key *string) {
	b, k, _ := strings.Cut(path[1:], "/")
	return &b, &k
}

func (e *endpoint) get(ctx context.Context, path string) (data []byte, etag string, err error) {
	bucket, key := object(path)
	got, err := e.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	if err != nil {
		return nil, "", err
	}
	defer got.Body.Close()
	data, err = io.ReadAll(got.Body)
	return data, aws.ToString(got.ETag), err
}

// exitError is the failure of a command.
type exitError struct {
	code int
	text string
}

func (e *exitError) Error() string { return fmt.Sprintf("exit %d: %s", e.code, e.text) }

// coppice runs the command line as part of a load. Now and then it is impatient.
func (r *run) coppice(rng *rand.Rand, input []byte, args ...string) (out []byte, err error) {
	args = append(args, "--timeout", oneOf(rng, time.Minute, time.Minute, time.Minute, impatient).String())
	call := r.now()
	out, complaints, code := r.execute(r.env(), input, append([]string{binary}, args...)...)
	if code != 0 {
		err = &exitError{code, brief(complaints)}
	}
	r.operations.Add(1)
	r.note("coppice %s from %.3f: %v", strings.Join(args, " "), call.Seconds(), err)
	return out, err
}

// result is what an answer says, whichever route it came by.
type result string

const (
	done    result = "done"
	absent  result = "absent"
	present result = "exists"
	unmet   result = "precondition failed"
	refused result = "refused"           // for a reason that depends on the tree, and so did not happen
	nothing result = "did not happen"    // for want of service
	unknown result = "outcome unknown"   // as the system itself says, or since the route died
	strange result = "unexplained error" // which counts as unknown
)

func classify(err error) result {
	var errno syscall.Errno
	var exit *exitError
	var response *smithyhttp.ResponseError
	var sdk *api.Error
	var results map[int]result
	var code int
	switch {
	case err == nil:
		return done
	case errors.As(err, &exit):
		code, results = exit.code, map[int]result{3: absent, 4: present, 5: refused, 6: refused, 7: nothing, 8: unknown, 11: nothing}
	case errors.As(err, &response) && response.HTTPStatusCode() >= 300:
		code, results = response.HTTPStatusCode(), map[int]result{404: absent, 409: refused, 412: unmet, 500: unknown, 503: nothing}
	case errors.As(err, &sdk):
		code, results = int(sdk.Code), map[int]result{int(api.Code_NOT_FOUND): absent, int(api.Code_EXISTS): present, int(api.Code_CONFLICT): refused,
			int(api.Code_CYCLE): refused, int(api.Code_BUSY): refused, int(api.Code_NOT_EMPTY): refused, int(api.Code_UNFINISHED): refused,
			int(api.Code_UNAVAILABLE): nothing, int(api.Code_OVERLOADED): nothing, int(api.Code_EXPIRED): nothing, int(api.Code_FENCED): nothing, int(api.Code_UNKNOWN): unknown}
	case errors.Unwrap(err) == nil && errors.As(err, &errno): // of a mount, and not of a socket
		code, results = int(errno), map[int]result{int(syscall.ENOENT): absent, int(syscall.EEXIST): present, int(syscall.ENOTEMPTY): refused, int(syscall.EINVAL): refused,
			int(syscall.EHOSTDOWN): nothing, int(syscall.ETIMEDOUT): unknown, int(syscall.EIO): unknown, int(syscall.ENOTCONN): unknown, int(syscall.ECONNABORTED): unknown}
	default: // a connection broke
		return unknown
	}
	if r, ok := results[code]; ok {
		return r
	}
	return strange
}

// outcome classifies an answer. Beyond the results that are allowed, it may only be a failure of service.
func (r *run) outcome(err error, call time.Duration, doing string, allowed ...result) result {
	res := classify(err)
	for _, a := range append(allowed, done) {
		if res == a {
			return res
		}
	}
	switch {
	case res == nothing || res == unknown:
		if !r.troubled(call) && r.now()-call < impatient { // a busy machine explains a timeout
			r.violation("P6 a call fails though nothing is amiss", "%s: %v", doing, err)
		}
		r.count("calls that failed as " + string(res))
		return res
	case errors.Is(err, syscall.ESTALE) && r.now()-call >= r.history:
		r.count("calls that outlasted the history")
	default:
		r.violation("P6 an answer that nothing explains", "%s: %v", doing, err)
	}
	return unknown
}

// newBlob returns the name of some bytes that nothing else has. It ends with their number, which is 40 at least.
func newBlob(rng *rand.Rand, size int) string {
	return fmt.Sprintf("%016x-%d", rng.Uint64(), max(size, 40))
}

func blobSize(id string) (size int) {
	_, digits, _ := strings.Cut(id, "-")
	_, _ = fmt.Sscan(digits, &size)
	return size
}

// blob returns bytes that begin with their own name.
func blob(id string) []byte {
	data := content(node{ID: id, Size: uint64(blobSize(id))})
	copy(data, id+"\n")
	return data
}

// leadingBlob returns the name of the blob that data begins with, or "" unless all of it is there.
func leadingBlob(data []byte) string {
	name, _, _ := bytes.Cut(data[:min(40, len(data))], []byte("\n"))
	if id := string(name); blobSize(id) >= 40 && blobSize(id) <= len(data) && bytes.HasPrefix(data, blob(id)) {
		return id
	}
	return ""
}

// evidence keeps some bytes beside the logs, and returns their file's name.
func (r *run) evidence(path string, data []byte) string {
	name := fmt.Sprintf("saw%s-at-%.3f", strings.ReplaceAll(path, "/", "-"), r.now().Seconds())
	_ = os.WriteFile(filepath.Join(r.top, name), data, 0o644)
	return name
}
