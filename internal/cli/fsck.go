package cli

import (
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/fsck"
)

func fsckCommand() *cobra.Command {
	var (
		req      api.CheckRequest
		patience time.Duration
		leaks    bool
	)
	cmd := timedCommand(&cobra.Command{
		Use:   "fsck",
		Short: "Check the tree, and all that is held, against the store",
		Long: `Check every hash, total and reference of the live tree, the named and pinned
versions, the trash and history. A server reads them from the store, past its
caches, while writes and collections go on. Nothing is repaired.

Damage is reported by path, and makes the exit code 10. What several paths or
versions share is reported once. A leak is an object that nothing keeps: it is
harmless, and 'coppice gc' deletes it.`,
		Example: "  coppice fsck\n  coppice fsck --data --leaks",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		if patience < time.Millisecond || patience > 24*time.Hour {
			return usagef("--patience is from 1ms to 24h")
		}
		req.PatienceMs = uint32(patience.Milliseconds())
		return in.fsck(&req, leaks)
	})
	cmd.Flags().BoolVar(&req.Data, "data", false, "read and hash large files too, rather than only look for their chunks")
	cmd.Flags().BoolVar(&leaks, "leaks", false, "list the leaks, rather than only count them")
	cmd.Flags().DurationVar(&patience, "patience", fsck.DefaultPatience, "how long the store may hide a fresh object")
	return cmd
}

func (in *invocation) fsck(req *api.CheckRequest, leaks bool) error {
	address, err := in.idleServer()
	if err != nil {
		return err
	}
	conn, err := in.config.Connect(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := api.NewFsckClient(conn).Check(in.ctx, req)
	var totals *api.CheckTotals
	for err == nil {
		var r *api.CheckReport
		if r, err = stream.Recv(); r.GetTotals() != nil {
			totals = r.GetTotals()
			in.showProgress("%s: %d nodes, %d commits, %s read", totals.GetStep(), totals.GetNodes(), totals.GetCommits(), in.size(totals.GetReadBytes()))
		} else if r.GetDamage() != nil || r.GetLeak() != nil && leaks {
			in.showProgress("")
			err = in.printFinding(r)
		}
	}
	in.showProgress("")
	if !errors.Is(err, io.EOF) {
		return api.AsError(err)
	}
	return in.printCheck(totals)
}

func (p *printer) printFinding(r *api.CheckReport) error {
	switch d, l := r.GetDamage(), r.GetLeak(); {
	case d == nil:
		p.print(object{"leak": l.GetKey(), "size": l.GetSize()}, "leak     %s, %s", p.name(l.GetKey()), p.size(l.GetSize()))
	case d.GetPath() == "":
		p.print(fieldsOf(d.ProtoReflect()), "damage   in %s: %s", p.name(d.GetHolder()), d.GetDetail())
	default:
		p.print(fieldsOf(d.ProtoReflect()), "damage   %s in %s: %s", p.name(d.GetPath()), p.name(d.GetHolder()), d.GetDetail())
	}
	return p.flush()
}

func (p *printer) printCheck(t *api.CheckTotals) error {
	p.print(fieldsOf(t.ProtoReflect()), `checked  version %d and all that is held: %d nodes, %d bodies, %d chunks, %d commits
leaked   %d objects, %s
damaged  %d`,
		t.GetVersion(), t.GetNodes(), t.GetBodies(), t.GetChunks(), t.GetCommits(), t.GetLeakedObjects(), p.size(t.GetLeakedBytes()), t.GetDamaged())
	if t.GetDamaged() > 0 {
		return api.Errorf(api.Code_CORRUPT, "", "the tree is damaged")
	}
	return nil
}
