//go:build !linux

package write

import "os"

// punchHole does nothing here, so the room is free only for other pages until the file is empty.
func punchHole(*os.File, int64, int64) {}

// isAmongLastDescriptors matters only to a mount, which needs Linux.
func isAmongLastDescriptors(*os.File) bool { return false }
