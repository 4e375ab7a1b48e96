package fakestore

import (
	"cmp"
	"encoding/json"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/textfile"
)

// Ready is the one line of JSON that `coppice fakestore` prints, once it answers requests.
type Ready struct {
	Address  string `json:"address"`  // host:port
	Endpoint string `json:"endpoint"` // the same, as a URL
	Bucket   string `json:"bucket"`
}

type commandFlags struct {
	Config
	listen, faults  string
	credentials     []string
	credentialsFile string
}

// Command returns `coppice fakestore`.
func Command() *cobra.Command {
	var f commandFlags
	cmd := &cobra.Command{
		Use:   "fakestore --dir DIR",
		Short: "Run an S3 store that misbehaves on purpose",
		Long: `Run an S3 store that is slow, eventually consistent and now and then failing.

It prints its address as one line of JSON when ready. Besides the bucket that it
keeps in DIR, it serves the read-only bucket "archive", computed from a seed.
Anyone who can reach it can read and change its faults under /_control/.`,
		Example: `  coppice fakestore --dir /tmp/store --listen 127.0.0.1:9000 --credentials lab:secret
  curl 127.0.0.1:9000/_control/stats`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "where the objects are kept")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:0", "address to serve on; port 0 takes any free one")
	flags.StringVar(&f.faults, "faults", "hostile", "hostile or calm")
	flags.Uint64Var(&f.Seed, "seed", 1, "seed of the faults")
	flags.StringVar(&f.Bucket, "bucket", "coppice", "name of the writable bucket")
	flags.StringSliceVar(&f.credentials, "credentials", nil,
		"ACCESS:SECRET pairs to accept (default $COPPICE_FAKESTORE_CREDENTIALS, or else $COPPICE_STORE_ACCESS_KEY:$COPPICE_STORE_SECRET_KEY)")
	flags.StringVar(&f.credentialsFile, "credentials-file", "", "a `FILE` of more pairs, one a line")
	flags.StringVar(&f.ClassPrefix, "class-prefix", "", "count requests by the key segment that follows this prefix")
	flags.Uint64Var(&f.Archive.Seed, "archive-seed", DefaultArchive().Seed, "seed of the archive")
	flags.Int64Var(&f.Archive.Objects, "archive-objects", DefaultArchive().Objects, "objects in the archive, 2.5 MB each on average")
	flags.BoolVar(&f.Archive.Flat, "archive-flat", false, "put the whole archive in one directory")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func (f *commandFlags) run(cmd *cobra.Command) (err error) {
	if f.Faults, err = Named(f.faults); err != nil {
		return api.Errorf(api.Code_INVALID, "", "%v", err)
	}
	if f.credentialsFile != "" {
		pairs, err := textfile.Read(f.credentialsFile)
		if err != nil {
			return err
		}
		f.credentials = append(f.credentials, strings.Fields(string(pairs))...)
	}
	if f.Credentials, err = parseCredentials(f.credentials); err != nil {
		return err
	}
	// Listen first: a second store started by mistake must fail before it cleans up the directory.
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	server, err := Open(f.Config)
	if err != nil {
		return err
	}
	defer server.Close()

	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	address := listener.Addr().String()
	if err := json.NewEncoder(cmd.OutOrStdout()).Encode(Ready{address, "http://" + address, f.Bucket}); err != nil {
		return err
	}
	return server.Serve(ctx, listener)
}

func parseCredentials(pairs []string) (map[string]string, error) {
	if len(pairs) == 0 {
		single := os.Getenv("COPPICE_STORE_ACCESS_KEY") + ":" + os.Getenv("COPPICE_STORE_SECRET_KEY")
		pairs = strings.Split(cmp.Or(os.Getenv("COPPICE_FAKESTORE_CREDENTIALS"), single), ",")
	}
	secrets := make(map[string]string)
	for _, pair := range pairs {
		accessKey, secret, _ := strings.Cut(pair, ":")
		if accessKey == "" || secret == "" {
			return nil, api.Errorf(api.Code_INVALID, "", "give --credentials ACCESS:SECRET, once for each access key")
		}
		secrets[accessKey] = secret
	}
	return secrets, nil
}
