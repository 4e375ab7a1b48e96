package fakestoretest_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var whole objstore.Range

// TestMain lets the test binary be `coppice fakestore`, so that a test can kill one.
func TestMain(m *testing.M) {
	if os.Getenv("COPPICE_TEST_BE_FAKESTORE") == "" {
		os.Exit(m.Run())
	}
	if fakestore.Command().Execute() != nil {
		os.Exit(1)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

type process struct {
	fakestore.Control
	kill func()
}

func startProcess(t *testing.T, dir, faults string) process {
	cmd := exec.Command(os.Args[0], "--dir", dir, "--faults", faults, "--credentials", "a:secret,b:secret", "--class-prefix", "tree")
	cmd.Env, cmd.Stderr = append(os.Environ(), "COPPICE_TEST_BE_FAKESTORE=1"), os.Stderr
	stdout, err := cmd.StdoutPipe()
	must(t, err, cmd.Start())
	kill := func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(kill)
	var ready fakestore.Ready
	must(t, json.NewDecoder(stdout).Decode(&ready))
	return process{fakestore.Control{Address: ready.Address}, kill}
}

func (p process) open(t *testing.T, accessKey string) *objstore.S3 {
	return fakestoretest.Open(t, objstore.S3Config{
		Endpoints: []string{p.Address}, Bucket: "coppice", Prefix: "tree", AccessKey: accessKey, SecretKey: "secret",
	})
}

func TestWhatWasAcknowledgedSurvivesAKill(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	p := startProcess(t, dir, "calm")
	// While a stale read is possible, the replaced bodies are still on disk.
	must(t, p.SetFaults(ctx, fakestore.Faults{Stale: time.Hour}))
	store := p.open(t, "a")
	put := func(key, content string) error { return store.Put(ctx, key, []byte(content)) }
	must(t, put("kept", "1"), put("hedged", "2"), put("hedged", "2"), put("replaced", "old"), put("replaced", "3"),
		put("deleted", "x"), put("deleted", "x"), store.Delete(ctx, "deleted"))
	p.kill()
	must(t, os.WriteFile(filepath.Join(dir, "objects", "00000000000000ff"), []byte("a PUT that the kill cut short"), 0o644))

	store = startProcess(t, dir, "calm").open(t, "a")
	var got []string
	for object, err := range store.List(ctx, "", "") {
		data, getErr := store.Get(ctx, object.Key, whole)
		must(t, err, getErr)
		got = append(got, object.Key+"="+string(data))
	}
	files, err := os.ReadDir(filepath.Join(dir, "objects"))
	if want := []string{"hedged=2", "kept=1", "replaced=3"}; !slices.Equal(got, want) || len(files) != len(want) {
		t.Errorf("got %v in %d files (%v), want %v", got, len(files), err, want)
	}
}

func TestControl(t *testing.T) {
	ctx, p := t.Context(), startProcess(t, t.TempDir(), "hostile")
	if faults, err := p.Faults(ctx); err != nil || faults != fakestore.Hostile() {
		t.Errorf("the faults are %+v, %v", faults, err)
	}
	if p.SetFaults(ctx, fakestore.Faults{ErrorRate: 2}) == nil {
		t.Error("a rate of 2 was accepted")
	}
	a, b := p.open(t, "a"), p.open(t, "b")
	must(t, p.SetFaults(ctx, fakestore.Calm()), p.CutOff(ctx, "a", true), b.Put(ctx, "log/1", []byte("12345")))
	if a.Put(ctx, "log/2", nil) == nil {
		t.Error("a key that is cut off could write")
	}
	must(t, p.CutOff(ctx, "a", false), a.Put(ctx, "data/1", []byte("123")))

	stats, statsErr := p.Stats(ctx)
	usage, usageErr := p.Usage(ctx, "tree/log/")
	must(t, statsErr, usageErr)
	if stats.ByClass["log"][objstore.VerbPut] != (objstore.Traffic{Requests: 2, Bytes: 5, Errors: 1}) ||
		stats.Faults[fakestore.FaultCutOff] != 1 || usage != (fakestore.Usage{Objects: 1, Bytes: 5}) {
		t.Errorf("got %+v and %+v", stats, usage)
	}
}

func TestFaultsCrossTheWire(t *testing.T) {
	ctx, server := t.Context(), fakestoretest.Start(t, fakestore.Calm())
	store, content := fakestoretest.Open(t, server.Config), bytes.Repeat([]byte("x"), 1<<20)
	must(t, store.Put(ctx, "key", content))
	get := func(faults fakestore.Faults, r objstore.Range) ([]byte, error) {
		must(t, server.SetFaults(ctx, faults))
		return store.Get(ctx, "key", r)
	}
	if data, err := get(fakestore.Faults{FlipRate: 1}, whole); err != nil || bytes.Count(data, []byte("x")) != len(content)-1 {
		t.Errorf("a flip gave %d bytes, %v", len(data), err)
	}
	if data, err := get(fakestore.Faults{TruncateRate: 1}, whole); err != nil || len(data) >= len(content) {
		t.Errorf("a truncated object gave %d bytes, %v", len(data), err)
	}
	if _, err := get(fakestore.Faults{TruncateRate: 1}, objstore.Range{Length: 100}); err == nil {
		t.Error("a truncated range was accepted")
	}
	if _, err := get(fakestore.Calm().WithOutage(), whole); err == nil || !strings.Contains(err.Error(), "InternalError") {
		t.Errorf("an outage gave %v", err)
	}
}

func sdk(server fakestoretest.Store) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &server.Address, UsePathStyle: true, Region: "anywhere", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(server.Config.AccessKey, server.Config.SecretKey, ""),
	})
}

