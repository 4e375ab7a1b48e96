package s3api

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// guarded is a rig whose servers ask for tokens.
type guarded struct {
	*rig
	tokens *Tokens
	url    string
}

func newGuarded(t *testing.T) guarded {
	r := newRig(t, servertest.WithKeys(t))
	tokens := NewTokens(r.cluster.Config(r.cluster.Admin), r.tree)
	tokens.limit = 1 // so that callers push each other out
	t.Cleanup(tokens.Close)
	return guarded{r, tokens, start(t, tokens)}
}

// as returns a rig that calls with a new token.
func (g guarded) as(name string, grant *admin.Grant) *rig {
	credential := must(admin.Of(g.tree).CreateToken(g.ctx(), name, admin.TokenOptions{Grants: []*admin.Grant{grant}}))
	r := *g.rig
	r.Client = dial(g.url, credential.Token.Id, credential.Secret)
	return &r
}

// awaitIdle waits until no caller is in use. One is released only after its client has the answer.
func (g guarded) awaitIdle() {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		users := 0
		g.tokens.mu.Lock()
		for _, h := range g.tokens.holders {
			users += h.users
		}
		g.tokens.mu.Unlock()
		if users == 0 {
			return
		}
	}
	g.t.Fatal("a caller is still in use after its last answer")
}

func TestACallerHasTheRightsOfItsToken(t *testing.T) {
	g := newGuarded(t)
	must(g.put("a/input", "mine"))
	must(g.put("b/input", "theirs"))
	owner := g.as("owner", &admin.Grant{Path: "/runs/a", Read: true, Write: true, Delete: true})
	reader := g.as("reader", &admin.Grant{Path: "/runs", Read: true})

	g.expect("its own", owner.get("a/input"), "mine")
	g.expect("another's", owner.get("b/input"), "AccessDenied")
	g.expect("a write beside its own", code(owner.put("b/new", "")), "AccessDenied")
	g.expect("a copy of another's", code(owner.CopyObject(g.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("a/x"), CopySource: new("runs/b/input")})), "AccessDenied")
	g.expect("a listing above its own", code(owner.ListObjectsV2(g.ctx(), &s3.ListObjectsV2Input{Bucket: bucket})), "AccessDenied")
	g.expect("a listing of its own", strings.Join(owner.listAll(s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("a/")}), " "), "a/input")
	g.expect("a reader's write", code(reader.put("a/input", noise(1<<20))), "AccessDenied")
	g.expect("a reader's delete", code(reader.delete("a/input")), "AccessDenied")

	id := owner.begin()
	must(owner.complete(id, must(owner.part(id, 1, "one"))))
	must(owner.put("a/deep/er/file", ""))
	for _, key := range []string{"a/input", *largeKey, "a/deep/er/file"} {
		must(owner.delete(key))
	}
	g.expect("the tree", g.paths(), "a b b/input")
	for item, err := range g.tree.Trash(g.ctx()) {
		g.expect("who deleted", must(item, err).Who, "owner")
	}

	g.awaitIdle()
	g.tokens.Close() // From here the reader is the only caller that is kept, until the owner pushes it out.
	g.expect("before it is revoked", reader.get("b/input"), "theirs")
	must(admin.Of(g.tree).RevokeToken(g.ctx(), "reader"))
	g.expect("revoked, on an open connection", reader.get("b/input"), "AccessDenied")
	g.awaitIdle()
	must(owner.put("a/evicts", ""))
	g.expect("revoked, afresh", reader.get("b/input"), "InvalidAccessKeyId")
}

func TestWritingNeedsNoOtherRight(t *testing.T) {
	g := newGuarded(t)
	dropBox := g.as("drop", &admin.Grant{Path: "/runs/in", Write: true})
	g.expect("small", code(dropBox.put("in/x/small", "")), "")
	g.expect("large", code(dropBox.put("in/x/large", noise(1<<20))), "")
	g.expect("over a file", code(dropBox.put("in/x/small", "")), "AccessDenied")
	g.expect("reading it back", dropBox.get("in/x/small"), "AccessDenied")

	worker := g.as("worker", &admin.Grant{Path: "/runs", Read: true, Write: true})
	id := worker.begin()
	must(worker.part(id, 1, "first try"))
	must(worker.complete(id, must(worker.part(id, 1, "second try"))))
	g.expect("an upload", worker.get(*largeKey), "second try")
	if left := must(worker.ListMultipartUploads(g.ctx(), &s3.ListMultipartUploadsInput{Bucket: bucket})).Uploads; len(left) > 0 {
		t.Errorf("%s is still under way", *left[0].UploadId)
	}
	must(g.AbortMultipartUpload(g.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: largeKey, UploadId: g.begin()}))
	g.expect("after a sweep by one who may delete", g.paths(), "a a/large in in/x in/x/large in/x/small")
}

func TestAnEndpointWithoutTheAdminRightServesItsOwnTokenAlone(t *testing.T) {
	g := newGuarded(t)
	must(g.put("file", "results"))
	own := must(admin.Of(g.tree).CreateToken(g.ctx(), "own", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true}}}))
	config := g.cluster.Config(own.Bearer())
	tree := must(client.Dial(g.ctx(), config))
	tokens := NewTokens(config, tree)
	t.Cleanup(func() { tokens.Close(); _ = tree.Close() })
	g.url = start(t, tokens)
	g.expect("another", g.as("other", &admin.Grant{Path: "/", Read: true}).get("file"), "InvalidAccessKeyId")
	g.Client = dial(g.url, own.Token.Id, own.Secret)
	g.expect("its own", g.get("file"), "results")
}

func TestAnEndpointServesTheNewTokenInItsFile(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	config := r.cluster.Config("")
	config.TokenFile = filepath.Join(t.TempDir(), "token")
	install := func(name string) (id, secret string) {
		grants := []*admin.Grant{{Path: "/runs", Read: true, Write: true}}
		credential := must(admin.Of(r.tree).CreateToken(r.ctx(), name, admin.TokenOptions{Grants: grants}))
		must(0, os.WriteFile(config.TokenFile, []byte(credential.Bearer()), 0o600))
		return credential.Token.Id, credential.Secret
	}
	install("old")
	own := must(client.Dial(r.ctx(), config))
	defer own.Close()
	keys := must(keyring(r.ctx(), config, own))
	t.Cleanup(keys.(*Tokens).Close)
	id, secret := install("new")
	r.Client = dial(start(t, keys), id, secret)
	if _, err := r.put("f", "x"); err != nil {
		t.Error(err)
	}
}

func TestAnIdleEndpointServesANewCallerThroughAServerThatHasComeSince(t *testing.T) {
	g := newGuarded(t)
	must(g.put("file", "results"))
	config := g.tokens.config
	idle := must(client.Dial(g.ctx(), config))
	tokens := NewTokens(config, idle)
	t.Cleanup(func() { tokens.Close(); _ = idle.Close() })
	added := g.cluster.AddFollower()
	address := g.cluster.Addresses[added]
	g.cluster.Await(added, func(*api.ServerStatus) bool { return slices.Contains(idle.Internal().Conn.Servers(), address) })

	id, _, _ := strings.Cut(config.Token, ":")
	c, release, err := tokens.Client(g.ctx(), id)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if dialled := c.Internal().Conn.Options().Servers; !slices.Contains(dialled, address) {
		t.Errorf("it has dialled only %v", dialled)
	}
}
