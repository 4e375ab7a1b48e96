package memofile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
)

const identity, address = "register", "a:7300"

func tmpfs(t testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "coppice-test-") //nolint:usetesting // The test's own directory is not in memory.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func open(t testing.TB, dir, address, data string) register.Memory {
	m, err := Open(dir, address, data)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

// leave writes a memo as a process that then ends, and returns its file.
func leave(t *testing.T, dir, data, memo string) string {
	for {
		began, m := time.Now(), open(t, dir, address, data)
		m.Write(identity, []byte(memo))
		m.Close()
		if time.Since(began) < maxDrift/2 { // A process that stalls in the write leaves a memo that does not count.
			return m.(*memory).path()
		}
	}
}

func TestOnlyTheLastMemoInItsOwnFileCounts(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, path string, old []byte) error{
		"missing":   func(_ *testing.T, path string, _ []byte) error { return os.Remove(path) },
		"cut short": func(_ *testing.T, path string, _ []byte) error { return os.Truncate(path, memoAt+1) },
		"torn": func(_ *testing.T, path string, old []byte) error {
			last, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, append(last[:memoAt], old[memoAt:]...), 0o600))
		},
		"put back in a new file": func(_ *testing.T, path string, _ []byte) error {
			last, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path+".copy", last, 0o600), os.Rename(path+".copy", path))
		},
		"put back in place": func(_ *testing.T, path string, _ []byte) error {
			last, err := os.ReadFile(path)
			time.Sleep(2 * maxDrift) // The kernel dates the file, so this time cannot be simulated.
			return errors.Join(err, os.WriteFile(path, last, 0o600))
		},
		"a link": func(_ *testing.T, path string, _ []byte) error {
			return errors.Join(os.Rename(path, path+".real"), os.Symlink(path+".real", path))
		},
		"open to others": func(_ *testing.T, path string, _ []byte) error { return os.Chmod(path, 0o666) },
		"another user's": func(t *testing.T, path string, _ []byte) error {
			if os.Geteuid() != 0 {
				t.Skip("only root can give a file away")
			}
			return os.Chown(path, 1234, 1234)
		},
		"held by a twin": func(t *testing.T, path string, _ []byte) error {
			open(t, filepath.Dir(path), address, t.TempDir()).Read(identity)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, data := tmpfs(t), t.TempDir()
			read := func() string {
				m := open(t, dir, address, data)
				defer m.Close()
				return string(m.Read(identity))
			}
			old, err := os.ReadFile(leave(t, dir, data, "first"))
			path := leave(t, dir, data, "other")
			if got := read(); got != "other" || err != nil {
				t.Fatalf("the sound memo is %q: %v", got, err)
			}
			if err := harm(t, path, old); err != nil {
				t.Fatal(err)
			}
			if got := read(); got != "" {
				t.Errorf("the memo %q counts", got)
			}
			leave(t, dir, data, "third")
			if got := read(); got != "third" {
				t.Errorf("the next memo is %q", got)
			}
		})
	}
}

func TestAMemoBelongsToAMemberAndNotToItsDirectory(t *testing.T) {
	dir, original := tmpfs(t), t.TempDir()
	leave(t, dir, original, "the original's")
	leave(t, dir, t.TempDir(), "the copy's")
	if got := open(t, dir, "b:7300", original).Read(identity); got != nil {
		t.Errorf("another member reads %q", got)
	}
	if got := open(t, dir, address, original).Read("another"); got != nil {
		t.Errorf("another register reads %q", got)
	}
	if got := open(t, dir, address, original).Read(identity); string(got) != "the copy's" {
		t.Errorf("the original reads %q", got)
	}
}

func TestAnUnfitDirectoryIsRefused(t *testing.T) {
	shared, link := tmpfs(t), filepath.Join(tmpfs(t), "link")
	if err := errors.Join(os.Chmod(shared, 0o777), os.Symlink(tmpfs(t), link)); err != nil {
		t.Fatal(err)
	}
	unfit := []string{shared, link}
	if onDisk := t.TempDir(); !inMemory(onDisk) {
		unfit = append(unfit, onDisk)
	}
	if anothers := tmpfs(t); os.Chown(anothers, os.Geteuid()+1, -1) == nil {
		unfit = append(unfit, anothers)
	}
	for _, dir := range unfit {
		if _, err := Open(dir, address, t.TempDir()); err == nil {
			t.Errorf("%s is accepted", dir)
		}
	}
}

func TestAMemoGoesOnceItsMemberAndItsDataHave(t *testing.T) {
	dir, data := tmpfs(t), t.TempDir()
	path := leave(t, dir, data, "memo")
	stays := func() bool {
		Sweep(dir)
		_, err := os.Stat(path)
		return err == nil
	}
	if !stays() {
		t.Fatal("it has gone before its data")
	}
	running := open(t, dir, address, data)
	running.Read(identity)
	if err := os.Remove(data); err != nil || !stays() {
		t.Fatal("it has gone before its member:", err)
	}
	running.Close()
	if stays() {
		t.Error("it stays")
	}
}

// BenchmarkWrite times one of the two writes that a save makes.
func BenchmarkWrite(b *testing.B) {
	m, memo := open(b, tmpfs(b), address, b.TempDir()), make([]byte, 64)
	for b.Loop() {
		m.Write(identity, memo)
	}
}
