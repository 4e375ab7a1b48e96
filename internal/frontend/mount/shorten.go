//go:build linux

package mount

// Linux takes an appender's position from its own size of the file, for which it does not ask first. No notification
// lowers that size. The answer to a lookup does, so the mount has a helper process look the node up, by a name that
// exists only for that moment. A thread would not do: if the mount were killed, it would wait for itself for good.
// No path leads to a mount that has been detached, so there the helper asks about the locker's own descriptors.

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/coppicefs/coppice/internal/frontend/kernelnames"
)

// shorten tells the kernel the size of a node that is open for appends, if that has fallen.
func (f *fileNames) shorten(ctx context.Context, n *node, thread uint32) error {
	t, name := f.table, ".coppice-size-"+rand.Text()
	due := false
	t.locked(func() {
		due = n.shrunk && n.has(func(h *handle) bool { return h.file != nil && h.flags&syscall.O_APPEND != 0 })
		if due {
			t.aliases[name] = n
		}
	})
	if !due {
		return nil
	}
	err := kernelnames.LookUp(ctx, filepath.Join(f.dir, name))
	told := false
	t.locked(func() {
		told = t.aliases[name] == nil
		delete(t.aliases, name)
	})
	if told {
		return nil
	}
	for _, link := range descriptorsOn(n, thread) {
		err = kernelnames.Refresh(ctx, link)
		told = err == nil
		if !told {
			break
		}
	}
	if told {
		t.locked(func() { n.shrunk = false })
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("the kernel could not be told that the file is shorter (%v): %w", err, syscall.ESTALE)
}

// takeAlias returns the node to which shorten has given a name, or nil. It counts that as given to the kernel.
func (t *table) takeAlias(name string) *node {
	n := t.aliases[name]
	delete(t.aliases, name)
	if n == nil || t.nodes[n.number] != n {
		return nil
	}
	n.shrunk = false
	t.countLookup(n)
	return n
}
