// Package sockettest tests the S3 client over real sockets. The other tests of package
// objstore use simulated time, which gets only one thread under the race detector.
package sockettest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/objstore/storetest"
)

func runS3(t *testing.T, cfg objstore.S3Config) {
	t.Parallel()
	store := fakestoretest.Open(t, cfg)
	traits, err := store.Probe(t.Context())
	if err != nil || traits.TakesWrongBodies {
		t.Errorf("the probe found %+v, %v", traits, err)
	}
	t.Logf("%+v", traits)
	var signing sync.WaitGroup
	signing.Go(func() { storetest.RunSigner(t, store, store) })
	storetest.Run(t, store)
	signing.Wait()
}

func TestCalmServerConforms(t *testing.T) {
	runS3(t, fakestoretest.Start(t, fakestore.Calm()).Config)
}

// Sockets run on the real clock, where the suite would wait out the windows for
// a minute. So they are a tenth as long here, unless COPPICE_TEST_SLOW is set.
func TestHostileServerConforms(t *testing.T) {
	faults := fakestore.Hostile()
	if os.Getenv("COPPICE_TEST_SLOW") == "" {
		for _, window := range []*time.Duration{&faults.Hidden, &faults.Flicker, &faults.Stale, &faults.ListLag, &faults.LandWithin} {
			*window /= 10
		}
	}
	runS3(t, fakestoretest.Start(t, faults).Config)
}

func TestSeveralServersConform(t *testing.T) {
	first, second := fakestoretest.Start(t, fakestore.Calm()), fakestoretest.Start(t, fakestore.Calm())
	cfg := first.Config
	cfg.Endpoints, cfg.Prefix = []string{first.Address, second.Address}, "a/prefix"
	runS3(t, cfg)
	for _, server := range []fakestoretest.Store{first, second} {
		if usage, err := server.Usage(t.Context(), "a/prefix/"); err != nil || usage.Objects == 0 {
			t.Errorf("%s holds %+v, %v: the keys are not shared", server.Address, usage, err)
		}
	}
}

// An import reads each object from the endpoint that its key is assigned to, so it must not pass over those that are elsewhere.
func TestAListingForAnImportFailsAtObjectsThatOnlySomeEndpointsShow(t *testing.T) {
	first, second := fakestoretest.Start(t, fakestore.Calm()), fakestoretest.Start(t, fakestore.Calm())
	store := func(cfg objstore.S3Config) {
		cfg.Prefix = "raw"
		raw := fakestoretest.Open(t, cfg)
		for i := range 40 {
			if err := raw.Put(t.Context(), fmt.Sprint(i), []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
	}
	both := first.Config
	both.Endpoints, both.Prefix = []string{first.Address, second.Address}, "tree"
	count := func() (n int, err error) {
		source, err := fakestoretest.Open(t, both).OpenSource(t.Context(), &api.ImportRequest{Bucket: both.Bucket, Prefix: "raw/"})
		if err != nil {
			return 0, err
		}
		for _, err := range source.List(t.Context(), "raw/", "") {
			if err != nil {
				return n, err
			}
			n++
		}
		return n, nil
	}
	store(first.Config)
	if n, err := count(); !errors.Is(err, objstore.ErrRefused) {
		t.Errorf("with the objects at one endpoint, %d of 40 were listed: %v", n, err)
	}
	store(second.Config)
	if n, err := count(); n != 40 || err != nil {
		t.Errorf("with the objects at both, %d of 40 were listed: %v", n, err)
	}
}

func TestRealServerConforms(t *testing.T) { runS3(t, realServer(t)) }

func TestUnsignedHeadersAreRefused(t *testing.T) {
	t.Run("fake", func(t *testing.T) {
		storetest.RunUnsignedHeaders(t, fakestoretest.Open(t, fakestoretest.Start(t, fakestore.Calm()).Config))
	})
	t.Run("real", func(t *testing.T) { storetest.RunUnsignedHeaders(t, fakestoretest.Open(t, realServer(t))) })
}

// COPPICE_TEST_S3 is s3://BUCKET/PREFIX. The endpoint, if it is not AWS, is in
// COPPICE_TEST_S3_ENDPOINT, and the credentials are wherever the SDK finds them.
func realServer(t *testing.T) objstore.S3Config {
	address := os.Getenv("COPPICE_TEST_S3")
	if address == "" {
		t.Skip("COPPICE_TEST_S3 is not set")
	}
	cfg, err := objstore.ParseURL(address)
	if err != nil {
		t.Fatal(err)
	}
	cfg.Prefix = path.Join(cfg.Prefix, rand.Text())
	cfg.Endpoints = strings.Fields(os.Getenv("COPPICE_TEST_S3_ENDPOINT"))
	t.Logf("leaving a few objects under %s", cfg.Prefix)
	return cfg
}
