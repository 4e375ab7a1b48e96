package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/server"
)

func fsckCommand() *cobra.Command {
	var (
		req     api.CheckRequest
		timeout time.Duration
		leaks   bool
		resume  string
		places  backupFlags
		repair  string
		lost    bool
	)
	cmd := repeatableJobCommand(&cobra.Command{
		Use:   "fsck",
		Short: "Check the tree, and all that is held, against the store",
		Long: `Check every hash, total and reference of the live tree, the named and pinned
versions, the trash and history. A server reads them from the store, past its
caches, while writes and collections go on. Nothing is repaired, unless
--repair-from names a place of backups: see 'coppice backup' for the store's flags.
A commit or a pack of the catalog is mended from its other copy, so for those the
place may be empty.
The objects that imported files refer to are checked only with --imports.

Damage is reported by path, and makes the exit code 10. What several paths or
versions share is reported once. A leak is a pack or commit that nothing keeps:
it is harmless, and 'coppice gc' deletes it. Only gc can tell which chunks are dead.

With --resume a long check notes its progress in a file. If it is cut short, the
same command goes on from there, on any server, and reports all damage again.`,
		Example: "  coppice fsck\n  coppice fsck --data --leaks --resume fsck.progress",
		Args:    cobra.NoArgs,
	}, func(in *invocation, conn *grpc.ClientConn) error {
		if timeout < time.Millisecond || timeout > 24*time.Hour {
			return usagef("--visibility-timeout is from 1ms to 24h")
		}
		req.TimeoutMs = uint32(timeout.Milliseconds())
		if repair != "" {
			return midway(in.repair(api.NewFsckClient(conn), &req, leaks, &places, repair, lost))
		}
		if lost {
			return usagef("--accept-loss needs --repair-from")
		}
		if resume == "" {
			return in.fsck(api.NewFsckClient(conn), &req, leaks, io.Discard, nil)
		}
		return in.resumeFsck(api.NewFsckClient(conn), &req, leaks, resume)
	})
	cmd.Flags().BoolVar(&req.Data, "data", false, "read and hash large files too, rather than only look for their chunks")
	cmd.Flags().BoolVar(&req.Imports, "imports", false, "also check that the object of each imported file is there, and unchanged")
	cmd.Flags().BoolVar(&leaks, "leaks", false, "list the leaks, rather than only count them")
	cmd.Flags().StringVar(&resume, "resume", "", "keep progress in this `FILE`, which is removed at the end")
	cmd.Flags().DurationVar(&timeout, "visibility-timeout", fsck.DefaultTimeout, "how long the store may hide a fresh object")
	cmd.Flags().StringVar(&repair, "repair-from", "", "mend missing and damaged objects in --store from the backups at `s3://BUCKET/PREFIX`")
	cmd.Flags().BoolVar(&lost, "accept-loss", false, "with --repair-from, take a missing pack for lost, and replace it even by a part")
	places.add(cmd.Flags())
	rivalFlags(cmd, "resume", "repair-from")
	return cmd
}

// resumeFsck keeps landmarks in a file, one line of JSON each, until a check gets to the end.
func (in *invocation) resumeFsck(checker api.FsckClient, req *api.CheckRequest, leaks bool, name string) error {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		l := new(api.Landmark)
		if protojson.Unmarshal(lines.Bytes(), l) != nil || l.GetPack() == "" {
			return usagef("--resume: %s is not the progress of a check", name)
		}
		// A later landmark often stands for earlier ones, so those are the ones to drop.
		req.Passed = append(req.Passed[max(0, len(req.GetPassed())+1-fsck.MaxLandmarks):], l)
	}
	if err := lines.Err(); err != nil {
		return err
	}
	if err = in.fsck(checker, req, leaks, file, nil); err == nil || errors.Is(err, api.Code_CORRUPT) {
		return errors.Join(err, os.Remove(name))
	}
	return err
}

