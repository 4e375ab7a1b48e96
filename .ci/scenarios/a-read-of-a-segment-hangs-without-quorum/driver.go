// One client takes its arguments as steps: "mkdir P", "lag P", "stat P", "first P" (at the version of its first write), "! COMMAND".
// It exits 1 if a read had no answer.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/coppicefs/coppice/client"
)

func main() {
	config := client.FromEnv()
	config.InOrder = true
	c, err := client.Dial(context.Background(), config)
	if err != nil {
		panic(err)
	}
	var first uint64
	code := 0
	for _, step := range os.Args[1:] {
		verb, arg, _ := strings.Cut(step, " ")
		ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
		var info client.Info
		began := time.Now()
		switch verb {
		case "mkdir":
			if info.Version, err = c.Mkdir(ctx, arg, client.MkdirOptions{}); err != nil {
				panic(err)
			}
			if first == 0 {
				first = info.Version
			}
		case "lag":
			info, err = c.Lagging().Stat(ctx, arg)
		case "stat":
			info, err = c.Stat(ctx, arg)
		case "first":
			info, err = c.At(first).Stat(ctx, arg)
		case "!":
			command := exec.Command("bash", "-c", arg)
			command.Stdout, command.Stderr = os.Stdout, os.Stderr
			if err := command.Run(); err != nil {
				panic(err)
			}
			cancel()
			continue
		}
		fmt.Println(step, "->", info.Version, err, time.Since(began))
		if err != nil && time.Since(began) > 20*time.Second {
			code = 1
		}
		cancel()
	}
	os.Exit(code)
}
