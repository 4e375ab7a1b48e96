package mirror

import (
	"os"
	"syscall"
)

func ctimeNs(stat *syscall.Stat_t) int64 { return stat.Ctimespec.Nano() }

func timesShowChanges(string) bool { return true }

func isUnfinished(*os.File) bool { return false }

func hasWriter(*os.File) bool { return false }
