//go:build unix

package diskring

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatAnotherUserMayHavePlantedIsRefused(t *testing.T) {
	for name, plant := range map[string]func(victim, path string) error{
		"symlink":   os.Symlink,
		"hard link": os.Link,
		"file": func(_, path string) error {
			return errors.Join(os.WriteFile(path, nil, 0o666), os.Chown(path, os.Geteuid()+1, -1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			victim, path := filepath.Join(dir, "victim"), filepath.Join(dir, "ring")
			if err := errors.Join(os.WriteFile(victim, nil, 0o644), plant(victim, path)); err != nil {
				t.Skip("it cannot be planted:", err)
			}
			if file, err := OpenFile(path, MinSize); err == nil {
				file.Close()
				t.Error("it was opened")
			}
			if info, err := os.Stat(path); err != nil || info.Size() != 0 {
				t.Errorf("it was changed: %v, %v", info, err)
			}
		})
	}
}
