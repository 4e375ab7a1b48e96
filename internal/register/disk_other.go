//go:build !linux

package register

import "os"

func syncData(f *os.File) error { return f.Sync() }
