package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// jobCommand is for work that one server does while the command follows it:
// a collection, a check or an import. run gets a connection to that server.
func jobCommand(cmd *cobra.Command, run func(*invocation, *grpc.ClientConn) error, kinds ...argument) *cobra.Command {
	return timedCommand(cmd, func(in *invocation) error { return in.atIdleServer(run) }, kinds...)
}

// repeatableJobCommand is jobCommand, for work that can simply start again if its server stops, or the connection breaks.
func repeatableJobCommand(cmd *cobra.Command, run func(*invocation, *grpc.ClientConn) error) *cobra.Command {
	const maxStarts = 10 // A rolling restart may catch it on each server.
	// For so long after that, the servers may be choosing a leader, or ending the earlier start.
	const settling = 15 * time.Second
	return timedCommand(cmd, func(in *invocation) error {
		knownServers, stop := in.followServers()
		defer stop()
		var cutShort error
		var cutAt time.Time
		for range maxStarts {
			began, left := false, false
			in.broken = false
			in.config.Servers = knownServers()
			err := in.atIdleServer(func(in *invocation, conn *grpc.ClientConn) error {
				err := run(in, conn)
				began, left = true, api.CodeOf(err).Transient() && (in.broken || in.hasLeft(conn))
				return err
			})
			if !began {
				return cmp.Or(cutShort, err)
			}
			if !left {
				if !api.CodeOf(err).Transient() || time.Since(cutAt) > settling || !retry.Sleep(in.ctx, statusWait) {
					return err
				}
				continue
			}
			cutShort, cutAt = err, time.Now()
			in.warn("the server has stopped or was out of reach, so this starts again")
		}
		return cutShort
	})
}

// followServers keeps an idle client until stop is called, since the members may be replaced while a job runs.
func (in *invocation) followServers() (known func() []string, stop func()) {
	ctx, cancel := context.WithCancel(in.ctx)
	config := in.config
	var idle atomic.Pointer[client.Client]
	go func() {
		if c, err := client.Dial(ctx, config); err == nil { // Otherwise the job's own call says what is wrong.
			idle.Store(c)
			<-ctx.Done()
			_ = c.Close()
		}
	}()
	return func() []string {
		if c := idle.Load(); c != nil {
			return c.Internal().Conn.ServersToDial()
		}
		return config.Servers
	}, cancel
}

// hasLeft reports whether a server has stopped, or is stopping or starting.
func (in *invocation) hasLeft(conn *grpc.ClientConn) bool {
	ctx, cancel := context.WithTimeout(in.ctx, statusLongWait)
	defer cancel()
	answer, _ := api.NewAdminClient(conn).Status(ctx, new(api.StatusRequest))
	return in.ctx.Err() == nil && (!answer.GetReady() || answer.GetDraining())
}

func (in *invocation) atIdleServer(run func(*invocation, *grpc.ClientConn) error) error {
	address, err := in.awaitIdleServer()
	if err != nil {
		return err
	}
	conn, err := in.config.Connect(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	return run(in, conn)
}

// awaitIdleServer outwaits a restart, for as long as any other command would.
func (in *invocation) awaitIdleServer() (string, error) {
	ctx, cancel := in.forOneAnswer()
	defer cancel()
	defer in.sayIfSlow()()
	for {
		address, err := in.idleServer(ctx)
		if !api.CodeOf(err).Transient() || !retry.Sleep(ctx, statusPoll) {
			return address, err
		}
	}
}

// fitForJob ranks a server, from 0 for one that is of no use.
func fitForJob(s *api.ServerStatus) int {
	switch {
	case !s.GetReady():
		return 0
	case s.GetCommitter() == "": // It is cut off from the members, or is one no longer.
		return 1
	case s.GetDraining() || s.GetStuck() != "" || s.GetStore().GetTrouble() != "" || s.GetStore().GetFailingMs() >= 1000:
		return 2
	case s.GetCommitting():
		return 3
	}
	return 4
}

// idleServer picks a server that is well and, if it can, one that is not the committer.
func (in *invocation) idleServer(ctx context.Context) (address string, err error) {
	config := in.config
	config.Timeout = statusWait
	err = api.Errorf(api.Code_UNAVAILABLE, "", "no server is ready")
	best := 0
	for _, r := range admin.Servers(config).Survey(ctx) {
		switch fit := fitForJob(r.Status); {
		case fit > best:
			address, best, err = r.Address, fit, nil
		case address == "" && r.Err != nil && !api.CodeOf(r.Err).Transient():
			err = r.Err
		}
	}
	return address, err
}

// follow hands each of a job's reports to show, with the line of progress erased, until the job ends.
func follow[T any](in *invocation, stream grpc.ServerStreamingClient[T], show func(*T) error) error {
	for {
		report, err := stream.Recv()
		in.showProgress("")
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			failure := status.Convert(err) // A server's own errors have details.
			in.broken = failure.Code() == codes.Unavailable && len(failure.Details()) == 0
			return api.AsError(err)
		}
		if err := errors.Join(show(report), in.flush()); err != nil {
			return err
		}
	}
}

// midway is the error of a command that makes many writes, once it has begun. That cannot be "it did not happen".
func midway(err error) error {
	if api.CodeOf(err).Transient() {
		return api.Errorf(api.Code_UNKNOWN, "", "cut short, perhaps with part of it done: %s", api.AsError(err).GetDetail())
	}
	return err
}
