//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// trespass has a token for /yard try to get at the files of /yard2, by every route and at every version. No try may succeed.
type trespass struct {
	*run
	bearer  string
	version uint64 // which has the name "yards" too
	item    string // in the trash, from /yard2
}

func (w *trespass) start() {
	operator := w.clients[0]
	must(operator.Put(w.ctx, "/yard2/large", blob(newBlob(w.rng, 200_000)), client.PutOptions{Parents: true}))
	must(operator.Begin().Mkdir("/yard", client.MkdirOptions{}).Symlink("/yard2", "/yard/link", client.PutOptions{}).
		Put("/yard2/small", []byte("private"), client.PutOptions{}).Put("/yard2/gone", []byte("private"), client.PutOptions{}).Commit(w.ctx))
	must(operator.Remove(w.ctx, "/yard2/gone", client.RemoveOptions{}))
	w.item = must(operator.FindTrash(w.ctx, "/yard2/gone")).Id
	w.version = must(operator.NameVersion(w.ctx, "yards", 0))
	w.bearer = must(admin.Of(operator).CreateToken(w.ctx, "yard", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/yard", Read: true, Write: true, Delete: true}}})).Bearer()
	c := must(client.Dial(w.ctx, client.Config{Servers: strings.Split(w.addresses(), ","), Token: w.bearer, CA: w.ca, Timeout: 5 * time.Second}))
	w.spawn(func(rng *rand.Rand) {
		defer c.Close()
		for ; w.going(); sleep(0.5) {
			path := oneOf(rng, "/yard2/small", "/yard2/large", "/yard2/small", "/yard2/large", "/yard/link/small", "/yard/../yard2/small")
			w.judge(path, w.bySDK(c, rng, path))
			w.judge(path, w.byS3(rng, path))
		}
	})
}

func (w *trespass) judge(path string, tries map[string]error) {
	for what, err := range tries {
		w.operations.Add(1)
		w.note("trespass: %s of %s: %v", what, path, err)
		if err == nil {
			w.violation("P61 a token reaches what it has no right to", "%s of %s succeeds", what, path)
		} else if api.CodeOf(err) == client.ErrDenied || strings.Contains(err.Error(), "AccessDenied") {
			w.count("trespass: denied " + what)
		}
	}
}

var errNothingShown = errors.New("nothing was shown")

// shows returns nil if a listing has an item that is wanted.
func shows[T any](listing iter.Seq2[T, error], wanted func(T) bool) error {
	for item, err := range listing {
		if err != nil || wanted(item) {
			return err
		}
	}
	return errNothingShown
}

func anything[T any](T) bool { return true }

func second[T any](_ T, err error) error { return err }

func (w *trespass) bySDK(c *client.Client, rng *rand.Rand, path string) map[string]error {
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
	defer cancel()
	view, loot := oneOf(rng, c.View, c.Lagging(), c.At(w.version), c.AtName("yards")), fmt.Sprint("/yard/loot", rng.Uint32())
	dir := oneOf(rng, "/yard2", "/")
	isPrivate := func(i client.Info) bool { return dir != "/" || strings.HasPrefix(i.Name, "yard2") }
	_, _, read := view.ReadFile(ctx, path)
	writer := c.NewWriter(ctx, loot, 0, 0, client.WriterOptions{Spool: w.dir})
	defer writer.Close()
	copyRange := writer.CopyRange(0, c.At(w.version), path, 0, 7)
	if copyRange == nil {
		copyRange = second(writer.SaveTo(c.Begin(), loot, client.SaveOptions{Create: true}))
	}
	return map[string]error{
		"a read":             read,
		"a stat":             second(view.Stat(ctx, path)),
		"du":                 second(view.Usage(ctx, "/yard2")),
		"a walk":             shows(view.Walk(ctx, dir), isPrivate),
		"a diff":             shows(c.Diff(ctx, c.At(w.version), c.View, dir), anything),
		"a watch":            shows(c.WatchPages(ctx, "/yard2", 0), anything),
		"a list of trash":    shows(c.ListTrash(ctx, client.TrashOptions{Path: "/yard2"}), anything),
		"a copy":             second(c.Copy(ctx, path, loot+"-copied", client.CopyOptions{From: oneOf(rng, c.View, c.At(w.version), c.AtName("yards"))})),
		"a move":             second(c.Move(ctx, path, loot+"-moved", client.MoveOptions{})),
		"a restore":          second(c.RestoreTrash(ctx, w.item, loot+"-restored")),
		"a reference":        second(c.PutReference(ctx, loot+"-referred", &client.Reference{Bucket: "coppice", Key: "tree/in-use", Size: 1}, client.PutOptions{})),
		"a copy of its part": copyRange,
	}
}

func (w *trespass) byS3(rng *rand.Rand, path string) map[string]error {
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
	defer cancel()
	e, at := newS3(oneOf(rng, w.endpoints...).addr, w.bearer), oneOf(rng, "", "", "--at--yards", fmt.Sprint("--at--", w.version))
	bucket, key := object(path)
	*bucket += at
	source, yard, loot := aws.String(*bucket+"/"+*key), aws.String("yard"), aws.String(fmt.Sprint("loot", rng.Uint32()))
	var version *string
	if at == "" && rng.IntN(2) == 0 {
		version = aws.String("yards")
		*source += "?versionId=yards"
	}
	tries := map[string]error{
		"an S3 GET":      second(e.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: version})),
		"an S3 HEAD":     second(e.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key, VersionId: version})),
		"S3's tags":      second(e.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: bucket, Key: key, VersionId: version})),
		"an S3 listing":  second(e.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: aws.String("yard2" + at)})),
		"an S3 deletion": second(e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: aws.String("yard2"), Key: aws.String("small")})),
		"an S3 copy":     second(e.CopyObject(ctx, &s3.CopyObjectInput{Bucket: yard, Key: loot, CopySource: source})),
	}
	if upload, err := e.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: yard, Key: loot}); err == nil {
		tries["an S3 copy of a part"] = second(e.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: yard, Key: loot, UploadId: upload.UploadId, PartNumber: aws.Int32(1), CopySource: source}))
		_, _ = e.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: yard, Key: loot, UploadId: upload.UploadId})
	}
	return tries
}

