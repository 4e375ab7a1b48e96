package bridge

import (
	"maps"
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// madeDirectories are those that the steps of a transaction have made or found, and have not taken away since.
// To make one again would only use up the transaction's operations and bytes. The nil one remembers nothing.
type madeDirectories map[string]bool

func (m madeDirectories) note(dir string) {
	for ; m != nil && len(dir) > 1 && !m[dir]; dir = path.Dir(dir) {
		m[dir] = true
	}
}

func (m madeDirectories) forget(top string) {
	if m[top] || top == "/" {
		maps.DeleteFunc(m, func(dir string, _ bool) bool { return api.Within(dir, top) })
	}
}

// needsParent reports whether a step has to make the directories that lead to a path, and takes it that it does.
// A bad path is left to its own operation.
func (m madeDirectories) needsParent(to string) bool {
	parent := path.Dir(to)
	if parent == "/" || m[parent] || api.CheckPath(to) != nil {
		return false
	}
	m.note(parent)
	return true
}

// after takes account of a call's step.
func (m madeDirectories) after(c *call) {
	switch c.Op {
	case "mkdir":
		m.note(c.path())
	case "copy":
		m.forget(string(c.To))
	case "move", "rmdir", "remove_tree":
		m.forget(c.path())
	}
}

// withParent has a transaction make the directories that lead to a path.
func (c *call) withParent(tx *client.Tx, to name) *client.Tx {
	if c.made.needsParent(string(to)) {
		tx.Mkdir(path.Dir(string(to)), client.MkdirOptions{Parents: true, Metadata: mirror.Own(api.Kind_DIRECTORY)})
	}
	return tx
}
