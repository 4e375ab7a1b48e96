//go:build ignore

// This program makes one call of the SDK for routes.py.
package main

import (
	"context"
	"log"
	"os"
	"strconv"

	"github.com/coppicefs/coppice/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, call, from, to := context.Background(), os.Args[1], os.Args[2], os.Args[3]
	c := must(client.Dial(ctx, client.FromEnv()))
	defer c.Close()
	switch call {
	case "move":
		must(c.Move(ctx, from, to, client.MoveOptions{Replace: true}))
	case "copy":
		must(c.Copy(ctx, from, to, client.CopyOptions{Replace: true}))
	case "put":
		must(c.Put(ctx, to, must(os.ReadFile(from)), client.PutOptions{Replace: true}))
	case "undelete":
		must(c.RemoveAll(ctx, from, client.Guarded{Force: true}))
		must(c.RestorePath(ctx, from, client.RestoreOptions{To: to}))
	case "restore":
		must(c.Restore(ctx, c.At(must(strconv.ParseUint(from, 10, 64))), to, client.Guarded{Force: true}))
	}
}
