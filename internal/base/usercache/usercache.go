// Package usercache finds a local directory for what a program remembers between its runs.
package usercache

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Dir returns the user's own directory for some purpose, or "" if there is none.
// In a container or a batch job there may be no home to write to.
func Dir(purpose string) string {
	if cache, err := os.UserCacheDir(); err == nil {
		cache = filepath.Join(cache, "coppice", purpose)
		if isOwnDirectory(cache) {
			return cache
		}
	}
	if cache := filepath.Join(os.TempDir(), fmt.Sprintf("coppice-%s-%d", purpose, os.Geteuid())); isOwnDirectory(cache) {
		return cache
	}
	return ""
}

// isOwnDirectory makes a directory if it can, and reports whether only the user may write to it.
func isOwnDirectory(dir string) bool {
	_ = os.MkdirAll(dir, 0o700)
	info, err := os.Lstat(dir)
	return err == nil && info.IsDir() && info.Mode()&0o022 == 0 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
