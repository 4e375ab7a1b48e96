package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/client"
)

// refusedDelete plays out the race that Coppice is built to survive: Ana decides
// to delete a directory, and before she does, Ben moves a result into it.
func refusedDelete(ctx context.Context, config client.Config, say func(string, ...any)) error {
	const (
		old     = "/study/old-run"
		result  = "/study/variants.vcf"
		arrived = old + "/variants.vcf"
		content = "three months of work"
	)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	ana, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer ana.Close()
	ben := ana.Fork()
	setUp := ben.Begin().Put(old+"/scratch.log", nil, client.PutOptions{Parents: true})
	if _, err := setUp.Put(result, []byte(content), client.PutOptions{}).Commit(ctx); err != nil {
		return err
	}

	seen, err := ana.Stat(ctx, old)
	if err != nil {
		return err
	}
	say("Ana looks at %s in version %d: only a scratch file, so it can go", old, seen.Version)
	moved, err := ben.Move(ctx, result, arrived, client.MoveOptions{})
	if err != nil {
		return err
	}
	say("Ben moves %s into it, in version %d", result, moved)

	_, refusal := ana.RemoveAll(ctx, old, client.Guarded{Seen: seen.Version})
	if !errors.Is(refusal, client.ErrConflict) {
		return fmt.Errorf("wrong answer: a delete that would swallow a file was not refused: %v", refusal)
	}
	if data, _, err := ben.ReadFile(ctx, arrived); err != nil || string(data) != content {
		return fmt.Errorf("wrong answer: %s holds %q after the refused delete: %v", arrived, data, err)
	}
	say("Ana's delete is refused, and Ben's file is safe: %v", refusal)
	return nil
}
