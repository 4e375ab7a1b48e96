package client

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("client.firstChunk", &firstChunk, 70_000)
}
