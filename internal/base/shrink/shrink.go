// Package shrink lists the limits that only a large tree reaches, so that the
// simulation can make them tiny and meet the code beyond them in a few seconds.
//
// Such a limit is a variable, which nothing else changes. No answer may depend on its value.
package shrink

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
)

type limit struct {
	name    string
	set     func(*rand.Rand) any
	restore func()
}

var limits []limit

// Allow lists a limit, with the values that it may be given. Call it from an init function.
func Allow[T any](name string, variable *T, tiny ...T) {
	usual := *variable
	set := func(random *rand.Rand) any {
		*variable = tiny[random.IntN(len(tiny))]
		return *variable
	}
	limits = append(limits, limit{name, set, func() { *variable = usual }})
}

// Some shrinks about half of the limits, and says which. Nothing that reads a limit may be running, now or at the call of restore.
// What a seed does to one limit does not depend on which others there are.
func Some(seed uint64) (shrunk []string, restore func()) {
	for _, l := range limits {
		name := fnv.New64a()
		name.Write([]byte(l.name))
		random := rand.New(rand.NewPCG(seed, name.Sum64()))
		if random.IntN(2) == 0 {
			value := l.set(random)
			shrunk = append(shrunk, fmt.Sprint(l.name, "=", value))
		}
	}
	return shrunk, func() {
		for _, l := range limits {
			l.restore()
		}
	}
}
