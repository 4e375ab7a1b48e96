package admin

import (
	"context"

	"github.com/coppicefs/coppice/api"
)

// SetAck changes when the tree's writes are answered. It asks one server, which must be the committer, and needs the
// admin right on "/". It can be repeated.
func (c Servers) SetAck(ctx context.Context, committer string, rule api.Ack) error {
	request := &api.AckRule{Replicated: rule == api.AckReplicated}
	_, err := doubtful(unaryAt(ctx, c.at(committer), api.NewAdminClient, api.AdminClient.SetAck, request))
	return err
}
