// Coppice is the one program of the project: server, command line and lab.
package main

import (
	"os"

	"github.com/coppicefs/coppice/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
