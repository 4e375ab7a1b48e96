package console

import (
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

// rights are the grants of a session's token. They only keep a page from offering what would be denied: the servers decide.
type rights []*admin.Grant

// allRights are those of servers that ask for no token, and are assumed until a token's are known.
var allRights = rights{{Path: "/", Admin: true}}

func (r rights) allow(p string, has func(*admin.Grant) bool) bool {
	return slices.ContainsFunc(r, func(g *admin.Grant) bool { return api.Within(p, g.GetPath()) && (g.GetAdmin() || has(g)) })
}

func (r rights) Read(p string) bool   { return r.allow(p, (*admin.Grant).GetRead) }
func (r rights) Write(p string) bool  { return r.allow(p, (*admin.Grant).GetWrite) }
func (r rights) Delete(p string) bool { return r.allow(p, (*admin.Grant).GetDelete) }

// WriteSomewhere reports whether there is any directory to name.
func (r rights) WriteSomewhere() bool {
	return slices.ContainsFunc(r, func(g *admin.Grant) bool { return r.Write(g.GetPath()) })
}

// Discard is for an item of the trash that was at a path. Like Remove, it takes a right on the directory above.
func (r rights) Discard(p string) bool { return r.allow(path.Dir(p), (*admin.Grant).GetAdmin) }

// Remove is also for replacing. Above "/" is its admin.
func (r rights) Remove(p string) bool {
	if p == "/" {
		return r.Discard(p)
	}
	return r.Delete(path.Dir(p))
}

// Homes returns the highest paths that may be read, with those that may also be written first.
func (r rights) Homes() []string {
	var written, others []string
	for _, g := range r {
		p := g.GetPath()
		switch {
		case !r.Read(p), p != "/" && r.Read(path.Dir(p)), slices.Contains(written, p), slices.Contains(others, p):
		case r.Write(p):
			written = append(written, p)
		default:
			others = append(others, p)
		}
	}
	return append(written, others...)
}

// home is where a page that names no path is.
func (r rights) home() string {
	if homes := r.Homes(); len(homes) > 0 {
		return homes[0]
	}
	return "/"
}
