//go:build !unix

package diskring

import "io/fs"

const noFollow = 0

// isOwn cannot tell a file's owner on this system.
func isOwn(fs.FileInfo) bool { return true }
