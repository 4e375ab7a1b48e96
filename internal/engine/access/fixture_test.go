package access_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// lab is three servers with keys. Whatever a test does with them, it fails if they log a secret.
type lab struct {
	*testing.T
	*shared
}

type shared struct {
	cluster *servertest.Cluster
	admin   *client.Client
	ahead   atomic.Int64 // what the servers' clocks are ahead by
	names   atomic.Int64

	mu      sync.Mutex
	log     bytes.Buffer
	secrets []string
}

func (s *shared) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(p)
}

func newLab(t *testing.T, options ...servertest.Option) lab {
	return newLabWith(t, access.NewKeys(), options...)
}

func newLabWith(t *testing.T, keys *access.Keys, options ...servertest.Option) lab {
	t.Parallel()
	l := lab{t, &shared{secrets: []string{keys.First().GetSecret()}}}
	t.Cleanup(l.checkLog)
	l.cluster = servertest.Start(t, 3, append(options, servertest.With(keys), func(_ int, cfg *server.NodeConfig) {
		cfg.Logger = slog.New(slog.NewTextHandler(l.shared, &slog.HandlerOptions{Level: slog.LevelDebug}))
		cfg.Commit.Cadence = time.Millisecond
		cfg.Commit.Now = func() time.Time { return time.Now().Add(time.Duration(l.ahead.Load())) }
	})...)
	l.admin = l.cluster.Client()
	return l
}

