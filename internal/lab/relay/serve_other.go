//go:build !linux

package relay

import (
	"context"
	"errors"
	"net/netip"
	"time"
)

// Serve needs Linux.
func Serve(context.Context, netip.AddrPort, netip.AddrPort, time.Duration, func()) error {
	return errors.New("a relay needs Linux")
}
