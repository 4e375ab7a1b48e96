package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"time"

	"github.com/coppicefs/coppice/client"
)

var (
	ctx = context.Background()
	c   *client.Client // dialled as in the package's example
)

func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, client.FromEnv())
	if err != nil {
		log.Print(err)
		return
	}
	defer c.Close()

	version, err := c.Put(ctx, "/runs/42/status", []byte("done\n"), client.PutOptions{Parents: true})
	switch {
	case err == nil:
		fmt.Println("saved in version", version)
	case errors.Is(err, client.ErrExists):
		fmt.Println("another worker was first")
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("it may have been saved, or may yet be")
	default:
		fmt.Println("it was not saved:", err)
	}
}

// A worker publishes its results all at once, and only into the run that it was given.
func ExampleTx() {
	run, err := c.Stat(ctx, "/runs/42")
	if err != nil {
		log.Fatal(err)
	}
	// ... hours of work in /scratch/task-7 ...
	_, err = c.Begin().
		IfSame("/runs/42", run.Version).
		Move("/scratch/task-7", "/runs/42/task-7", client.MoveOptions{}).
		Put("/runs/42/task-7.done", nil, client.PutOptions{}).
		Commit(ctx)
	if errors.Is(err, client.ErrConflict) {
		fmt.Println("/runs/42 is another directory now")
	}
}

// Read, change and write back, without losing anyone else's change.
func ExampleClient_Put_ifUnchanged() {
	for {
		samples, info, err := c.ReadFile(ctx, "/runs/42/samples.txt")
		if err != nil {
			log.Fatal(err)
		}
		_, err = c.Put(ctx, "/runs/42/samples.txt", append(samples, "S17\n"...), client.PutOptions{IfUnchanged: &info.Version})
		if !errors.Is(err, client.ErrConflict) {
			fmt.Println(err)
			return
		}
	}
}

func ExampleClient_RemoveAll() {
	_, err := c.RemoveAll(ctx, "/runs/41", client.Guarded{LookFirst: true})
	if arrival, ok := errors.AsType[*client.ArrivalError](err); ok {
		fmt.Println("not removed:", arrival.What())
	}
}

// A pin lets many reads see one version, for as long as they take.
func ExampleClient_Pin() {
	pin, err := c.Pin(ctx, 0)
	if err != nil {
		log.Fatal(err)
	}
	matches, err := fs.Glob(pin.FS(ctx), "runs/*/reads.bam")
	fmt.Println(matches, errors.Join(err, pin.Release(ctx)))
}

func ExampleView_Walk() {
	for info, err := range c.AtName("submitted").Walk(ctx, "/runs/42") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(info.Name, info.Size)
	}
}

func ExampleView_Open() {
	f, err := c.Open(ctx, "/runs/42/reads.bam")
	if err != nil {
		log.Fatal(err)
	}
	defer f.Close()
	if _, err := f.WriteTo(os.Stdout); err != nil {
		log.Print(err)
	}
}

// To miss nothing, watch from the version of a listing.
func ExampleClient_Watch() {
	var version uint64
	for page, err := range c.Pages(ctx, "/inbox", client.ListOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		version = page.Version
		fmt.Println(len(page.Entries), "are there already")
	}
	for event, err := range c.Watch(ctx, "/inbox", version) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(event.Type, event.Path)
	}
}
