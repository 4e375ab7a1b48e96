package filelock

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestALockEndsAtItsCloseThoughAChildHasACopy(t *testing.T) {
	name := filepath.Join(t.TempDir(), "locked")
	open := func() *os.File {
		file, err := os.Create(name)
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	first, second := open(), open()
	defer second.Close()
	if err := Take(first); err != nil {
		t.Fatal(err)
	}
	if Take(second) == nil {
		t.Fatal("the file has two holders")
	}
	inChild, err := syscall.Dup(int(first.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(inChild)
	if err := Close(first); err != nil {
		t.Fatal(err)
	}
	if err := Take(second); err != nil {
		t.Fatal("the lock has outlasted its close:", err)
	}
}
