package access

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// right is a set of the rights that a grant can give.
type right = plan.Rights

const (
	read   = plan.Read
	write  = plan.Write
	remove = plan.Delete
	admin  = plan.Admin
)

// nameOf returns the name of the first of some rights.
func nameOf(r right) string {
	return map[right]string{read: "read", write: "write", remove: "delete", admin: "admin"}[r&-r]
}

func rightsOf(g *api.Grant) (r right) {
	if g.GetAdmin() {
		return read | write | remove | admin
	}
	if g.GetRead() {
		r |= read
	}
	if g.GetWrite() {
		r |= write
	}
	if g.GetDelete() {
		r |= remove
	}
	return r
}

// rights is what one token may do.
type rights struct{ token *api.Token }

// has reports whether any of the wanted rights holds at path, and so beneath it too.
func (r rights) has(want right, path string) bool {
	for _, g := range r.token.GetGrants() {
		if rightsOf(g)&want != 0 && api.Within(path, g.GetPath()) {
			return true
		}
	}
	return false
}

// OwnPaths returns the paths beneath which a token may write, of which none is within another.
// It returns none for a token that may do so anywhere, or for nil.
func OwnPaths(token *api.Token) (paths []string) {
	if (rights{token}).has(write, "/") {
		return nil
	}
	for _, g := range token.GetGrants() {
		path := g.GetPath()
		if rightsOf(g)&write == 0 || slices.ContainsFunc(paths, func(own string) bool { return api.Within(path, own) }) {
			continue
		}
		paths = slices.DeleteFunc(paths, func(own string) bool { return api.Within(own, path) })
		paths = append(paths, path)
	}
	return paths
}

// leadsTo reports whether path is, or is above, one that was granted. The holder knows such paths already.
func (r rights) leadsTo(path string) bool {
	return path != "" && slices.ContainsFunc(r.token.GetGrants(), func(g *api.Grant) bool { return api.Within(g.GetPath(), path) })
}

// need asks for any of the wanted rights. Its refusal repeats the request, and says nothing of the tree.
func (r rights) need(want right, path string) *api.Error {
	if r.has(want, path) || (want&plan.Pass != 0 && r.leadsTo(path)) {
		return nil
	}
	return api.Errorf(api.Code_DENIED, path, "token %s has no %s"+api.NoRightThere, r.token.GetName(), nameOf(want))
}

// needAbove asks for a right on the directory that holds path. Otherwise the
// holder of a directory could shed its quota: by changing it, or by removing or
// replacing the directory. Nothing holds "/", so that takes its admin.
func (r rights) needAbove(want right, path string) *api.Error {
	if path == "/" {
		return r.need(admin, path)
	}
	return r.need(want, path[:max(1, strings.LastIndexByte(path, '/'))])
}

func (r rights) needSomewhere(want right) *api.Error {
	if slices.ContainsFunc(r.token.GetGrants(), func(g *api.Grant) bool { return rightsOf(g)&want != 0 }) {
		return nil
	}
	return api.Errorf(api.Code_DENIED, "", "token %s has no %s right anywhere", r.token.GetName(), nameOf(want))
}

const referenceScheme = "s3://"

// needReference guards the servers' credentials, which sign a GET of whatever
// a file refers to. Dots are refused because some stores and proxies resolve them.
func (r rights) needReference(ref *api.Reference) *api.Error {
	if ref == nil {
		return nil
	}
	object := "/" + ref.GetBucket() + "/" + ref.GetKey()
	plain := !strings.ContainsAny(ref.GetBucket(), "/:%\\") && !hasDots(object)
	if plain && slices.ContainsFunc(r.token.GetReferences(), func(prefix string) bool { return api.Within(object, referencePath(prefix)) }) {
		return nil
	}
	return api.Errorf(api.Code_DENIED, "", "token %s may not refer to s3:/%s", r.token.GetName(), object)
}

func hasDots(object string) bool {
	for name := range strings.FieldsFuncSeq(object, func(c rune) bool { return c == '/' || c == '\\' }) {
		if name == "." || name == ".." {
			return true
		}
	}
	return false
}

// referencePath turns "s3://BUCKET/PREFIX/" into "/BUCKET/PREFIX", so that it matches whole names as a path does.
func referencePath(prefix string) string {
	return "/" + strings.TrimSuffix(strings.TrimPrefix(prefix, referenceScheme), "/")
}

// MayWrite reports whether token may write at a path that only the committer knows, such as that of a locked file.
func MayWrite(token *api.Token, path string) bool { return rights{token}.has(write, path) }

// CheckRead returns nil if token, which is nil where there are no tokens, may read at a path.
func CheckRead(token *api.Token, path string) *api.Error {
	if token == nil {
		return nil
	}
	return rights{token}.need(read, path)
}
