package access

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
)

func TestSavedKeysSurviveAPowerCut(t *testing.T) {
	machine := durabletest.New(t)
	const dir = "etc/coppice"
	if err := NewKeys().Save(filepath.Join(machine.Dir, dir)); err != nil {
		t.Fatal(err)
	}
	survivors := machine.PowerCut()
	for _, name := range []string{KeyFile, CAFile, TokenFile} {
		want, err := os.ReadFile(filepath.Join(machine.Dir, dir, name))
		if err != nil {
			t.Fatal(err)
		}
		got, err := os.ReadFile(filepath.Join(survivors, dir, name))
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d of its %d bytes, %v", name, len(got), len(want), err)
		}
	}
}
