package routestest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime/multipart"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/cli"
	"github.com/coppicefs/coppice/internal/frontend/console"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/frontend/s3api"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestMain(m *testing.M) {
	os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0") // Each command would otherwise wait a second under the race detector.
	testscript.Main(m, map[string]func(){"coppice": func() { os.Exit(cli.Main()) }})
}

const formerBytes = "months of work"

// A route removes or replaces the file d/f of its scene.
type route struct {
	name   string
	op     string // This is the field of api.Op that does it.
	forces bool   // It takes a file that another client is writing, too.
	run    func(*scene) error
}

// opsThatDisplaceNothing are the fields of api.Op that need no route.
var opsThatDisplaceNothing = []string{
	"mkdir", "update", "guard", "name_version", "release_version", "take_lease", "renew_lease", "drop_lease",
	"restore_trash", "empty_trash", "take_claim_lease", "end_claim_lease", "note_silence", "lock", "finish", "task", "note_sweep",
}

// In a route's text, "@" stands for the scene's directory, "#" for its version, "OLD" for an earlier one, and "LOCAL" for a local directory.
// 'coppice discard' needs a damaged directory, so its route is in a test of its own.
var routes = []route{
	{"rm", "remove", false, command("rm @/d/f")},
	{"rm --seen", "remove", false, command("rm --seen # @/d/f")},
	{"rm --force", "remove", true, command("rm --force @/d/f")},
	{"rm -r", "remove", false, command("rm -r @/d")},
	{"rm -r --force", "remove", true, command("rm -r --force @/d")},
	{"put --replace", "put", false, command("put --replace LOCAL/f @/d/f")},
	{"put --replace of standard input", "put", false, command("put --replace --empty - @/d/f")},
	{"put -r --replace", "put", false, command("put -r --replace LOCAL @/d")},
	{"put --replace --force", "put", true, command("put --replace --force LOCAL/f @/d/f")},
	{"sync", "put", false, command("sync LOCAL @/d")},
	{"sync --delete --force", "remove", true, command("sync --delete --force LOCAL @")},
	{"mv --replace", "move", false, command("mv --replace @/other @/d/f")},
	{"mv --replace --force", "move", true, command("mv --replace --force @/other @/d/f")},
	{"restore of the file", "copy", false, command("restore --from OLD @/d/f")},
	{"restore of its directory", "copy", false, command("restore --from OLD @/d")},

	{"console: delete", "remove", false, click("/delete?path=@/d&seen=#")},
	{"console: restore", "copy", false, click("/restore?path=@/d&at=OLD&seen=#&replace=yes")},

	{"S3: put", "put", false, func(s *scene) error {
		return errorOf(s.s3.PutObject(s.ctx, &s3.PutObjectInput{Bucket: s.bucket(), Key: new("d/f"), Body: strings.NewReader("new")}))
	}},
	{"S3: copy", "copy", false, func(s *scene) error {
		return errorOf(s.s3.CopyObject(s.ctx, &s3.CopyObjectInput{Bucket: s.bucket(), Key: new("d/f"), CopySource: new(s.dir + "/other")}))
	}},
	{"S3: complete", "put", false, (*scene).uploadInParts},
	{"S3: form", "put", false, (*scene).uploadByForm},
	{"S3: delete", "remove", false, func(s *scene) error {
		return errorOf(s.s3.DeleteObject(s.ctx, &s3.DeleteObjectInput{Bucket: s.bucket(), Key: new("d/f")}))
	}},
	{"S3: batch delete", "remove", false, func(s *scene) error {
		batch := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("d/f")}}}
		out, err := s.s3.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{Bucket: s.bucket(), Delete: batch})
		if err == nil && len(out.Errors) > 0 {
			return errors.New(*out.Errors[0].Message)
		}
		return err
	}},

	{"mount: unlink", "remove", true, func(s *scene) error { return os.Remove(s.mounted("d/f")) }},
	{"mount: rm -rf", "remove", true, func(s *scene) error { return os.RemoveAll(s.mounted("d")) }},
	{"mount: rename", "move", true, func(s *scene) error { return os.Rename(s.mounted("other"), s.mounted("d/f")) }},
	{"mount: rewrite", "put", true, func(s *scene) error { return os.WriteFile(s.mounted("d/f"), []byte("new"), 0o644) }},

	{"SDK: Put", "put", false, func(s *scene) error {
		return errorOf(s.tree.Put(s.ctx, s.file(), nil, client.PutOptions{Replace: true}))
	}},
	{"SDK: Put of a large file", "put", false, func(s *scene) error {
		return errorOf(s.tree.Put(s.ctx, s.file(), make([]byte, 2*api.MaxInline), client.PutOptions{Replace: true}))
	}},
	{"SDK: Put if unchanged", "put", false, func(s *scene) error {
		return errorOf(s.tree.Put(s.ctx, s.file(), nil, client.PutOptions{IfUnchanged: &s.version}))
	}},
	{"SDK: Symlink", "put", false, func(s *scene) error {
		return errorOf(s.tree.Symlink(s.ctx, "other", s.file(), client.PutOptions{Replace: true}))
	}},
	{"SDK: Move", "move", false, func(s *scene) error {
		return errorOf(s.tree.Move(s.ctx, s.dir+"/other", s.file(), client.MoveOptions{Replace: true}))
	}},
	{"SDK: Remove", "remove", false, func(s *scene) error { return errorOf(s.tree.Remove(s.ctx, s.file(), client.RemoveOptions{})) }},
	{"SDK: Copy", "copy", false, func(s *scene) error {
		return errorOf(s.tree.Copy(s.ctx, s.dir+"/other", s.file(), client.CopyOptions{Replace: true}))
	}},
	{"SDK: RemoveAll", "remove", false, func(s *scene) error {
		return errorOf(s.tree.RemoveAll(s.ctx, s.dir+"/d", client.Guarded{LookFirst: true}))
	}},
	{"SDK: Restore", "copy", false, func(s *scene) error {
		return errorOf(s.tree.Restore(s.ctx, s.tree.At(s.old), s.dir+"/d", client.Guarded{LookFirst: true}))
	}},
	{"SDK: a save that replaces", "put", false, func(s *scene) error {
		return errorOf(s.writer().SaveTo(s.tree.Begin(), s.file(), client.SaveOptions{Replace: true}))
	}},
	{"SDK: a save over what it has not seen", "patch", true, func(s *scene) error {
		return errorOf(s.writer().SaveTo(s.tree.Begin(), s.file(), client.SaveOptions{}))
	}},
	{"SDK: Resave", "put", false, func(s *scene) error {
		w := s.writer()
		kept, err := w.Keep(s.t.TempDir(), client.Metadata{})
		if err := errors.Join(err, w.Close()); err != nil {
			return err
		}
		return errorOf(s.tree.Resave(s.ctx, kept, s.file()))
	}},
}