func TestChecksumsAndRefusals(t *testing.T) {
	client := sdk(fakestoretest.Start(t, fakestore.Calm()))
	put := func(input s3.PutObjectInput, want string) {
		t.Helper()
		if input.Bucket == nil {
			input.Bucket = new("coppice")
		}
		input.Key, input.Body = new("key"), strings.NewReader("content")
		if _, err := client.PutObject(t.Context(), &input); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		put(s3.PutObjectInput{ChecksumAlgorithm: algorithm}, "<nil>")
	}
	wrong := new("AAAAAA==")
	for _, input := range []s3.PutObjectInput{
		{ContentMD5: wrong}, {ChecksumCRC32: wrong}, {ChecksumCRC32C: wrong},
		{ChecksumCRC64NVME: wrong}, {ChecksumSHA1: wrong}, {ChecksumSHA256: wrong},
	} {
		put(input, "BadDigest")
	}
	put(s3.PutObjectInput{IfNoneMatch: new("*")}, "NotImplemented")
	put(s3.PutObjectInput{Bucket: new(fakestore.ArchiveBucket)}, "AccessDenied")
}

func TestArchiveIsListedAndReadFromAnyPoint(t *testing.T) {
	first, second := fakestoretest.Start(t, fakestore.Calm()), fakestoretest.Start(t, fakestore.Calm())
	cfg, archive := first.Config, fakestore.DefaultArchive()
	cfg.Bucket, cfg.Endpoints = fakestore.ArchiveBucket, []string{first.Address, second.Address}
	store := fakestoretest.Open(t, cfg)

	i := archive.Objects - 2500
	for object, err := range store.List(t.Context(), "", archive.Key(i-1)) {
		if want := archive.Object(i); err != nil || object != want {
			t.Fatalf("row %d is %+v, %v, want %+v", i, object, err, want)
		}
		i++
	}
	if i != archive.Objects {
		t.Errorf("the listing ended at %d", i)
	}
	want, readErr := io.ReadAll(archive.Open(123_456_788))
	got, err := store.Get(t.Context(), archive.Key(123_456_788), objstore.Range{Offset: 13})
	if must(t, readErr, err); !bytes.Equal(got, want[13:]) {
		t.Error("the bytes are not the computed ones")
	}
	if _, err := store.Head(t.Context(), archive.Key(archive.Objects)); !errors.Is(err, objstore.ErrMissing) {
		t.Errorf("past the last object: %v", err)
	}
}

func TestArchiveIsListedByDirectory(t *testing.T) {
	client, archive := sdk(fakestoretest.Start(t, fakestore.Calm())), fakestore.DefaultArchive()
	input := &s3.ListObjectsV2Input{Bucket: new(fakestore.ArchiveBucket), Delimiter: new("/"), MaxKeys: new(int32(300))}
	var projects int64
	for pages := s3.NewListObjectsV2Paginator(client, input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		must(t, err)
		for _, row := range page.CommonPrefixes {
			if !strings.HasPrefix(archive.Key(projects*fakestore.ObjectsPerProject), *row.Prefix) {
				t.Fatalf("project %d is %s", projects, *row.Prefix)
			}
			projects++
		}
	}
	if projects != 1000 {
		t.Errorf("got %d projects, want 1000", projects)
	}
}

func TestABillionArchiveObjectsHoldTwoPetabytes(t *testing.T) {
	const sample = 100_000
	archive := fakestore.DefaultArchive()
	var size int64
	for i := range int64(sample) {
		size += archive.Size(i * 9973)
	}
	if total := size * (archive.Objects / sample); total < 2<<50 {
		t.Errorf("it holds about %d bytes", total)
	}
}
