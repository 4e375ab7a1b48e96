package counts

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() { shrink.Allow("counts.fanout", &format.Fanout, 8, 24) }