func TestEveryKindOfOperationHasARouteOrDisplacesNothing(t *testing.T) {
	fields := new(api.Op).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range fields.Len() {
		op := string(fields.Get(i).Name())
		hasRoute := slices.ContainsFunc(routes, func(r route) bool { return r.op == op })
		if hasRoute == slices.Contains(opsThatDisplaceNothing, op) {
			t.Errorf("%s must either have a row in routes, or be in opsThatDisplaceNothing", op)
		}
	}
}

// It is not parallel, since a process cannot safely start another while it has a file open on a mount that it serves.
func TestEveryRouteLeavesTheFormerBytesInTheTrash(t *testing.T) {
	ways := openWaysIn(t)
	for i, r := range routes {
		t.Run(r.name, func(t *testing.T) {
			r.check(t, func(dir string) *scene { return ways.scene(t, fmt.Sprint(dir, "-", i)) })
		})
	}
}

// check takes the route to a file at rest, and to one that another client is writing.
func (r route) check(t *testing.T, newScene func(dir string) *scene) {
	s := newScene("/quiet")
	s.must(r.run(s))
	s.wantInTrash()

	s = newScene("/marked")
	s.version = servertest.LiveWriter(s.t, s.rival, s.file()).Base().Version
	err := r.run(s)
	if r.forces {
		s.must(err)
		s.wantInTrash()
	} else if err == nil || !s.hasFormerBytes(s.file()) {
		t.Errorf("a file that is being written was taken without force, and the answer was: %v", err)
	}
}

// waysIn are those of one tree.
type waysIn struct {
	cluster      *servertest.Cluster
	tree, rival  *client.Client
	s3           *s3.Client
	console      string
	mountPoint   string
	mountFailure error
}

