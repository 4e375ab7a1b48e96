package cli

import (
	"context"
	"log/slog"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/mount"
)

func runMount(in *invocation, flags mountFlags) (err error) {
	if in.client, err = client.Dial(in.ctx, in.config); err != nil {
		return err
	}
	defer in.client.Close()
	config := mount.Config{
		Client: in.client, Cache: flags.cache, AllowOther: flags.allowOther, Spool: flags.spool,
		Logger: slog.New(slog.NewTextHandler(in.cmd.ErrOrStderr(), nil)),
	}
	if at, _ := in.cmd.Flags().GetString("at"); at != "" {
		version, err := in.client.ParseView(at).Version(in.ctx)
		if err != nil {
			return err
		}
		if config.Pin, err = in.client.Pin(in.ctx, version); err != nil {
			return err
		}
		defer func() { _ = config.Pin.Release(context.WithoutCancel(in.ctx)) }() // or it expires
	}
	m, err := mount.Start(in.ctx, in.args[0], config)
	if err != nil {
		return err
	}
	in.print(object{"mounted": in.args[0]}, "mounted on %s", in.args[0])
	_ = in.flush() // the mount works unheard
	select {
	case <-m.Done():
		return nil
	case <-in.ctx.Done():
	}
	if err := m.Stop(); err != nil {
		return err
	}
	<-m.Done()
	return nil
}
