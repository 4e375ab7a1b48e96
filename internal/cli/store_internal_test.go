package cli

import (
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func TestTheSDKsRegionGoesWithTheSDKsEndpoint(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1") // Nothing is sent to these addresses.
	t.Setenv("AWS_REGION", "eu-north-1")
	t.Setenv("COPPICE_STORE_ACCESS_KEY", "key")
	t.Setenv("COPPICE_STORE_SECRET_KEY", "secret")
	for endpoint, want := range map[string]string{"127.0.0.1:1": "eu-north-1", "127.0.0.1:2": "us-east-1"} {
		f := storeFlags{url: "s3://lab/tree"}
		f.defaultTo(t.Context(), commitlog.NewLocation([]string{endpoint}, "lab", "tree"))
		store, err := f.open(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		store.Close()
		if f.config.Region != want {
			t.Errorf("a tree at %s and its backups get the region %q, want %q", endpoint, f.config.Region, want)
		}
	}
}
