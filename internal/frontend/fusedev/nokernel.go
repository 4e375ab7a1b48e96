//go:build linux

package fusedev

import (
	"maps"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// WithoutKernel returns a Device for handlers that are called directly, by something that stands in for a kernel with
// these capabilities and no pages. It drops every notification, and calls drain where Linux would empty its queue.
func WithoutKernel(capabilities uint64, drain func()) *Device {
	in := fuse.InitIn{Flags: uint32(capabilities), Flags2: uint32(capabilities >> 32)}
	d := &Device{markers: map[uint64]*marker{}, pause: pause{init: bytesOf(&in)}}
	d.raw = standIn{device: d, drain: drain}
	return d
}

// standIn takes the place of the device's descriptor. Notifications use only its Control.
type standIn struct {
	syscall.RawConn
	device *Device
	drain  func()
}

// Control answers the markers that are awaited.
func (s standIn) Control(func(fd uintptr)) error {
	s.device.mu.Lock()
	serials := slices.Collect(maps.Keys(s.device.markers))
	s.device.mu.Unlock()
	for _, serial := range serials {
		s.drain()
		s.device.sawMarker(serial, nil)
	}
	return nil
}
