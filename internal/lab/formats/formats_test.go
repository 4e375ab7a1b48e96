// Package formats_test opens trees that earlier releases stored. Each was made by testdata/make-tree, and comes with
// what that release answered to commands that read it. Every format has a tree.
package formats_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/cli"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const beCoppice = "COPPICE_TEST_BE_COPPICE"

func TestMain(m *testing.M) {
	if os.Getenv(beCoppice) != "" {
		os.Exit(cli.Main())
	}
	m.Run()
}

func TestEveryFormatOpensWhole(t *testing.T) {
	t.Parallel()
	for format := 3; format <= commitlog.Format; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			t.Parallel()
			tr := unpack(t, format, "tree")
			tr.serve()
			tr.wantAnswers("answers")
			tr.exits(0, "get", "-r", "/many", filepath.Join(tr.dir, "many"))
			tr.exits(0, "fsck", "--data")
			if format < commitlog.Format {
				tr.exits(5, "mkdir", "/new")
				tr.exits(5, "gc")
				tr.wantNothingWritten()
			}
			before := tr.entries()

			tr.exits(0, "upgrade")
			tr.exits(0, "upgrade")
			tr.wantAnswers("answers")
			tr.exits(0, "gc")
			tr.cluster.Kill(0)
			tr.cluster.Restart(0)
			tr.cluster.Await(0, (*api.ServerStatus).GetReady)
			tr.exits(0, "fsck", "--data")
			tr.wantAnswers("answers")
			if after := tr.entries(); !slices.Equal(before, after) {
				t.Errorf("the entries were\n%v\nand are now\n%v", before, after)
			}
			tr.use()
		})
	}
}

func TestATreeThatStatesNoHistoryIsSaidToHaveTheUsualOne(t *testing.T) {
	t.Parallel()
	tr := unpack(t, 3, "tree")
	tr.serve()
	tr.exits(0, "upgrade")
	if got, want := tr.exits(0, "gc", "--trash", "900000h"), "history  24h0m0s\ntrash    900000h0m0s\n"; got != want {
		t.Errorf("it prints %q, and not %q", got, want)
	}
	if got := tr.exits(0, "gc", "--trash", "900000h", "--json"); !strings.Contains(got, `"history_ms":86400000`) {
		t.Errorf("it prints %q", got)
	}
}

