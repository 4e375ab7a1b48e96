package s3api

import (
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/client"
)

// A draft is a file in an upload's directory, to which the parts are appended in as many writes as
// they need. The object is then a clone of it, and so still appears whole or not at all. Each attempt to
// complete an upload has its own draft, which is cleared away with the parts.
const (
	draftPrefix = "00000-" // It sorts before every part.
	// maxDrafts is how many failed attempts can leave an empty draft before a listing misses parts, which refuses the upload.
	maxDrafts = 10_000
	// draftParts is how many parts are appended at a time, unless that is refused as too much.
	draftParts = 1000
)

// writeDraft needs no guard. The ETags that choose the parts stand for their bytes, and join chooses again.
func (c *call) writeDraft(ctx context.Context, u upload, wanted []types.CompletedPart, draft string) error {
	stored, err := c.parts(ctx, u.seen, u.dir)
	if err != nil {
		return err
	}
	parts, err := choose(u.id, stored, wanted)
	if err != nil {
		return err
	}
	for step := draftParts; len(parts) > 0; {
		step = min(step, len(parts))
		patch := u.appending(draft, parts[:step], u.seen)
		patch.Create, patch.Metadata = true, rootOnly()
		_, err := c.client.Begin().Patch(patch).Commit(ctx)
		switch {
		case err == nil:
			parts = parts[step:]
		case errors.Is(err, client.ErrInvalid) && step > 1: // One part fits, since a write has recorded it.
			step /= 2
		case client.Absent(err):
			return errNoSuchUpload
		default:
			return err
		}
	}
	return nil
}

// dropDraft frees the quota that a draft takes. If it fails, the end of the upload does that.
func (c *call) dropDraft(ctx context.Context, draft string) {
	if info, err := c.client.Stat(ctx, draft); err == nil {
		_, _ = c.client.Begin().Patch(emptying(draft, info.Version)).Commit(ctx)
	}
}
