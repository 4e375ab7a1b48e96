//go:build seeded

package seeded

import "runtime"

// On is whether this program was made by Build.
const On = true

// Run calls f, whose one bubble the seed then governs. It returns how many choices were drawn.
func Run(seed uint64, f func()) (choices uint64) {
	runtime.BeginSeeded(seed)
	defer func() { choices = runtime.EndSeeded() }()
	f()
	return 0
}
