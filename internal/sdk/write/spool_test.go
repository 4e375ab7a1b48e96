package write

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestThePagesOfManyFilesTakeBoundedMemoryAndOneDescriptor(t *testing.T) {
	const files, budgetPages = 500, 32
	budget, dir := NewBudget(budgetPages*spoolPageSize), filepath.Join(t.TempDir(), "deleted")
	pageOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(i >> 8)}, spoolPageSize/2) }
	var overlays []*overlay
	inMemory, descriptors := 0, map[*os.File]bool{}
	for i := range files {
		o := &overlay{spool: &spool{dir: dir, budget: budget, recent: new(Recent)}}
		if _, err := o.write(pageOf(i), 0); err != nil {
			t.Fatal(err)
		}
		overlays = append(overlays, o)
		if page := o.pages[0]; page.memory != nil {
			inMemory++
		} else {
			descriptors[page.file.File] = true
		}
	}
	if inMemory > 2*budgetPages || len(descriptors) != 1 {
		t.Errorf("%d pages are in memory, and the rest in %d files", inMemory, len(descriptors))
	}
	got := make([]byte, spoolPageSize)
	for i, o := range overlays {
		if err := o.pages[0].read(got, 0); err != nil || !bytes.Equal(got, pageOf(i)) {
			t.Fatalf("file %d reads as %x..., with %v", i, got[:4], err)
		}
		o.truncate(0)
	}
	for file := range descriptors {
		if file.Close() == nil {
			t.Error("a file without pages was still open")
		}
	}
}
