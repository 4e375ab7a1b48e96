package conn

// A client stays with the tree that it first reached. An address that it knows may come to serve another, such as
// a trial restore of a backup, which has the same keys and tokens.

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/grpc/credentials"

	"github.com/coppicefs/coppice/api"
)

// ownTree is what the first hellos said of their tree.
type ownTree struct {
	mu           sync.Mutex
	id, identity string
	restored     bool
}

// errOtherTree is the failure of a dial that has reached another tree.
var errOtherTree = api.Errorf(api.Code_DENIED, "",
	"it has another tree than this client first reached, or a restore of that: restart the client to use it")

// errOldServer is the failure of a dial that has reached a server from before format 6, which does not name its tree.
// It would pass over the fields of a request that it does not know, such as the conditions of a search.
var errOldServer = api.Errorf(api.Code_NEEDS_UPGRADE, "",
	"it runs a release from before format 6: upgrade the servers first, or use the client of that release")

// admit reports whether a hello is of the client's tree.
func (t *ownTree) admit(hello *api.Hello) bool {
	differ := func(a, b string) bool { return a != b && a != "" && b != "" }
	t.mu.Lock()
	defer t.mu.Unlock()
	if differ(t.id, hello.GetTree()) || differ(t.identity, hello.GetIdentity()) {
		return false
	}
	t.id = cmp.Or(t.id, hello.GetTree())
	t.identity = cmp.Or(t.identity, hello.GetIdentity())
	t.restored = t.restored || hello.GetRestored()
	return true
}

func (t *ownTree) names() (id, identity string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.id, t.identity
}

// GetRequestMetadata has each gRPC call name the tree that it is meant for.
func (t *ownTree) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	call, _ := credentials.RequestInfoFromContext(ctx)
	_, identity := t.names()
	if identity == "" || call.Method == api.Tree_Session_FullMethodName { // A session is judged by its hello.
		return nil, nil
	}
	return map[string]string{api.IdentityHeader: identity}, nil
}

func (*ownTree) RequireTransportSecurity() bool { return false }

// Tree returns the random id that the tree shares with the restores of its backups.
func (c *Conn) Tree() string {
	id, _ := c.link.tree.names()
	return id
}

// TreeIdentity returns what tells the tree from every other, those restores too. It is Tree if no server has said.
func (c *Conn) TreeIdentity() string {
	id, identity := c.link.tree.names()
	return cmp.Or(identity, id)
}

// IsSurelyTree reports whether a name is the TreeIdentity, or the Tree, which is all that an older release has recorded.
// In a restore it does not take the Tree, which may as well stand for the original.
func (c *Conn) IsSurelyTree(name string) bool {
	t := &c.link.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	return name == cmp.Or(t.identity, t.id) || name == t.id && !t.restored
}
