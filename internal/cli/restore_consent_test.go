package cli_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// operator runs commands against a cluster of one server that has keys.
type operator struct {
	*testing.T
	cluster *servertest.Cluster
	keys    string
}

func newOperator(t *testing.T) operator {
	often := func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond }
	o := operator{t, servertest.Start(t, 1, servertest.WithKeys(t), often), filepath.Join(t.TempDir(), "keys")}
	if err := o.cluster.Keys.Save(o.keys); err != nil {
		t.Fatal(err)
	}
	return o
}

// run demands an exit code and some words of a command, and returns its standard output.
func (o operator) run(token string, code int, words string, args ...string) string {
	o.Helper()
	cmd := exec.CommandContext(o.Context(), "coppice", args...)
	cmd.Env = append(
		cmd.Environ(),
		"COPPICE_SERVER="+o.cluster.Addresses[0],
		"COPPICE_TOKEN="+token,
		"COPPICE_CA="+filepath.Join(o.keys, "ca.pem"),
	)
	var complaints strings.Builder
	cmd.Stdin, cmd.Stderr = strings.NewReader(strings.Repeat("ACGT", 1000)), &complaints
	out, err := cmd.Output()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out)+complaints.String(), words) {
		o.Fatalf("coppice %v: %v; want exit code %d and %q:\n%s%s", args, err, code, words, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func (o operator) place(prefix string) string {
	return "s3://" + o.cluster.Store.Config.Bucket + "/" + prefix
}

func (o operator) backup(code int, words string, args ...string) {
	o.Helper()
	store := o.cluster.Store.Config
	o.run(o.cluster.Admin, code, words, slices.Concat([]string{"backup"}, args, []string{
		"--settle", "1ms", "--store-endpoint", store.Endpoints[0],
		"--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
	})...)
}

// restore gives the server an empty disk and a new place, and restores a backup there.
func (o operator) restore(code int, words, from, to string, flags ...string) {
	o.Helper()
	c, fresh := o.cluster, o.cluster.Store.Config
	fresh.Prefix = to
	c.Kill(0)
	c.Wipe(0)
	c.Configure(0, servertest.On(o, fresh))
	c.Restart(0)
	o.backup(
		code,
		words,
		append(
			[]string{"restore", o.place(from), "--keys", o.keys, "--peers", c.Addresses[0], "--store", o.place(to)},
			flags...)...)
	if code == 0 {
		o.run("", 0, "admin", "token", "list", "--keys", o.keys)
	}
}

func TestARestoreRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	overseer := o.cluster.Admin
	create := func(name string) string { return o.run(overseer, 0, "", "token", "create", name, "--allow", "read:/") }
	stolen, good, former := create("stolen"), create("good"), create("former")
	o.run(stolen, 0, "", "token", "create", "accomplice", "--allow", "read:/")
	guest := o.run(good, 0, "", "token", "create", "guest", "--allow", "read:/")
	o.run(overseer, 0, "", "token", "revoke", "former")
	o.backup(0, "", o.place("vault"))
	o.run(overseer, 0, "", "token", "revoke", "stolen")

	o.restore(0, "every token is suspended", "vault", "second")
	for _, token := range []string{overseer, stolen, good} {
		o.run(token, 9, "is suspended", "ls", "/")
	}
	o.run(overseer, 9, "is suspended", "token", "confirm", "admin")
	o.run("", 0, "", "token", "confirm", "--keys", o.keys, "admin")
	o.run(overseer, 0, "", "token", "confirm", "good", "good", "guest")
	o.run(guest, 0, "", "ls", "/")
	o.run(overseer, 5, "descends from stolen", "token", "confirm", "accomplice")
	o.run(overseer, 0, "", "token", "revoke", "accomplice")
	o.run(overseer, 5, "revoked for good", "token", "confirm", "former")
	o.run(overseer, 3, "", "token", "confirm", "nobody")
	o.run(good, 0, "", "ls", "/")
	o.run(create("new"), 0, "", "ls", "/")
	o.run(stolen, 9, "is suspended", "ls", "/")
	o.run(former, 9, "revoked", "ls", "/")
	if list := o.run(overseer, 0, "", "token", "list"); strings.Count(list, "suspended") != 1 {
		t.Errorf("one token is suspended, and the list is:\n%s", list)
	}
	id, _ := api.SplitBearer(stolen)
	if _, err := admin.Of(o.cluster.Client()).RevealToken(t.Context(), id); api.CodeOf(err) != api.Code_DENIED {
		t.Errorf("an S3 endpoint that asks for the suspended token's secret gets %v", err)
	}

	// A confirmation is no better than any other row of a later backup.
	o.backup(0, "", o.place("vault2"))
	o.restore(0, "every token is suspended", "vault2", "third")
	o.run(good, 9, "is suspended", "ls", "/")
}

func TestAnIncompleteBackupIsRestoredOnlyIfThatIsAskedFor(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.run(o.cluster.Admin, 0, "", "mkdir", "/first")
	o.backup(0, "", o.place("vault"))
	o.run(o.cluster.Admin, 0, "", "put", "-", "/reads")
	o.run(o.cluster.Admin, 0, "damaged  0", "fsck") // This waits for a checkpoint.
	s3 := fakestoretest.Open(t, o.cluster.Store.Config)
	for object := range s3.List(t.Context(), "packs/", "") {
		if strings.Contains(object.Key, "-b0000000") { // This pack holds bodies.
			committest.FlipBit(t, s3, object.Key, int(object.Size-1))
		}
	}
	o.backup(10, "INCOMPLETE", o.place("vault"))
	o.restore(10, "is the newest complete one", "vault", "second")
	o.restore(0, "INCOMPLETE", "vault", "second", "--accept-loss")
}

func TestNoPartOfAFileIsClonedInSilence(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "-p", "/job/deep")
	run(0, "", "put", "-", "/job/deep/out")
	servertest.DeadWriter(t, c.Client(), "/job/deep/out")
	run(0, "/job/deep/out", "version", "create", "monday")
	run(5, "/job/deep/out", "cp", "/job", "/copy")
	run(0, "", "finish", "/job/deep/out")
	run(5, "--unfinished", "restore", "--from", "monday", "/job")
	run(5, "--unfinished", "cp", "--at", "monday", "/job/deep/out", "/copy")
	run(0, "ACGT", "cat", "/job/deep/out")
	run(0, "", "cp", "/job", "/copy")
	run(0, "", "restore", "--unfinished", "--from", "monday", "/job")
}
