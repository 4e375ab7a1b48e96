package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/objstore"
)

func importCommand() *cobra.Command {
	return timedCommand(&cobra.Command{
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
	}, runImport, otherWord, treePath)
}

func runImport(in *invocation) error {
	source, err := objstore.ParseURL(in.args[0])
	if err != nil {
		return usagef("%v", err)
	}
	prefix, partial := strings.CutSuffix(source.Prefix, "*")
	if !partial && prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	address, err := in.idleServer()
	if err != nil {
		return err
	}
	conn, err := in.config.Connect(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := api.NewImporterClient(conn).Import(in.ctx, &api.ImportRequest{Bucket: source.Bucket, Prefix: prefix, Path: in.args[1]})
	if err != nil {
		return api.AsError(err)
	}
	return in.followImport(stream)
}

func (in *invocation) followImport(stream api.Importer_ImportClient) error {
	started := time.Now()
	var last *api.ImportProgress
	for {
		p, err := stream.Recv()
		in.showProgress("")
		switch {
		case errors.Is(err, io.EOF):
			in.print(object{
				"path": in.args[1], "files": last.GetFiles(), "bytes": last.GetBytes(), "skipped": last.GetSkipped(),
				"version": last.GetVersion(), "seconds": time.Since(started).Seconds(),
			}, "imported %d files, %s; skipped %d keys", last.GetFiles(), in.size(last.GetBytes()), last.GetSkipped())
			return nil
		case err != nil && last != nil:
			return fmt.Errorf("after %d files, which a second run will not repeat: %w", last.GetFiles(), api.AsError(err))
		case err != nil:
			return api.AsError(err)
		}
		for _, skip := range p.GetSkips() {
			in.print(object{"key": skip.GetKey(), "why": skip.GetWhy()}, "skipped %q: %s", skip.GetKey(), skip.GetWhy())
		}
		last = p
		in.showProgress("%d files, %s, %.0f files/s", p.GetFiles(), in.size(p.GetBytes()), float64(p.GetFiles())/time.Since(started).Seconds())
	}
}
