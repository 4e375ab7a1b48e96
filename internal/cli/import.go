package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func importCommand() *cobra.Command {
	var req api.ImportRequest
	return jobCommand(&cobra.Command{
		Use:   "import s3://BUCKET/PREFIX PATH",
		Short: "Adopt existing objects as files, without copying them",
		Long: `Make a file under PATH, a new or empty directory, for each object under PREFIX.
The files refer to the objects, which Coppice never writes or deletes. A server
does the work, with its own credentials for the store.

If it is interrupted, run it again: it goes on where it stopped. Keys that cannot
be paths are listed and left out. A PREFIX that ends in * takes the names that
start so, which lets several servers share a large bucket.`,
		Example: "  coppice import s3://archive/2026 /archive/2026\n  coppice import 's3://archive/project000*' /archive/early",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			req.Bucket, req.Prefix, err = parseSource(args[0])
			return err
		},
	}, func(in *invocation, conn *grpc.ClientConn) error {
		req.Path = in.args[1]
		return in.runImport(api.NewImporterClient(conn), &req)
	}, otherWord, treePath)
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
	case err != nil && last != nil:
		return fmt.Errorf("after %d files, which a second run will not repeat: %w", last.GetFiles(), midway(err))
	case err != nil:
		return midway(err)
	case last.GetFiles()+last.GetSkipped() == 0:
		in.warn("no object to import has a key that starts with %q", req.GetPrefix())
	}
	in.print(object{
		"path": req.GetPath(), "files": last.GetFiles(), "bytes": last.GetBytes(), "skipped": last.GetSkipped(),
		"version": last.GetVersion(), "seconds": time.Since(started).Seconds(),
	}, "imported %d files, %s; skipped %d keys", last.GetFiles(), humanize.IBytes(last.GetBytes()), last.GetSkipped())
	return nil
}
