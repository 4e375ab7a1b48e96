// Package release says which build of Coppice is running.
package release

import (
	"runtime/debug"
	"sync"
)

// Build returns the module's version, which Go takes from the tag, or else from the commit's time and hash.
var Build = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
