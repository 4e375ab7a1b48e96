// Coppice-s3 serves a Coppice tree over the S3 protocol. It is a binary of its
// own, so that coppice does not link the protocol library.
package main

import (
	"os"

	"github.com/coppicefs/coppice/internal/frontend/s3api"
)

func main() { os.Exit(s3api.Main()) }
