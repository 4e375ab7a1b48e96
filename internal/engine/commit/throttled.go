package commit

import (
	"time"

	"github.com/coppicefs/coppice/internal/base/uplink"
)

// throttlePause returns how much longer the next commit must wait because the store has asked for fewer PUTs.
// Under the rule "replicated", commits share their PUTs already.
func (seq *sequencer) throttlePause() time.Duration {
	if seq.root.Replicated {
		return 0
	}
	return seq.cfg.Log.BlockStore.Link.Spacing(uplink.Urgent) - time.Since(seq.lastTurn)
}
