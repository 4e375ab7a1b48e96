//go:build linux

package mount

import (
	"flag"

	"github.com/hanwen/go-fuse/v2/fuse"
)

var withoutDirectMaps = flag.Bool("without-direct-maps", false, "have every mount work as it does before Linux 6.6")

// mapsDirectly reports whether a descriptor that bypasses the page cache can be mapped shared.
func (r *rig) mapsDirectly() bool { return r.mounts[0].fs.kernel().Has(fuse.CAP_DIRECT_IO_ALLOW_MMAP) }
