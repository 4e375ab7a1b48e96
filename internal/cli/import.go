package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func importCommand() *cobra.Command {
	var req api.ImportRequest
	var settle time.Duration
	cmd := jobCommand(&cobra.Command{
		Use:   "import s3://BUCKET/PREFIX PATH",
		Short: "Adopt existing objects as files, without copying them",
		Long: `Make a file under PATH, a new or empty directory, for each object under PREFIX.
The files refer to the objects, which Coppice never writes or deletes. A server
does the work, with its own credentials for the store. If the bucket keeps versions,
each file refers to its object's version, and so outlasts an overwrite or a delete.

It first waits for --settle, so that the listing shows every object that was stored
before the command began. A PREFIX that ends in * takes the names that start so,
which lets several servers share a large bucket.

Keys that cannot be paths are listed and left out. The rest are imported, and the
exit code is then 1. If it is interrupted, run it again: it lists each object that
the finished part lacks, in the same way, and goes on where it stopped.`,
		Example: "  coppice import s3://archive/2026 /archive/2026\n  coppice import 's3://archive/project000*' /archive/early",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			req.Bucket, req.Prefix, err = parseSource(args[0])
			return err
		},
	}, func(in *invocation, conn *grpc.ClientConn) error {
		req.Path = in.args[1]
		in.showProgress("waiting %v for the store's listing to settle", settle)
		settled := retry.Sleep(in.ctx, settle)
		in.showProgress("")
		if !settled {
			return in.ctx.Err()
		}
		return in.runImport(api.NewImporterClient(conn), &req)
	}, otherWord, treePath)
	cmd.Flags().DurationVar(&settle, "settle", backup.DefaultSettle, "how long the store may leave a new object out of its listings")
	cmd.Flags().BoolVar(&req.RequesterPays, "requester-pays", false, "accept the charges, for every later read too, of a bucket that bills its readers")
	return cmd
}

// parseSource takes a prefix to be a directory, unless it ends in *.
func parseSource(url string) (bucket, prefix string, err error) {
	source, err := objstore.ParseURL(url)
	prefix, partial := strings.CutSuffix(source.Prefix, "*")
	if !partial && prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	return source.Bucket, prefix, err
}

func (in *invocation) runImport(importer api.ImporterClient, req *api.ImportRequest) error {
	started := time.Now()
	stream, err := importer.Import(in.ctx, req)
	if err != nil {
		return api.AsError(err)
	}
	var last *api.ImportProgress
	err = follow(in, stream, func(p *api.ImportProgress) error {
		for _, skip := range p.GetSkips() {
			in.print(object{"key": skip.GetKey(), "why": skip.GetWhy()}, "skipped %q: %s", skip.GetKey(), skip.GetWhy())
		}
		last = p
		in.showProgress("%d files, %s, %.0f files/s", p.GetFiles(), humanize.IBytes(p.GetBytes()), float64(p.GetFiles())/time.Since(started).Seconds())
		return nil
	})
	switch {
	case err != nil && last.GetFiles() > 0:
		return fmt.Errorf("after %d files, which a second run will not repeat: %w", last.GetFiles(), afterWrites(err))
	case err != nil:
		return midway(err)
	case last.GetFiles()+last.GetSkipped() == 0:
		in.warn("no object to import has a key that starts with %q", req.GetPrefix())
	}
	if last.GetArchived() > 0 {
		in.warn("%d of the objects are archived: their files cannot be read until they are restored in the store", last.GetArchived())
	}
	if last.GetUnlisted() != "" {
		in.warn("%s: if the bucket has such keys, they are left out", last.GetUnlisted())
	}
	in.print(object{
		"path": req.GetPath(), "files": last.GetFiles(), "bytes": last.GetBytes(), "skipped": last.GetSkipped(),
		"archived": last.GetArchived(), "version": last.GetVersion(), "seconds": time.Since(started).Seconds(),
	}, "imported %d files, %s; skipped %d keys", last.GetFiles(), humanize.IBytes(last.GetBytes()), last.GetSkipped())
	if last.GetSkipped() > 0 {
		return fmt.Errorf("the import has ended, but %s lacks the %d objects that it listed as skipped", req.GetPath(), last.GetSkipped())
	}
	return nil
}
