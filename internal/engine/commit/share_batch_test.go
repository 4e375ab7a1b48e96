package commit_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// share is how many of the largest files a token's paths may hold.
const share = 1 << 58 / api.MaxFile

func addToken(t *testing.T, n *Node, name string, grants ...*api.Grant) {
	setToken(t, n, &api.Token{Name: name, Grants: grants})
}

func setToken(t *testing.T, n *Node, token *api.Token) {
	rows := commit.RowsOf(catalog.Tokens.Set(token.GetName(), token))
	if code := n.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: rows}}).Code(); code != api.Code_OK {
		t.Fatal(code)
	}
}

func TestTokensOfOnePathDoNotPassItsShareTogether(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		tokens := []string{"ann", "bob"}
		for _, name := range tokens {
			addToken(t, n, name, &api.Grant{Path: "/liver", Write: true})
		}
		n.Do("mkdir /liver")
		var calls []*Call
		for i := range share + share/2 {
			w := Write("patch /liver/%d size=%d -create", i, api.MaxFile)
			calls = append(calls, n.SendRequest(&commit.Request{Write: w, Who: tokens[i%2]}))
		}
		made := 0
		for _, call := range calls {
			if call.Code() == api.Code_OK {
				made++
			}
		}
		if made != share {
			t.Errorf("they have made %d of the largest files, want %d", made, share)
		}
	})
}

func TestAFamilyHasOneShare(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		addToken(t, n, "ann", &api.Grant{Path: "/liver", Write: true})
		children, ancestors := []string{"child", "grandchild"}, []string{"ann", "child"}
		for i, name := range children {
			n.Do("mkdir -p /liver/%s", name)
			setToken(t, n, &api.Token{Name: name, Ancestors: ancestors[:i+1], Grants: []*api.Grant{{Path: "/liver/" + name, Write: true}}})
		}
		var calls []*Call
		for i := range share + share/2 {
			w := Write("patch /liver/%s/%d size=%d -create", children[i%2], i, api.MaxFile)
			calls = append(calls, n.SendRequest(&commit.Request{Write: w, Who: children[i%2]}))
		}
		made := slices.DeleteFunc(calls, func(call *Call) bool { return call.Code() != api.Code_OK })
		if len(made) != share {
			t.Errorf("they have made %d of the largest files, want %d", len(made), share)
		}
	})
}

func TestAMoveDoesNotPassATokensShare(t *testing.T) {
	for _, moves := range []int{1, 200} { // Many are applied side by side.
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			addToken(t, n, "ann", &api.Grant{Path: "/p/liver", Write: true}, &api.Grant{Path: "/p/inbox", Read: true, Delete: true})
			n.Do("mkdir -p /p/liver; mkdir /p/inbox")
			for i := range share - 1 {
				n.Do("patch /p/liver/%d size=%d -create", i, api.MaxFile)
			}
			for i := range moves {
				n.Do("mkdir /p/inbox/%d; patch /p/inbox/%[1]d/a size=%d -create; cp /p/inbox/%[1]d/a /p/inbox/%[1]d/b", i, api.MaxFile)
			}
			var calls []*Call
			for i := range moves {
				calls = append(calls, n.SendRequest(&commit.Request{Write: Write("mv /p/inbox/%d /p/liver/moved%[1]d", i), Who: "ann"}))
			}
			for _, call := range calls {
				if code := call.Code(); code != api.Code_OVER_QUOTA {
					t.Fatalf("one of %d moves has ended with %v", moves, code)
				}
			}
			within := n.SendRequest(&commit.Request{Write: Write("mv /p/liver/0 /p/liver/renamed"), Who: "ann"})
			if code := within.Code(); code != api.Code_OK {
				t.Errorf("a move within the token's paths has ended with %v", code)
			}
		})
	}
}

func TestAFamilyHasOneTokensPartOfACommit(t *testing.T) {
	commitsFor := func(founder string) int {
		versions := map[uint64]bool{}
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /f")
			send := func(child int, fence *api.Fence, op *api.Op) *Call {
				w := WriteOf(op)
				w.Fence, w.Since = fence, n.Replica.Current().Number
				return n.SendRequest(&commit.Request{Write: w, Who: fmt.Sprint("child", child), Founder: founder})
			}
			var fences [16]*api.Fence
			for i := range fences {
				taken := send(i, nil, &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 1, Seconds: 60}}})
				fences[i] = &api.Fence{Lease: &api.Lease{Version: taken.Outcome().GetVersion(), Nonce: 1}}
			}
			var calls []*Call
			for claim := range uint64(600) { // Each lock is compared with all before it.
				child := int(claim) % len(fences)
				calls = append(calls, send(child, fences[child], lock(claim, "/f", &api.LockRange{First: claim, Last: claim, Exclusive: true})))
			}
			for _, call := range calls {
				wantCode(t, call, api.Code_OK)
				versions[call.Outcome().GetVersion()] = true
			}
		})
		return len(versions)
	}
	if family, strangers := commitsFor("ann"), commitsFor(""); family <= strangers {
		t.Errorf("a family's costly writes took %d commits, and those of as many strangers %d", family, strangers)
	}
}
