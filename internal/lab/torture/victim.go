package torture

import (
	"cmp"
	"context"
	"encoding/json"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/internal/cli"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/server"
)

// harm is what is wrong inside one server. It reads that from a file, so that it outlasts a restart.
type harm struct {
	Clock time.Duration `json:"clock"` // added to the true time
	// If DiskFull, the kernel fails every write to a file beyond its first Room bytes, tearing those that straddle them.
	DiskFull bool   `json:"disk_full"`
	Room     uint64 `json:"room"`
}

func (h harm) save(path string) error {
	data, err := json.Marshal(h)
	if err == nil {
		err = os.WriteFile(path+".new", data, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// victimCommand is serve, with ways in that `coppice serve` does not have.
func victimCommand() *cobra.Command {
	var v victim
	cmd := cli.ServeCommand(v.adjust)
	cmd.Hidden = true
	cmd.Flags().StringVar(&v.path, "harm", "", "the `FILE` that says what is wrong with this server")
	cmd.Flags().Uint8Var(&v.number, "number", 0, "by which the proxies know this server")
	cmd.Flags().IntVar(&v.fanout, "fanout", 0, "of the directories that it writes, unless 0")
	return cmd
}

type victim struct {
	path   string
	number byte
	fanout int
	limit  syscall.Rlimit // of a file's size, as it was at the start
	clock  atomic.Int64
}

func (v *victim) adjust(cfg *server.NodeConfig) {
	namespace.Format.Fanout = cmp.Or(v.fanout, namespace.Format.Fanout)
	cfg.Dial, cfg.Commit.Now = server.Dialer(grpc.WithContextDialer(v.dial)), v.now
	cobra.CheckErr(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &v.limit))
	v.suffer()
	go func() {
		for range time.Tick(25 * time.Millisecond) {
			v.suffer()
		}
	}()
}

func (v *victim) suffer() {
	var h harm
	if data, err := os.ReadFile(v.path); err == nil {
		cobra.CheckErr(json.Unmarshal(data, &h))
	}
	limit := v.limit
	if h.DiskFull {
		limit.Cur = h.Room
	}
	cobra.CheckErr(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	v.clock.Store(int64(h.Clock))
}

// now is without a monotonic reading, which a real jump would not move.
func (v *victim) now() time.Time { return time.Now().Round(0).Add(time.Duration(v.clock.Load())) }

func (v *victim) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		_, _ = conn.Write([]byte{v.number}) // the next write fails too
	}
	return conn, err
}
