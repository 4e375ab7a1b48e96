package mirror

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Ctrl-C reaches both ends of a pipeline, and the producer's death may be seen before the signal.
func TestTheEndOfAStreamCountsOnlyIfNoInterruptFollowsAtOnce(t *testing.T) {
	for delay, want := range map[time.Duration]error{20 * time.Millisecond: context.Canceled, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer time.AfterFunc(delay, interrupt).Stop()
			stream := interruptible(ctx, strings.NewReader("the first half"))
			defer stream.Close()
			if _, err := io.ReadAll(stream); !errors.Is(err, want) {
				t.Errorf("with an interrupt after %v, the stream ended with %v", delay, err)
			}
		})
	}
}

// Linux moves a file's times only when a mapped page first gets dirty.
func TestASourceThatChangesThroughAMappingFails(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "matrix"))
	if err := errors.Join(err, file.Truncate(2)); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 2, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Munmap(mapped) }()
	copy(mapped, "11")
	source, err := OpenSource(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	if _, err := source.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	copy(mapped, "22")
	if _, err := io.ReadAll(source); !errors.Is(err, errChanged) {
		t.Errorf("the read of a mix ended with %v", err)
	}
}

func TestOnlyOtherBytesFailASourceThatKeepsItsMtime(t *testing.T) {
	for rewritten, want := range map[string]error{"11": nil, "22": errChanged} {
		name, old := filepath.Join(t.TempDir(), "calls"), time.Unix(1e9, 0)
		write := func(data string) int64 {
			err := errors.Join(os.WriteFile(name, []byte(data), 0o600), os.Chtimes(name, old, old))
			info, statErr := os.Stat(name)
			if err := errors.Join(err, statErr); err != nil {
				t.Fatal(err)
			}
			return ctimeNs(statOf(info))
		}
		before := write("11")
		source, err := OpenSource(name)
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		if _, err := source.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		for ctime := before; ctime == before; { // The file system's clock may be coarse.
			ctime = write(rewritten)
		}
		if _, err := io.ReadAll(source); !errors.Is(err, want) {
			t.Errorf("after a rewrite with %s, the read ended with %v", rewritten, err)
		}
	}
}
