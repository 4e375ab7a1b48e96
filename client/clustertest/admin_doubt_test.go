package clustertest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// firstTry spoils a client's first call of a method.
type firstTry struct {
	method    string
	lands     bool
	meanwhile func()       // It is called before the client repeats one that has landed.
	arrive    func() error // It delivers a late copy.
}

func (f *firstTry) use(config *client.Config) {
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption,
	) error {
		if method != f.method || f.arrive != nil {
			return invoke(ctx, method, req, reply, conn, o...)
		}
		header, _ := metadata.FromOutgoingContext(ctx)
		late := metadata.NewOutgoingContext(context.WithoutCancel(ctx), header)
		f.arrive = func() error { return invoke(late, method, req, proto.Clone(reply.(proto.Message)), conn, o...) }
		if f.lands {
			for api.CodeOf(f.arrive()).Transient() {
				time.Sleep(10 * time.Millisecond)
			}
			f.meanwhile()
		}
		return status.Error(codes.Unavailable, "the connection has broken")
	}))
}

// The first try at each change loses its request or its answer. Another administrator undoes the change once it has
// landed. Neither the repeat nor a late copy of the first try may make it again.
func TestAChangeOfAdministrationIsMadeOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 3, servertest.WithKeys(t)), t.Context()
	root := cluster.Client()
	other := admin.Of(root)
	rights := admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true}}, Lifetime: time.Hour}
	own := &admin.LeaseFilter{Token: "admin"}
	hasRule := func(name string) bool {
		rules, err := other.ExpiryRules(ctx, "/"+name)
		ok(t, err)
		return len(rules) > 0
	}
	token := func(name string) *admin.Token {
		all, err := other.Tokens(ctx)
		ok(t, err)
		for _, token := range all {
			if token.GetName() == name {
				return token
			}
		}
		return nil
	}
	var noted *admin.Token
	note := func(name string) error {
		noted = token(name)
		return nil
	}
	var newcomer string
	for kind, c := range map[string]struct {
		method string
		change func(c admin.Client, name string) error
		undo   func(name string) error
		again  func(name string) bool // It reports whether the change has been made since undo.
	}{
		"set": {
			api.Expiry_SetRule_FullMethodName,
			func(c admin.Client, name string) error { return c.SetExpiry(ctx, "/"+name, time.Hour) },
			func(name string) error { return other.ClearExpiry(ctx, "/"+name) },
			hasRule,
		},
		"clear": {
			api.Expiry_SetRule_FullMethodName,
			func(c admin.Client, name string) error { return c.ClearExpiry(ctx, "/"+name) },
			func(name string) error { return other.SetExpiry(ctx, "/"+name, time.Hour) },
			func(name string) bool { return !hasRule(name) },
		},
		"drop": {
			api.Leases_DropLeases_FullMethodName,
			func(c admin.Client, _ string) error { return second(c.DropLeases(ctx, own)) },
			func(string) error { return second(root.NewWriteLease(ctx, time.Hour)) },
			func(string) bool {
				leases, err := other.Leases(ctx, own)
				ok(t, err)
				return len(leases) == 0
			},
		},
		"create": {
			api.Access_CreateToken_FullMethodName,
			func(c admin.Client, name string) error { return second(c.CreateToken(ctx, name+"-new", rights)) },
			func(name string) error { return second(other.RevokeToken(ctx, name+"-new")) },
			func(name string) bool { return token(name+"-new").GetRevokedMs() == 0 },
		},
		"renew": {
			api.Access_RenewToken_FullMethodName,
			func(c admin.Client, name string) error { return second(c.RenewToken(ctx, name, 2*time.Hour)) },
			note,
			func(name string) bool { return !proto.Equal(token(name), noted) },
		},
		"revoke": {
			api.Access_RevokeToken_FullMethodName,
			func(c admin.Client, name string) error { return second(c.RevokeToken(ctx, name)) },
			note,
			func(name string) bool { return noted.GetRevokedMs() == 0 || !proto.Equal(token(name), noted) },
		},
		"confirm": {
			api.Access_ConfirmToken_FullMethodName,
			func(c admin.Client, name string) error { return second(c.ConfirmToken(ctx, name)) },
			note,
			func(name string) bool { return !proto.Equal(token(name), noted) },
		},
		"member": {
			api.Members_AddMember_FullMethodName,
			func(c admin.Client, _ string) error {
				added := cluster.AddServer()
				newcomer = cluster.Addresses[added]
				return second(c.AddMember(ctx, newcomer))
			},
			func(string) error { return second(other.RemoveMember(ctx, newcomer, admin.RemoveMemberOptions{})) },
			func(string) bool {
				membership, err := other.Members(ctx)
				ok(t, err)
				return len(membership.GetMembers()) != 3
			},
		},
	} {
		for _, landed := range []bool{false, true} {
			if landed && kind == "member" {
				continue // The register has no reply cache, so a repeat finds its change undone, and makes it.
			}
			name := fmt.Sprint(kind, "-", landed)
			must(t)(root.Mkdir(ctx, "/"+name, client.MkdirOptions{}))
			ok(t, second(other.CreateToken(ctx, name, rights)))
			first := &firstTry{method: c.method, lands: landed, meanwhile: func() { ok(t, c.undo(name)) }}
			spoiled := dialWith(t, cluster, func(config *client.Config) {
				config.Servers = cluster.Addresses[:3]
				config.NoDiscovery = true
				first.use(config)
			})
			ok(t, c.change(admin.Of(spoiled), name))
			if !landed {
				first.meanwhile()
			}
			_ = first.arrive() // Nobody hears its answer.
			if c.again(name) {
				t.Errorf("%s was made again", name)
			}
		}
	}
}

func TestARepeatedCreationOfATokenWaitsForTheBucket(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 3, servertest.WithKeys(t)), t.Context()
	servers := admin.Servers(cluster.Config(cluster.Admin))
	for servers.SetAck(ctx, cluster.Addresses[cluster.Committer()], api.AckReplicated) != nil {
		time.Sleep(10 * time.Millisecond) // The committer may have changed.
	}
	root := cluster.Client()
	put(t, root, "/first") // An epoch's first commit is stored before it is published.
	ok(t, second(root.AwaitStored(ctx, 0)))
	ok(t, cluster.Store.SetFaults(ctx, fakestore.Calm().WithOutage()))
	tokens := api.NewAccessClient(connect(t, cluster, cluster.Admin, cluster.Addresses[0]))
	request := &api.CreateTokenRequest{Id: api.NewTokenID("new"), Grants: []*api.Grant{{Path: "/", Read: true}}}
	for range 2 {
		if _, err := tokens.CreateToken(within(t, time.Second), request); !api.CodeOf(err).Transient() {
			t.Errorf("without a store, the creation gives %v", err)
		}
	}
}
