package ingest_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// Whatever the first run said may never have arrived. The run that succeeds must name all that the directory lacks.
func TestAResumedImportNamesEveryKeyThatIsLeftOut(t *testing.T) {
	keys := []string{"000", "000/.."}
	for i := range 30_000 {
		keys = append(keys, fmt.Sprintf("%03d/%d", i/100, i))
	}
	f := start(t, keys)
	f.bucket.left.Store(9000)
	if _, _, err := f.run("", "/in"); err == nil {
		t.Fatal("it was not interrupted")
	}
	if _, err := f.Client().Remove(t.Context(), "/in/001/100", client.RemoveOptions{}); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Client().Put(t.Context(), "/in/002/200", []byte("another"), client.PutOptions{Replace: true}); err != nil {
		t.Fatal(err)
	}
	f.bucket.keys = slices.Sorted(slices.Values(append(f.bucket.keys, "003/late")))
	f.bucket.left.Store(1 << 60)
	_, skipped, err := f.run("", "/in")
	if want := []string{"000", "000/..", "001/100", "002/200", "003/late"}; err != nil || !slices.Equal(skipped, want) {
		t.Errorf("it skipped %q, want %q: %v", skipped, want, err)
	}
}