// sinceFormat5 runs a test for each format whose archive has a backup and a kept save.
func sinceFormat5(t *testing.T, test func(t *testing.T, format int)) {
	for format := 5; format <= commitlog.Format; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

func TestAStoredBackupIsRestored(t *testing.T) {
	t.Parallel()
	sinceFormat5(t, func(t *testing.T, format int) {
		unpack(t, format, "restored").bringBack("answers-of-backup", "backup", "restore", "s3://coppice/vault", "--settle=1ms")
	})
}

func TestAStoredTreeIsRecovered(t *testing.T) {
	t.Parallel()
	sinceFormat5(t, func(t *testing.T, format int) {
		unpack(t, format, "tree").bringBack("answers", "recover", "--settle=5s")
	})
}

// bringBack gives the blank server a tree by some command, and checks it.
func (tr tree) bringBack(answers string, command ...string) {
	tr.exits(0, append(command, tr.blankFlags()...)...)
	tr.cluster.Await(0, (*api.ServerStatus).GetReady)
	for _, name := range tr.tokens {
		tr.exits(0, "token", "confirm", "--plaintext", "--keys", filepath.Join(tr.dir, "keys"), name)
	}
	tr.wantAnswers(answers)
	tr.exits(0, "fsck", "--data")
	tr.use()
}

func TestAStoredKeptSaveIsSaved(t *testing.T) {
	t.Parallel()
	sinceFormat5(t, resave)
}

func resave(t *testing.T, format int) {
	tr := unpack(t, format, "tree")
	tr.serve()
	tr.exits(0, "upgrade")
	before := tr.exits(0, "cat", "/first/tiny")
	kept, err := filepath.Glob(filepath.Join(tr.dir, "kept", "*"))
	tr.ok(err)
	tr.exits(0, "resave", kept[0])
	if got := tr.exits(0, "cat", "/first/tiny"); got != before+"kept\n" {
		t.Errorf("the file held %q, and now holds %q", before, got)
	}
}

// In format 7, writers who had each emptied a file shared it. In each of these, one mount wrote A and kept a last a.
func TestTheKeptSavesOfRivalsAreNeverMixed(t *testing.T) {
	t.Parallel()
	tr := unpackAs(t, "rivals", 7, "tree")
	tr.serve()
	tr.exits(0, "upgrade")
	for name, want := range map[string]struct{ tree, trash string }{
		"alone": {"AAa", ""}, "ranks": {"AA\x00B", "AAaB"}, "rerun": {"BBBB", "a"}, "cut": {"BBBB", "AAa"},
	} {
		records, err := filepath.Glob(filepath.Join(tr.dir, "kept", name+".*.resave"))
		tr.ok(err)
		saved, err := tr.cluster.Client().Resave(t.Context(), records[0], "")
		tr.ok(err)
		if want.trash != "" {
			_, err := tr.cluster.Client().RestoreTrash(t.Context(), saved.TrashID, "/item-"+name)
			tr.ok(err)
			if got := tr.exits(0, "cat", "--unfinished", "/item-"+name); got != want.trash {
				t.Errorf("the trash has %q of %s, and not %q", got, name, want.trash)
			}
		}
		if got := tr.exits(0, "cat", "--unfinished", "/"+name); got != want.tree {
			t.Errorf("%s has %q, and not %q", name, got, want.tree)
		}
	}
	for _, whole := range []string{"/alone", "/item-rerun", "/item-cut"} {
		tr.exits(0, "cat", whole)
	}
	for _, part := range []string{"/ranks", "/item-ranks"} {
		tr.exits(5, "cat", part)
	}
	tr.exits(0, "fsck", "--data")
}

// tree is a stored tree that has been unpacked, and a server for it.
type tree struct {
	*testing.T
	dir     string
	store   objstore.S3Config
	cluster *servertest.Cluster
	tokens  []string // These have not been revoked.
}

func (tr tree) ok(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr tree) read(name string) []byte {
	data, err := os.ReadFile(filepath.Join(tr.dir, name))
	tr.ok(err)
	return data
}

// unpack puts an archive's objects in a new store, and starts a blank server on one prefix of that.
func unpack(t *testing.T, format int, prefix string) tree {
	if testing.Short() {
		t.Skip("-short leaves out real servers")
	}
	return unpackAs(t, "format", format, prefix)
}

func unpackAs(t *testing.T, kind string, format int, prefix string) tree {
	tr := tree{T: t, dir: t.TempDir(), store: fakestoretest.Start(t, fakestore.Calm()).Config}
	tr.tokens = []string{"admin", "live"}
	if format >= 6 {
		tr.tokens = append(tr.tokens, "child", "owner")
	}
	packed, err := os.ReadFile(fmt.Sprintf("testdata/%s-%d.tar.gz", kind, format))
	tr.ok(err)
	unzipped, err := gzip.NewReader(bytes.NewReader(packed))
	tr.ok(err)
	archive, bucket := tar.NewReader(unzipped), fakestoretest.Open(t, tr.store)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		tr.ok(err)
		data, err := io.ReadAll(archive)
		tr.ok(err)
		if key, isObject := strings.CutPrefix(header.Name, "objects/"); isObject {
			tr.ok(bucket.Put(t.Context(), key, data))
			continue
		}
		name := filepath.Join(tr.dir, header.Name)
		tr.ok(errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, data, 0o600)))
	}
	keys, err := access.LoadKeys(filepath.Join(tr.dir, "keys"))
	tr.ok(err)
	keys.Plaintext = true
	tr.store.Prefix = prefix + "/"
	tr.cluster = servertest.StartBlank(t, fakestore.Calm(), 1, servertest.With(keys), servertest.On(t, tr.store),
		func(_ int, cfg *server.NodeConfig) {
			cfg.Collect.Every, cfg.Commit.CheckpointEvery, cfg.BucketReserve = -1, 100*time.Millisecond, 1<<20
			cfg.Trash = 876000 * time.Hour // The oldest trees do not state their own retention.
		})
	return tr
}

// serve gives the server the stored root.
func (tr tree) serve() {
	root, err := commitlog.DecodeRoot(tr.read("root"))
	tr.ok(err)
	if root.Unstored != 0 {
		tr.Fatal("the root carries commits, which the archive lacks: make the tree again")
	}
	root.Store = server.LocationOf(tr.store)
	tr.ok(server.InitAt(tr.Context(), server.Dialer(tr.cluster.Keys.DialOptions()...), tr.cluster.Addresses, root))
	tr.cluster.Await(0, (*api.ServerStatus).GetReady)
}

// blankFlags are for a command that gives the blank server a tree.
func (tr tree) blankFlags() []string {
	return []string{
		"--store=s3://coppice/" + strings.TrimSuffix(tr.store.Prefix, "/"), "--store-endpoint=" + tr.store.Endpoints[0],
		"--store-access-key=" + tr.store.AccessKey, "--store-secret-key=" + tr.store.SecretKey,
		"--peers=" + tr.cluster.Addresses[0], "--keys=" + filepath.Join(tr.dir, "keys"), "--plaintext",
	}
}

// exits runs a command with the stored admin's token, and returns its output.
func (tr tree) exits(want int, args ...string) string {
	tr.Helper()
	return tr.run(answer{Args: args, Exit: want})
}

// answer is a command, and what the old release made of it.
type answer struct {
	Args   []string
	Token  string
	Exit   int
	Lines  []map[string]any
	SHA256 string
}