// repair checks, and replaces the objects to blame, until that changes nothing.
func (in *invocation) repair(checker api.FsckClient, req *api.CheckRequest, leaks bool, places *backupFlags, url string, acceptLoss bool) error {
	stores, err := places.open(in.ctx, url)
	if err != nil {
		return err
	}
	defer stores.close()
	if err := wantTree(in.ctx, stores.tree); err != nil {
		return err
	}
	place := server.LocationOf(places.tree.config)
	req.RepairsInto = &api.StoreLocation{Endpoints: place.Endpoints, Bucket: place.Bucket, Prefix: place.Prefix}
	copier := backup.NewCopier(stores.backups, stores.tree)
	copier.AcceptLoss = acceptLoss
	check := func(observe func(*api.CheckReport)) error { return in.fsck(checker, req, leaks, io.Discard, observe) }
	settle := time.Duration(req.GetTimeoutMs()) * time.Millisecond
	return copier.RepairAll(in.ctx, settle, check, func(key string, repaired bool, err error) error {
		switch {
		case errors.Is(err, api.Code_CORRUPT):
			in.warn("in the backups too, %s", api.AsError(err).GetDetail())
		case errors.Is(err, backup.ErrMayBeHidden):
			in.warn("%s was not written: %v; if it is lost for good, add --accept-loss", key, err)
		case err != nil:
			return err
		case repaired:
			in.print(object{"repaired": key}, "repaired %s", in.name(key))
		default:
			in.warn("the backups have no good copy of what is damaged in %s", key)
		}
		return in.flush()
	})
}

// fsck makes one check. Unless observe is nil, it is told of each report.
func (in *invocation) fsck(checker api.FsckClient, req *api.CheckRequest, leaks bool, progress io.Writer, observe func(*api.CheckReport)) error {
	stream, err := checker.Check(in.ctx, req)
	if err != nil {
		return api.AsError(err)
	}
	var totals *api.CheckTotals
	err = follow(in, stream, func(r *api.CheckReport) (err error) {
		totals = cmp.Or(r.GetTotals(), totals)
		if observe != nil {
			observe(r)
		}
		switch {
		case r.GetDamage() != nil || r.GetLeak() != nil && leaks:
			in.printFinding(r)
			return nil
		case r.GetLandmark() != nil:
			_, err = fmt.Fprintln(progress, protojson.MarshalOptions{}.Format(r.GetLandmark()))
		}
		in.showProgress("%s: %d nodes, %d commits, %s read", totals.GetStep(), totals.GetNodes(), totals.GetCommits(), humanize.IBytes(totals.GetReadBytes()))
		return err
	})
	if err != nil {
		return err
	}
	return in.printCheck(totals, req)
}

func (p *printer) printDamage(d *api.Damage) {
	p.printFinding(&api.CheckReport{Report: &api.CheckReport_Damage{Damage: d}})
}

func (p *printer) printFinding(r *api.CheckReport) {
	switch d, l := r.GetDamage(), r.GetLeak(); {
	case d == nil:
		p.print(object{"leak": l.GetKey(), "size": l.GetSize()}, "leak     %s, %s", p.name(l.GetKey()), humanize.IBytes(l.GetSize()))
	case d.GetPath() == "":
		p.print(fieldsOf(d.ProtoReflect()), "damage   in %s: %s", p.name(d.GetHolder()), d.GetDetail())
	default:
		p.print(fieldsOf(d.ProtoReflect()), "damage   %s in %s: %s", p.name(d.GetPath()), p.name(d.GetHolder()), d.GetDetail())
	}
}

func (p *printer) printCheck(t *api.CheckTotals, req *api.CheckRequest) error {
	unread := ""
	if !req.GetData() && t.GetChunks() > 0 {
		unread = ", but the chunks were only looked for: --data reads them"
	}
	skipped := ""
	if t.GetReferences() > 0 && !req.GetImports() {
		skipped = fmt.Sprintf("\nskipped  %d references: the objects of imported files were not checked; --imports does that", t.GetReferences())
	}
	p.print(fieldsOf(t.ProtoReflect()), `checked  version %d and all that is held: %d nodes, %d bodies, %d chunks, %d commits%s
leaked   %d objects, %s
damaged  %d%s`,
		t.GetVersion(), t.GetNodes(), t.GetBodies(), t.GetChunks(), t.GetCommits(), skipped,
		t.GetLeakedObjects(), humanize.IBytes(t.GetLeakedBytes()), t.GetDamaged(), unread)
	if t.GetDamaged() > 0 && t.GetDamaged() == t.GetSpared() {
		return hintedError{api.Errorf(api.Code_CORRUPT, "", "the log or the catalog is damaged, and has good spare copies"),
			"nothing is lost: --repair-from mends it, with or without a backup in that place, and in time the tree stops needing it"}
	}
	if t.GetDamaged() > 0 {
		return hintedError{api.Errorf(api.Code_CORRUPT, "", "the tree is damaged"), "put the objects back with --repair-from, or remove the damaged files, and use 'coppice discard' on the damaged directories"}
	}
	return nil
}
