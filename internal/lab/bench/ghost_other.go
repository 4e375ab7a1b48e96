//go:build !linux

package bench

import (
	"context"

	"github.com/coppicefs/coppice/client"
)

func startGhost(context.Context, client.Config, string, []string) (*life, error) {
	return nil, invalid("ghosts need Linux")
}
