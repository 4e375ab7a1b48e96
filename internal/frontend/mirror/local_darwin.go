package mirror

import (
	"io/fs"
	"os"
	"syscall"
)

func ctimeNs(stat *syscall.Stat_t) int64 { return stat.Ctimespec.Nano() }

func birthNs(_ string, info fs.FileInfo) int64 { return statOf(info).Birthtimespec.Nano() }

func isInMemory(string) bool { return false }

func isUnfinished(*os.File) bool { return false }

func hasWriter(*os.File) bool { return false }
