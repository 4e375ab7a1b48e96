// Command sdk shows the Go SDK at the lab's daily work: a worker publishes a
// result, an analyst names a version, and a delete is stopped from swallowing
// a file that it has not seen.
//
//	. /tmp/tree/env && go run ./examples/sdk
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/coppicefs/coppice/client"
)

func main() {
	if err := run(context.Background(), client.FromEnv(), os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config client.Config, out io.Writer) error {
	config.Timeout = 30 * time.Second
	c, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()

	// A transaction takes effect in one version, or not at all.
	seen, err := c.Begin().
		Mkdir("/example/run", client.MkdirOptions{Parents: true}).
		Put("/example/run/calls.vcf", []byte("chr1 1042 A G"), client.PutOptions{}).
		NameVersion("example", 0).
		Commit(ctx)
	if err != nil {
		return err
	}

	// A worker writes only if this is still the directory that it was given.
	_, err = c.Begin().
		IfSame("/example/run", seen).
		Put("/example/run/late.vcf", []byte("chr1 2210 C T"), client.PutOptions{}).
		Commit(ctx)
	if err != nil {
		return err
	}

	// A recursive delete says which version its caller looked at.
	if _, err = c.RemoveAll(ctx, "/example", client.Guarded{Seen: seen}); !errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("the delete was not stopped: %w", err)
	}
	fmt.Fprintln(out, "not deleted: something has arrived since")
	for info, err := range c.List(ctx, "/example/run", client.ListOptions{}) {
		if err != nil {
			return err
		}
		fmt.Fprintln(out, "found", info.Name)
		seen = info.Version
	}
	if _, err = c.RemoveAll(ctx, "/example", client.Guarded{Seen: seen}); err != nil {
		return err
	}

	// The named version is readable until it is released.
	data, _, err := c.AtName("example").ReadFile(ctx, "/example/run/calls.vcf")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "deleted, and still in the named version: %s\n", data)
	_, err = c.ReleaseVersion(ctx, "example")
	return err
}