func (l lab) checkLog() {
	if l.cluster == nil { // It was never started.
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.log.Len() == 0 {
		l.Error("the servers logged nothing, so the log is not being checked")
	}
	for _, secret := range append(l.secrets, l.cluster.Store.Config.SecretKey) {
		if strings.Contains(l.log.String(), secret) {
			l.Errorf("the secret %s is in the log", secret)
		}
	}
}

func (l lab) run(name string, test func(lab)) {
	l.Run(name, func(t *testing.T) { test(lab{t, l.shared}) })
}

// grants reads words such as "rw:/a" and "d:/a/b"; a is for admin.
func grants(text string) (o admin.TokenOptions) {
	for word := range strings.FieldsSeq(text) {
		if strings.HasPrefix(word, "s3://") {
			o.References = append(o.References, word)
			continue
		}
		rights, path, _ := strings.Cut(word, ":")
		has := func(letter string) bool { return strings.Contains(rights, letter) }
		o.Grants = append(o.Grants, &api.Grant{Path: path, Read: has("r"), Write: has("w"), Delete: has("d"), Admin: has("a")})
	}
	return o
}

// holder is a token, and a connection that was opened with it.
type holder struct {
	*client.Client
	*api.Credential
}

func (h holder) name() string { return h.GetToken().GetName() }

func (l lab) credential(rights string, lifetime time.Duration) *api.Credential {
	l.Helper()
	o := grants(rights)
	o.Lifetime = lifetime
	credential, err := admin.Of(l.admin).CreateToken(l.Context(), fmt.Sprint("token", l.names.Add(1)), o)
	l.ok(err)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.secrets = append(l.secrets, credential.GetSecret())
	return credential
}

func (l lab) dial(credential *api.Credential, servers ...int) holder {
	l.Helper()
	config := l.cluster.Config(credential.Bearer())
	if len(servers) > 0 {
		config.Servers, config.NoDiscovery = []string{l.cluster.Addresses[servers[0]]}, true
	}
	c, err := client.Dial(l.Context(), config)
	l.ok(err)
	l.Cleanup(func() { c.Close() })
	return holder{c, credential}
}

func (l lab) holder(rights string) holder { l.Helper(); return l.dial(l.credential(rights, 0)) }

// An ending takes a token that lasts for lifetime out of use, on every server.
type ending func(lab, *api.Credential)

const lifetime = time.Minute

var endings = map[string]ending{
	"expired": func(l lab, _ *api.Credential) { l.ahead.Add(int64(lifetime)) },
	"revoked": func(l lab, c *api.Credential) {
		_, err := admin.Of(l.admin).RevokeToken(l.Context(), c.GetToken().GetName())
		l.ok(err)
		l.catchUp()
	},
}

func (l lab) version() uint64 {
	version, err := l.admin.Version(l.Context())
	l.ok(err)
	return version
}

// do commits one transaction, written as for optest.
func (l lab) do(c *client.Client, format string, args ...any) error {
	return failure(c.Apply(l.Context(), optest.Ops(format, args...)...))
}

// prepare commits as the admin, and returns the version.
func (l lab) prepare(format string, args ...any) uint64 {
	l.Helper()
	version, err := l.admin.Apply(l.Context(), optest.Ops(format, args...)...)
	l.ok(err)
	return version
}

func (l lab) trashID(path string) string {
	l.Helper()
	item, err := l.admin.FindTrash(l.Context(), path)
	l.ok(err)
	return item.GetId()
}

// unchanged fails if anything in the tree has changed after a version.
func (l lab) unchanged(since uint64) {
	l.Helper()
	for d, err := range l.admin.Diff(l.Context(), l.admin.At(since), l.admin.View, "/") {
		l.Fatalf("the tree has changed: %v %v", d, err)
	}
}

func (l lab) ok(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l lab) is(what string, err, want error) {
	l.Helper()
	if !errors.Is(err, want) && !errors.Is(api.CodeOf(err), want) {
		l.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (l lab) denied(what string, err error) { l.Helper(); l.is(what, err, client.ErrDenied) }

func failure[T any](_ T, err error) error { return err }

// first returns how a sequence begins.
func first[T any](items iter.Seq2[T, error]) error {
	for _, err := range items {
		return err
	}
	return nil
}

// catchUp waits until every server knows of each token that has been made, renewed or revoked so far.
// A server must look up a newer token, and after a stall that fails with "try again".
func (l lab) catchUp() {
	version := l.version()
	for i := range l.cluster.Addresses {
		l.cluster.Await(i, func(s *api.ServerStatus) bool { return s.GetVersion() >= version })
	}
}

// insist repeats a call for as long as it is told to try again, which any call may be after a stall.
func (l lab) insist(call func() error) (err error) {
	l.Helper()
	l.until("the server is available", func() bool {
		err = call()
		return api.CodeOf(err) != client.ErrUnavailable
	})
	return err
}

// ask sends one request of a session, as a client that is not the SDK could. Like any client, it repeats one that a stall or an election has failed.
func (l lab) ask(h holder, request *api.Request) (response *api.Response) {
	l.Helper()
	var stream api.Tree_SessionClient
	err := l.insist(func() (err error) {
		stream, err = api.NewTreeClient(l.connect(h.Bearer())).Session(l.Context())
		l.ok(err)
		return failure(stream.Recv()) // That is the hello.
	})
	l.ok(err)
	l.until("it is answered", func() bool {
		l.ok(stream.Send(&api.Requests{Requests: []*api.Request{request}}))
		var frame *api.Responses
		for len(frame.GetResponses()) == 0 {
			frame, err = stream.Recv()
			l.ok(err)
		}
		response = frame.GetResponses()[0]
		code := cmp.Or(response.GetError(), response.GetOutcome().GetError()).GetCode()
		return code != client.ErrUnavailable && code != client.ErrUnknown || response.GetOutcome().GetStale()
	})
	return response
}

// fetch returns the status of a GET, and the size of its body.
func (l lab) fetch(url string, header map[string]string) (status int, size int64) {
	request, err := http.NewRequestWithContext(l.Context(), http.MethodGet, url, nil)
	l.ok(err)
	for name, value := range header {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	l.ok(err)
	defer response.Body.Close()
	size, err = io.Copy(io.Discard, response.Body)
	l.ok(err)
	return response.StatusCode, size
}
