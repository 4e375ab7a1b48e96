package conn

import (
	"context"

	"github.com/coppicefs/coppice/api"
)

// MayHaveHad reports whether a listing of a version may have shown a path. It may, if that version can no longer be read.
func (c *Conn) MayHaveHad(ctx context.Context, version uint64, path string) (bool, error) {
	stats, err := c.Stat(ctx, &api.Stat{Paths: []string{path}, At: At(version), AsIs: true})
	if err == nil {
		err = Err(stats.Found[0].GetError())
	}
	switch api.CodeOf(err) {
	case api.Code_NOT_FOUND, api.Code_NOT_DIRECTORY:
		return false, nil
	case api.Code_OK, api.Code_EXPIRED, api.Code_DENIED:
		return true, nil
	}
	return false, err
}
