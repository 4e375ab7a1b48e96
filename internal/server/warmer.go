package server

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// warmLevels bounds the levels, of all paths together, that are warmed at once.
	warmLevels = 8192
	// levelBytes is about what the copy of a full node takes.
	levelBytes = 4 << 10
)

// warmer fetches side by side the blocks that the paths of a Stat need. That makes a private copy of each node
// on them, and beneath clones a small tree has any number of long paths. So it goes in batches, as far as the token has room.
type warmer struct {
	log    commitlog.Log
	cold   *commitlog.Version
	memory *access.Holding
	paths  []string
	next   int // The next batch starts with this path.
}

// warm returns the version, with the next batch of paths in memory.
func (w *warmer) warm(src block.Source) *commitlog.Version {
	var batch []string
	for levels, last, room := 0, "", true; room && w.next < len(w.paths); w.next++ {
		path := w.paths[w.next]
		if api.CheckPath(path) != nil {
			continue
		}
		levels += levelsBeyond(last, path)
		room = levels <= warmLevels && w.memory.Want(int64(levels)*levelBytes)
		if room { // If not, this path is left to fetch its own blocks.
			batch = append(batch, path)
			last = path
		}
	}
	return &commitlog.Version{Number: w.cold.Number, Root: w.log.Warm(src, w.cold.Root, batch), Scope: w.cold.Scope}
}

// levelsBeyond returns how many names of a path do not lead through the same directories as the last one's.
func levelsBeyond(last, path string) int {
	same := 0
	for same < min(len(last), len(path)) && last[same] == path[same] {
		same++
	}
	return 1 + strings.Count(path[same:], "/")
}
