package s3api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/usercache"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// otherMemory is what the process may need beside the bodies.
const otherMemory = 256 << 20

// gcPercent is high because small requests leave little that is live, and much garbage.
const gcPercent = 400

// Main runs the command line of coppice-s3 until SIGINT or SIGTERM, and returns the exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	var o options
	err := o.command().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if !o.parsed {
		err = api.Errorf(api.Code_INVALID, "", "%v; see 'coppice-s3 --help'", err)
	}
	if o.json {
		_ = json.NewEncoder(os.Stderr).Encode(map[string]string{"error": err.Error(), "code": strings.ToLower(api.CodeOf(err).String())})
	} else {
		fmt.Fprintln(os.Stderr, "coppice-s3:", err)
	}
	return api.ExitCode(err)
}

type options struct {
	Config
	memoryMiB int64
	timeout   time.Duration
	json      bool
	parsed    bool
}

func (o *options) command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "coppice-s3 --listen ADDRESS",
		Short: "Serve a Coppice tree over the S3 protocol",
		Long: `Serve a Coppice tree over the S3 protocol. Top-level directories are buckets,
and the bucket BUCKET--at--VERSION shows one as it was in a version.

It reads COPPICE_SERVER (addresses, comma-separated) and COPPICE_TOKEN or COPPICE_TOKEN_FILE.
A caller's access key and secret are those of its own token, whose rights it has.
With an admin's token the endpoint serves every caller; with any other, only
that token. Run as many as you like behind one name. To guard deletes against moves, each keeps
its listings under $XDG_CACHE_HOME or ~/.cache, for the next one at its address.`,
		Example: `  . /tmp/tree/env
  coppice-s3 --listen 127.0.0.1:9000 &
  aws --endpoint-url http://127.0.0.1:9000 s3 cp reads.bam s3://runs/42/reads.bam`,
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE:          o.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Listen, "listen", "127.0.0.1:9000", "host:port to serve on (port 0: any free one)")
	flags.StringVar(&o.Region, "region", DefaultRegion, "the region that clients sign for")
	flags.Int64Var(&o.memoryMiB, "memory", 1024, "MiB for the bodies under way: half for downloads, and half for uploads")
	flags.IntVar(&o.TokenRequests, "token-requests", DefaultTokenRequests, "the most requests that one token may have under way")
	flags.StringVar(&o.CertFile, "tls-cert", "", "serve HTTPS with this certificate")
	flags.StringVar(&o.KeyFile, "tls-key", "", "the certificate's key")
	flags.DurationVar(&o.timeout, "timeout", 30*time.Second, "how long to wait for each answer of the servers")
	flags.BoolVar(&o.json, "json", false, "print one JSON object a line")
	return cmd
}

func (o *options) run(cmd *cobra.Command, _ []string) error {
	if o.memoryMiB <= 0 {
		return errors.New("--memory must be positive")
	}
	if o.TokenRequests <= 0 {
		return errors.New("--token-requests must be positive")
	}
	if flags := cmd.Flags(); (flags.Changed("tls-cert") || flags.Changed("tls-key")) && (o.CertFile == "" || o.KeyFile == "") {
		return errors.New("--tls-cert and --tls-key go together, and neither can be empty")
	}
	if _, _, err := net.SplitHostPort(o.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	o.parsed = true
	config := client.FromEnv()
	config.Timeout = o.timeout
	memory := o.memoryMiB << 20
	config.Budget = client.NewBudget(memory / 2)
	c, err := client.Dial(cmd.Context(), config)
	if err != nil {
		return err
	}
	defer c.Close()
	if o.Keys, err = keyring(cmd.Context(), config, c); err != nil {
		return err
	}
	o.Ready = o.announce
	o.ListingsDir, o.TreeID = usercache.Dir("s3"), c.Internal().Conn.TreeIdentity()
	if o.ListingsDir == "" {
		slog.Warn("neither XDG_CACHE_HOME nor TMPDIR can be written to, so the next endpoint will not know of this one's listings")
	}
	debug.SetMemoryLimit(memory*3/2 + otherMemory) // or garbage would double what the bodies hold
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	return Serve(cmd.Context(), o.Config)
}

func keyring(ctx context.Context, config client.Config, c *client.Client) (Keyring, error) {
	if config.Token == "" && config.TokenFile != "" { // Only an admin can ask the servers for a secret, even its own.
		file, err := conn.OpenTokenFile(config.TokenFile)
		if err != nil {
			return nil, err
		}
		config.Token = file.Token()
	}
	if _, err := c.Whoami(ctx); !errors.Is(err, client.ErrInvalid) {
		return NewTokens(config, c), err
	}
	key := OneKey{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), Tree: c}
	if key.AccessKey == "" || key.SecretKey == "" {
		return nil, errors.New("the servers have no tokens: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the key that callers will use")
	}
	return key, nil
}

func (o *options) announce(address string) {
	endpoint := "http://" + address
	if o.CertFile != "" {
		endpoint = "https://" + address
	}
	if o.json {
		_ = json.NewEncoder(os.Stdout).Encode(map[string]string{"address": address, "endpoint": endpoint})
		return
	}
	fmt.Println("serving S3 at", endpoint)
}
