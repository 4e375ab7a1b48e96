package server

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("server.pageBytes", &pageBytes, 1, 300)
	shrink.Allow("server.watchQuiet", &watchQuiet, 1)
}
