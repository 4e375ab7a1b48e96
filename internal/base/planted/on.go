//go:build planted

package planted

import "os"

var chosen = Bug(os.Getenv("COPPICE_PLANTED"))

// On reports whether the bug is switched on.
func On(b Bug) bool { return b == chosen }
