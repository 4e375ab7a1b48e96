// Command ways does one job through the Go SDK, as a short program of a user's would. measure.py times it.
package main

import (
	"context"
	"fmt"
	"io/fs"
	"iter"
	"log"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/client"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: ways JOB PATH OTHER")
	}
	if err := run(context.Background(), os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, job, top, other string) error {
	c, err := client.Dial(ctx, client.FromEnv())
	if err != nil {
		return err
	}
	defer c.Close()
	switch job {
	case "upload":
		err = upload(ctx, c, other, top)
	case "download":
		var sub fs.FS
		if sub, err = fs.Sub(c.FS(ctx), top[1:]); err != nil {
			return err
		}
		err = os.CopyFS(other, sub)
	case "list":
		err = drain(c.Walk(ctx, top))
	case "find":
		err = drain(c.Find(ctx, top, client.FindOptions{Name: "*7"}))
	case "du":
		_, err = c.Usage(ctx, top)
	case "copy":
		_, err = c.Copy(ctx, top, other, client.CopyOptions{})
	case "move":
		_, err = c.Move(ctx, top, other, client.MoveOptions{})
	case "remove":
		_, err = c.RemoveAll(ctx, top, client.Guarded{Force: true})
	case "trash":
		err = drain(c.ListTrash(ctx, client.TrashOptions{Path: top}))
	case "undelete":
		_, err = c.RestorePath(ctx, top, client.RestoreOptions{})
	case "log":
		_, err = c.Log(ctx, top, 1000)
	case "diff":
		err = drain(c.Diff(ctx, c.AtName(other), c.View, top))
	default:
		err = fmt.Errorf("there is no job %q", job)
	}
	return err
}

func upload(ctx context.Context, c *client.Client, local, top string) error {
	var puts errgroup.Group
	puts.SetLimit(256)
	err := fs.WalkDir(os.DirFS(local), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		puts.Go(func() error {
			file, err := os.Open(filepath.Join(local, name))
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = c.PutFrom(ctx, path.Join(top, name), file, client.PutOptions{Parents: true})
			return err
		})
		return nil
	})
	if err != nil {
		return err
	}
	return puts.Wait()
}

func drain[T any](items iter.Seq2[T, error]) error {
	for _, err := range items {
		if err != nil {
			return err
		}
	}
	return nil
}
