package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/frugal"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

func runMount(in *invocation, flags mountFlags) error {
	// Jobs may have files open for longer than the terminal lasts, or the program that reads the log.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	defer frugal.Start()()
	config := mount.Config{
		Client: in.client, NoLeases: flags.noLeases, AllowOther: flags.allowOther, Spool: flags.spool,
		Root: flags.root, ReadOnly: flags.readOnly, Source: flags.source, KernelNames: flags.kernelNames,
		TakeOver: flags.takeOver, Replaceable: true, ForOthers: true, SELinux: flags.selinux, Logger: newLogger(in.cmd),
	}
	if in.at() != "" {
		version, err := in.view.Version(in.ctx)
		if err != nil {
			return err
		}
		config.At = version
		// A directory's name keeps only a part of its version, so this pin does not ask for the whole.
		c := in.client.Internal().Conn
		pin, err := c.TakeLease(in.ctx, &api.TakeLease{Pin: true, Version: version}, conn.LeaseDuration)
		switch {
		case errors.Is(err, api.Code_NEEDS_UPGRADE): // Nothing is collected until the upgrade.
			defer c.PinLater(version)()
		case err != nil:
			return err
		default:
			stop := pin.KeepPin(version)
			defer func() {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), answerTimeout)
				defer cancel()
				_ = c.ReleasePin(ctx, version, stop) // Otherwise it expires.
			}()
		}
	}
	if flags.metrics != "" {
		listener, err := new(net.ListenConfig).Listen(in.ctx, "tcp", flags.metrics)
		if err == nil {
			err = listener.Close()
		}
		if err != nil && (!flags.takeOver || !errors.Is(err, syscall.EADDRINUSE)) {
			return fmt.Errorf("--metrics: %w", err)
		}
	}
	m, err := mount.Start(in.ctx, in.args[0], config)
	if err != nil {
		return err
	}
	if flags.metrics != "" {
		go serveMountMetrics(in.cmd.Context(), flags.metrics, m)
	}
	in.print(object{"mounted": in.args[0]}, "mounted on %s", in.args[0])
	_ = in.flush() // the mount works unheard
	select {
	case <-m.Done():
		return nil
	case <-in.cmd.Context().Done():
	}
	if err := m.Stop(); err != nil {
		return err
	}
	<-m.Done()
	return nil
}

// serveMountMetrics waits for its address, which the process that has been taken over may still have.
func serveMountMetrics(ctx context.Context, address string, m *mount.Mount) {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", m.Metrics())
	server := &http.Server{Addr: address, Handler: routes, ReadTimeout: answerTimeout, WriteTimeout: answerTimeout}
	for errors.Is(server.ListenAndServe(), syscall.EADDRINUSE) && retry.Sleep(ctx, time.Second) {
	}
}

// placeOf returns the value of mount.PlaceXattr at a local path, or "".
func placeOf(local string) string {
	value := make([]byte, api.MaxPath)
	n, _ := syscall.Getxattr(local, mount.PlaceXattr, value)
	return string(value[:max(n, 0)])
}
