// Coppice is the one program of the project: server, command line and lab.
package main

import (
	"os"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/cli"
	"github.com/coppicefs/coppice/internal/lab/bench"
	"github.com/coppicefs/coppice/internal/lab/demo"
	"github.com/coppicefs/coppice/internal/lab/dev"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/relay"
	"github.com/coppicefs/coppice/internal/lab/torture"
)

func main() {
	time.Local = api.LocalZone() // Times are printed in the zone in which they are read.
	os.Exit(cli.Main(demo.Command(), dev.Command(), bench.Command(), torture.Command(), fakestore.Command(), relay.Command()))
}
