package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
)

func gcCommand() *cobra.Command {
	var dryRun, pause, resume bool
	cmd := timedCommand(&cobra.Command{
		Use:   "gc",
		Short: "Collect garbage now",
		Long: `Collect garbage now, tracing the whole tree. Servers collect by themselves, so
this is seldom needed. It keeps whatever --history, --trash, a name or a pin keeps,
and never touches an object that a file only refers to.`,
		Example: "  coppice gc --dry-run\n  coppice gc",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		address, err := in.idleServer()
		if err != nil {
			return err
		}
		conn, err := in.config.Connect(address)
		if err != nil {
			return err
		}
		defer conn.Close()
		admin := api.NewAdminClient(conn)
		if pause || resume {
			return in.switchCollection(admin, resume)
		}
		return in.collect(admin, dryRun)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print the plan, and change nothing")
	cmd.Flags().BoolVar(&pause, "pause", false, "turn all collection off")
	cmd.Flags().BoolVar(&resume, "resume", false, "turn collection on again, after --pause or 'coppice recover'")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "pause", "resume")
	return cmd
}

// idleServer picks a server that is ready and, if it can, one that is not the committer.
func (in *invocation) idleServer() (address string, err error) {
	config := in.config
	config.Timeout = statusWait
	err = api.Errorf(api.Code_UNAVAILABLE, "", "no server is ready")
	for _, r := range config.Survey(in.ctx) {
		switch {
		case r.Status.GetReady() && !r.Status.GetCommitting():
			return r.Address, nil
		case r.Status.GetReady():
			address, err = r.Address, nil
		case address == "" && api.CodeOf(r.Err) == api.Code_DENIED:
			err = r.Err
		}
	}
	return address, err
}

func (in *invocation) switchCollection(admin api.AdminClient, on bool) error {
	ctx, cancel := context.WithTimeout(in.ctx, answerTimeout)
	defer cancel()
	if _, err := admin.SwitchCollection(ctx, &api.SwitchCollectionRequest{On: on}); err != nil {
		return api.AsError(err)
	}
	in.print(object{"collecting": on}, "")
	return nil
}

func (in *invocation) collect(admin api.AdminClient, dryRun bool) error {
	stream, err := admin.Collect(in.ctx, &api.CollectRequest{DryRun: dryRun})
	var last *api.Collection
	for err == nil {
		var c *api.Collection
		if c, err = stream.Recv(); err == nil {
			last = c
			in.showProgress("%s: traced %s, copied %s, deleted %s",
				c.GetStep(), in.size(c.GetTracedBytes()), in.size(c.GetCopiedBytes()), in.size(c.GetDeletedBytes()))
		}
	}
	in.showProgress("")
	if !errors.Is(err, io.EOF) {
		return api.AsError(err)
	}
	in.printCollection(last)
	return nil
}

// showProgress rewrites one line, if there is a terminal to write it on.
func (in *invocation) showProgress(format string, args ...any) {
	if w := in.cmd.ErrOrStderr(); in.json == nil && isTerminal(w) {
		fmt.Fprintf(w, "\r\x1b[K"+format, args...)
	}
}

func (p *printer) printCollection(c *api.Collection) {
	would := ""
	if c.GetDryRun() {
		would = "a dry run: nothing was changed\n"
	}
	p.print(fieldsOf(c.ProtoReflect()), `%shorizon  version %d
expire   %d leases, %d items of trash
keep     %s, found by tracing %d blocks
compact  %d packs, into %s
drop     %d packs, %d uploads
delete   %d objects, %s, with old commits and orphans`,
		would, c.GetHorizon(), c.GetExpiredLeases(), c.GetExpiredTrash(), p.size(c.GetLiveBytes()), c.GetTracedBlocks(),
		c.GetCompactedPacks(), p.size(c.GetCopiedBytes()), c.GetDeadPacks(), c.GetDeadUploads(),
		c.GetDeletedObjects(), p.size(c.GetDeletedBytes()))
}

// fieldsOf returns a flat message as a JSON object, with the zeros that its own tags would leave out.
func fieldsOf(m protoreflect.Message) object {
	out, fields := object{}, m.Descriptor().Fields()
	for i := range fields.Len() {
		out[string(fields.Get(i).Name())] = m.Get(fields.Get(i)).Interface()
	}
	return out
}