func (tr tree) run(a answer) string {
	tr.Helper()
	if a.Token == "" {
		a.Token = strings.TrimSpace(string(tr.read("keys/admin.token")))
	}
	self, err := os.Executable()
	tr.ok(err)
	var stderr strings.Builder
	cmd := exec.CommandContext(tr.Context(), self, a.Args...)
	cmd.Stderr = &stderr
	cmd.Env = []string{
		beCoppice + "=1", "COPPICE_SERVER=" + tr.cluster.Addresses[0], "COPPICE_TOKEN=" + a.Token, "HOME=" + tr.dir,
		"AWS_EC2_METADATA_DISABLED=true", "GORACE=atexit_sleep_ms=0",
	}
	out, _ := cmd.Output()
	if got := cmd.ProcessState.ExitCode(); got != a.Exit {
		tr.Fatalf("%v exits with %d, want %d: %.2000s%s", a.Args, got, a.Exit, out, &stderr)
	}
	return string(out)
}

// wantAnswers repeats the recorded commands. JSON may have gained fields.
func (tr tree) wantAnswers(file string) {
	tr.Helper()
	var answers []answer
	tr.ok(json.Unmarshal(tr.read(file), &answers))
	for _, want := range answers {
		out := tr.run(want)
		if want.SHA256 == "" {
			tr.wantLines(want, slices.Collect(strings.Lines(out)))
		} else if fmt.Sprintf("%x", sha256.Sum256([]byte(out))) != want.SHA256 {
			tr.Errorf("%v gives other bytes: %.100q", want.Args, out)
		}
	}
}

func (tr tree) wantLines(want answer, lines []string) {
	tr.Helper()
	if len(lines) != len(want.Lines) {
		tr.Fatalf("%v gives %d lines, want %d: %s", want.Args, len(lines), len(want.Lines), lines)
	}
	for i, line := range lines {
		var got map[string]any
		tr.ok(json.Unmarshal([]byte(line), &got))
		if want.Args[0] == "ls" { // The newest version moves on, and a live writer dies.
			delete(want.Lines[i], "version")
			delete(want.Lines[i], "writer")
		}
		if !includes(got, want.Lines[i]) {
			tr.Errorf("%v gives\n%v, want\n%v", want.Args, got, want.Lines[i])
		}
	}
}

// includes reports whether got has all the fields of want, at any depth.
func includes(got, want any) bool {
	fields, isObject := want.(map[string]any)
	if !isObject {
		return reflect.DeepEqual(got, want)
	}
	object, _ := got.(map[string]any)
	for name, value := range fields {
		if !includes(object[name], value) {
			return false
		}
	}
	return true
}

// entries returns what format 6 derives for each entry, which must not depend on whether it comes from the tail.
func (tr tree) entries() (all []string) {
	request := &api.ListRequest{Path: "/", Recursive: true}
	for page, err := range tr.cluster.Client().Internal().Conn.Pages(tr.Context(), request) {
		tr.ok(err)
		for _, e := range page.GetEntries() {
			all = append(all, fmt.Sprintln(e.GetName(), e.GetId(), e.GetBorn(), e.GetGeneration(), e.GetCtimeNs()))
		}
	}
	return all
}

func (tr tree) wantNothingWritten() {
	tr.Helper()
	traffic := tr.cluster.Status(0).GetStore().GetByVerb()
	puts, deletes := traffic[string(objstore.VerbPut)], traffic[string(objstore.VerbDelete)]
	if puts.GetRequests()+deletes.GetRequests() > 0 || traffic[string(objstore.VerbGet)].GetRequests() == 0 {
		tr.Errorf("the server's requests were %v", traffic)
	}
}

// use changes one of each thing that the old release stored.
func (tr tree) use() {
	tr.Helper()
	tr.exits(0, "trash", "restore", "/first/gone")
	if got := tr.exits(0, "cat", "/first/gone/trashed"); len(got) != 80_000 || !strings.HasPrefix(got, "/firsttrashed 0\n") {
		tr.Errorf("the restored file holds %.40q", got)
	}
	tr.exits(0, "mkdir", "/first/run/the-last-that-fits")
	tr.exits(12, "mkdir", "/first/run/beyond-the-quota")
	if got := tr.exits(0, "find", "/first", "--unfinished"); !strings.Contains(got, "/first/unfinished\n") {
		tr.Errorf("the unfinished files are %q", got)
	}
	tr.exits(0, "mkdir", "-p", "/newer/directory")
	tr.exits(0, "cp", "--unfinished", "/first/unfinished", "/newer/directory/copy")
	tr.exits(0, "finish", "-r", "/newer")
	tr.exits(0, "cat", "/newer/directory/copy")
	tr.exits(0, "finish", "/first/unfinished")
	if got := tr.exits(0, "cat", "/first/unfinished"); got != "the first half\n" {
		tr.Errorf("the finished file holds %q", got)
	}
	tr.exits(0, "cp", "--at", "first", "/first/run", "/from-a-name")
	tr.exits(0, "version", "release", "first")
	tr.exits(0, "fsck", "--data")
}