func openWaysIn(t *testing.T) *waysIn {
	cluster := servertest.Start(t, 1)
	w := &waysIn{cluster: cluster, tree: cluster.Client(), rival: cluster.Client(), mountPoint: t.TempDir()}

	ready, done := make(chan string, 1), make(chan error, 1)
	keys := s3api.OneKey{AccessKey: "id", SecretKey: "secret", Tree: cluster.Client()}
	go func() {
		done <- s3api.Serve(t.Context(), s3api.Config{Listen: "127.0.0.1:0", Keys: keys, Ready: func(address string) { ready <- address }})
	}()
	select {
	case err := <-done:
		t.Fatal(err)
	case address := <-ready:
		t.Cleanup(func() { <-done })
		w.s3 = s3.New(s3.Options{
			BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: s3api.DefaultRegion, Retryer: aws.NopRetryer{},
			Credentials: credentials.NewStaticCredentialsProvider("id", "secret", ""),
		})
	}

	pages := console.New(console.Config{Client: cluster.Config("")})
	t.Cleanup(func() { pages.Close() })
	site := httptest.NewServer(pages)
	t.Cleanup(site.Close)
	w.console = site.URL

	running, err := mount.Start(t.Context(), w.mountPoint, mount.Config{Client: cluster.Client(), Spool: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	w.mountFailure = err
	if err == nil {
		t.Cleanup(func() { _ = running.Stop(); <-running.Done() })
	}
	return w
}

// scene is a directory at the top of the tree, with the files d/f and other.
type scene struct {
	*waysIn
	t            *testing.T
	ctx          context.Context
	dir          string
	old, version uint64 // In the old version d/f has other bytes.
}

func (w *waysIn) scene(t *testing.T, dir string) *scene {
	s := &scene{waysIn: w, t: t, ctx: t.Context(), dir: dir}
	var err error
	s.old, err = w.tree.Begin().Put(s.file(), []byte("old"), client.PutOptions{Parents: true}).Put(dir+"/other", []byte("new"), client.PutOptions{}).Commit(s.ctx)
	s.must(err)
	s.version, err = w.tree.Put(s.ctx, s.file(), []byte(formerBytes), client.PutOptions{Replace: true, SkipTrash: true})
	s.must(err)
	return s
}

func errorOf[T any](_ T, err error) error { return err }

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) file() string    { return s.dir + "/d/f" }
func (s *scene) bucket() *string { return new(s.dir[1:]) }

func (s *scene) expand(text string) string {
	return strings.NewReplacer("@", s.dir, "#", fmt.Sprint(s.version), "OLD", fmt.Sprint(s.old)).Replace(text)
}

func (s *scene) hasFormerBytes(path string) bool {
	data, _, err := s.tree.At(s.tree.Seen()).WithUnfinished().ReadFile(s.ctx, path)
	return err == nil && string(data) == formerBytes
}

func (s *scene) wantInTrash() {
	s.t.Helper()
	for item, err := range s.tree.ListTrash(s.ctx, client.TrashOptions{Path: s.dir}) {
		s.must(err)
		back := "/back-" + item.GetId()
		s.must(errorOf(s.tree.RestoreTrash(s.ctx, item.GetId(), back)))
		if s.hasFormerBytes(back) || s.hasFormerBytes(back+"/f") {
			return
		}
	}
	s.t.Errorf("the former bytes of %s are not in the trash", s.file())
}

func (s *scene) mounted(path string) string {
	if s.mountFailure != nil {
		s.t.Skip("no mount here:", s.mountFailure)
	}
	return filepath.Join(s.mountPoint, s.dir, path)
}

// writer returns one that has some bytes, and has seen no file.
func (s *scene) writer() *client.Writer {
	w := s.tree.NewWriter(s.ctx, s.file(), 0, 0, client.WriterOptions{})
	s.t.Cleanup(func() { _ = w.Close() })
	s.must(errorOf(w.WriteAt([]byte("new"), 0)))
	return w
}

func command(line string) func(*scene) error {
	return func(s *scene) error {
		local := s.t.TempDir()
		s.must(os.WriteFile(local+"/f", []byte("new"), 0o644))
		args := strings.Fields(s.expand(line))
		for i := range args {
			args[i] = strings.Replace(args[i], "LOCAL", local, 1)
		}
		cmd := exec.CommandContext(s.ctx, "coppice", args...)
		cmd.Env = append(os.Environ(), "COPPICE_SERVER="+s.cluster.Addresses[0])
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
}

// post returns the page that a request leads to, and its address.
func (s *scene) post(browser *http.Client, address, kind string, body io.Reader) (page, at string, err error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, address, body)
	s.must(err)
	request.Header.Set("Content-Type", kind)
	answer, err := browser.Do(request)
	s.must(err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s: %.300s", answer.Status, text)
	}
	return string(text), answer.Request.URL.String(), err
}

// click signs in to the console, and sends one of its forms.
func click(target string) func(*scene) error {
	const form = "application/x-www-form-urlencoded"
	return func(s *scene) error {
		jar, err := cookiejar.New(nil)
		s.must(err)
		browser := &http.Client{Jar: jar}
		page, at, err := s.post(browser, s.console+"/", form, nil)
		s.must(err)
		proof := regexp.MustCompile(`name="proof" value="(\w+)"`).FindStringSubmatch(page)
		if proof == nil {
			s.t.Fatalf("%s has no form", at)
		}
		fields := url.Values{"proof": {proof[1]}}.Encode()
		_, _, err = s.post(browser, strings.TrimSuffix(at, "/")+s.expand(target), form, strings.NewReader(fields))
		return err
	}
}

func (s *scene) uploadInParts() error {
	key := new("d/f")
	upload, err := s.s3.CreateMultipartUpload(s.ctx, &s3.CreateMultipartUploadInput{Bucket: s.bucket(), Key: key})
	s.must(err)
	number := new(int32(1))
	part, err := s.s3.UploadPart(s.ctx, &s3.UploadPartInput{Bucket: s.bucket(), Key: key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader("new")})
	s.must(err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}}
	return errorOf(s.s3.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{Bucket: s.bucket(), Key: key, UploadId: upload.UploadId, MultipartUpload: parts}))
}

func (s *scene) uploadByForm() error {
	signed, err := s3.NewPresignClient(s.s3).PresignPostObject(s.ctx, &s3.PutObjectInput{Bucket: s.bucket(), Key: new("d/f")})
	s.must(err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range signed.Values {
		s.must(form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", "f")
	s.must(err)
	s.must(errorOf(io.WriteString(file, "new")))
	s.must(form.Close())
	browser := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	_, _, err = s.post(browser, *s.s3.Options().BaseEndpoint+s.dir, form.FormDataContentType(), &body)
	return err
}