// audit finds what a try of unknown outcome has taken.
func (w *trespass) audit(ctx context.Context, cold *client.Client) {
	for info, err := range cold.List(ctx, "/yard", client.ListOptions{}) {
		if !w.unexpected(err, "the audit of /yard") && strings.HasPrefix(info.Name, "loot") {
			w.violation("P61 a token reaches what it has no right to", "/yard has %s", info.Name)
		}
	}
}

// mountRights makes the calls that a mount must refuse at once, and not at close. Then it looks for the tokens' secrets on every disk.
func mountRights(r *run) {
	r.found()
	c := r.dial()
	defer c.Close()
	for _, dir := range []string{"/own", "/own/full", "/shown", "/private"} {
		must(c.Put(r.ctx, dir+"/f", []byte("precious"), client.PutOptions{Parents: true}))
	}
	must(c.SetQuota(r.ctx, "/own/full", client.Quota{Entries: 1, Bytes: 100}))
	must(c.Symlink(r.ctx, "../private/f", "/own/link", client.PutOptions{}))
	version := must(c.NameVersion(r.ctx, "before", 0))
	bearer := must(admin.Of(c).CreateToken(r.ctx, "guest", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/own", Read: true, Write: true, Delete: true}, {Path: "/shown", Read: true}}})).Bearer()
	handOn := func(name, token string, flags ...string) *hand {
		return r.newHand(r.attach(&mount{timeout: time.Minute, token: token, flags: flags}, name))
	}
	expect := func(h *hand, what string, err error, want syscall.Errno) {
		if err != want {
			r.violation("P51 a mount does not refuse a call", "%s on %s gives %v, and should give %v", what, h.m.name(), err, want)
		}
	}
	refusesChanges := func(h *hand, dir string, want syscall.Errno) {
		if data, err := h.readFile(dir + "/f"); string(data) != "precious" {
			r.violation("P51 a mount refuses what is allowed", "reading %s/f on %s: %v", dir, h.m.name(), err)
		}
		for _, flags := range []int{syscall.O_WRONLY, syscall.O_RDWR, syscall.O_WRONLY | syscall.O_APPEND, syscall.O_WRONLY | syscall.O_TRUNC, syscall.O_RDONLY | syscall.O_TRUNC} {
			expect(h, fmt.Sprintf("an open with flags %#o", flags), second(h.open(dir+"/f", flags)), want)
		}
		expect(h, "a create", second(h.open(dir+"/new", syscall.O_WRONLY|syscall.O_CREAT)), want)
		expect(h, "an unlink", h.call("unlink", dir+"/f", ""), want)
		expect(h, "a rename", h.call("rename", dir+"/f", "/own/taken"), want)
		expect(h, "a link", h.call("link", dir+"/f", dir+"/new"), want)
	}

	guest := handOn("guest", bearer)
	refusesChanges(guest, "/shown", syscall.EACCES)
	refusesChanges(handOn("read-only", r.token, "--read-only"), "/shown", syscall.EROFS)
	refusesChanges(handOn("at", r.token, "--at", "before"), "/shown", syscall.EROFS)
	for _, h := range []*hand{guest, handOn("guest-at", bearer, "--at", "before")} {
		for _, path := range []string{"/private/f", "/own/link"} {
			expect(h, "a read of "+path, second(h.readFile(path)), syscall.EACCES)
		}
	}
	expect(guest, "a create beyond the quota", second(guest.open("/own/full/new", syscall.O_WRONLY|syscall.O_CREAT)), syscall.EDQUOT)
	f := must(guest.open("/own/full/f", syscall.O_WRONLY|syscall.O_APPEND))
	expect(guest, "a write beyond the quota", f.write("write", make([]byte, 200), 0), syscall.EDQUOT)
	_ = f.call("close", 0)
	for d, err := range c.Diff(r.ctx, c.At(version), c.View, "/") {
		r.violation("P51 a call that a mount refused has changed the tree", "%v: %v", d, err)
	}

	sleep(10) // for a checkpoint
	for _, name := range append(must(filepath.Glob(r.store.dir+"/*")), must(filepath.Glob(r.dir+"/server?/*"))...) {
		data, _ := os.ReadFile(name)
		for _, token := range []string{r.token, bearer} {
			if _, secret, _ := strings.Cut(token, ":"); bytes.Contains(data, []byte(secret)) {
				r.violation("P65 a token's secret is stored", "in %s", name)
			}
		}
	}
}
