//go:build !seeded

package seeded

// On is whether this program was made by Build.
const On = false

// Run calls f, whose one bubble the seed governs if this program was made by Build. It returns how many choices were drawn.
func Run(_ uint64, f func()) (choices uint64) {
	f()
	return 0
}
