package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// scene is a directory of its own for one operation. "@" stands for it.
type scene struct {
	lab
	dir     string
	version uint64
	trash   string // the id of @/from/gone
}

func (l lab) scene() scene {
	s := scene{lab: l, dir: fmt.Sprint("/scene", l.names.Add(1))}
	s.version = l.prepare("%s", s.at("mkdir @/from/dir -p; mkdir @/to; put @/from/file a; put @/from/dir/file b; put @/to/taken c; "+
		"put @/from/gone d; rm @/from/gone -trash; name "+s.dir[1:]))
	s.trash = l.trashID(s.at("@/from/gone"))
	return s
}

func (s scene) at(text string) string { return strings.ReplaceAll(text, "@", s.dir) }

// operation is something that a caller can do, and the least that allows it.
type operation struct {
	name  string
	needs string // one right to a word
	do    func(scene, *client.Client) error
}

func transaction(text, needs string) operation {
	return operation{text, needs, func(s scene, c *client.Client) error {
		return s.do(c, "%s", strings.NewReplacer("@", s.dir, "NAME", s.dir[1:], "SEEN", fmt.Sprint(s.version)).Replace(text))
	}}
}

var operations = []operation{
	transaction("mkdir @/to/new", "w:@/to"),
	transaction("mkdir @/to/new/deep -p", "w:@/to"),
	transaction("put @/to/new x", "w:@/to"),
	transaction("put @/to/new x -replace", "w:@/to"),
	transaction("put @/to/taken x -replace", "w:@/to d:@/to"),
	transaction("touch @/to/taken mtime=1", "w:@/to"),
	transaction("mv @/from/dir @/to/new", "r:@/from d:@/from w:@/to"),
	transaction("mv @/from/file @/to/taken -replace", "r:@/from d:@/from w:@/to d:@/to"),
	transaction("cp @/from/dir @/to/new", "r:@/from w:@/to"),
	transaction("cp @/from/dir @/to/taken -replace -force", "r:@/from w:@/to d:@/to"),
	transaction("rm @/from/file", "d:@/from"),
	transaction("rm @/from/dir -r -force", "d:@/from"),
	transaction("quota @/to bytes=9", "a:@"),
	transaction("guard @/from/file seen=SEEN -unchanged", "r:@/from"),
	transaction("name NAME-again", "w:/"),
	transaction("release NAME", "d:/"),
	{"symlink", "w:@/to", func(s scene, c *client.Client) error {
		return failure(c.Symlink(s.Context(), "/anywhere", s.at("@/to/link"), client.PutOptions{}))
	}},
	{"upload", "w:@/to", func(s scene, c *client.Client) error {
		return failure(c.Put(s.Context(), s.at("@/to/large"), make([]byte, 2*api.MaxInline), client.PutOptions{}))
	}},
	{"reference", "w:@/to s3://" + fakestore.ArchiveBucket, func(s scene, c *client.Client) error {
		object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: "a/b", Size: 1}
		return failure(c.PutReference(s.Context(), s.at("@/to/new"), object, client.PutOptions{}))
	}},
	{"copy from a version", "r:@/from w:@/to", func(s scene, c *client.Client) error {
		return failure(c.Copy(s.Context(), s.at("@/from/dir"), s.at("@/to/new"), client.CopyOptions{From: c.At(s.version)}))
	}},
	{"restore", "r:@/from w:@/from d:@/from", func(s scene, c *client.Client) error {
		return failure(c.Restore(s.Context(), c.AtName(s.dir[1:]), s.at("@/from/dir"), client.Guarded{Force: true}))
	}},
	{"restore from the trash", "r:@/from w:@/from", func(s scene, c *client.Client) error {
		return failure(c.RestoreTrash(s.Context(), s.trash, ""))
	}},
	{"restore from the trash, elsewhere", "r:@/from d:@/from w:@/to", func(s scene, c *client.Client) error {
		return failure(c.RestoreTrash(s.Context(), s.trash, s.at("@/to/new")))
	}},
	{"empty the trash", "a:@/from", func(s scene, c *client.Client) error { return failure(c.EmptyTrash(s.Context(), s.trash)) }},

	{"stat", "r:@/from", func(s scene, c *client.Client) error { return failure(c.Stat(s.Context(), s.at("@/from/file"))) }},
	{"stat at a name", "r:@/from", func(s scene, c *client.Client) error {
		return failure(c.AtName(s.dir[1:]).Stat(s.Context(), s.at("@/from/file")))
	}},
	{"stat of several", "r:@/from r:@/to", func(s scene, c *client.Client) error {
		return failure(c.StatAll(s.Context(), []string{s.at("@/from/file"), s.at("@/to/taken")}))
	}},
	{"read", "r:@/from", func(s scene, c *client.Client) error { return failure(c.Open(s.Context(), s.at("@/from/file"))) }},
	{"lagging read", "r:@/from", func(s scene, c *client.Client) error {
		_, _ = c.Version(s.Context()) // so that it does not lag behind the scene
		return failure(c.Lagging().Open(s.Context(), s.at("@/from/file")))
	}},
	{"read at a version", "r:@/from", func(s scene, c *client.Client) error {
		return failure(c.At(s.version).Open(s.Context(), s.at("@/from/file")))
	}},
	{"list", "r:@/from", func(s scene, c *client.Client) error {
		return first(c.List(s.Context(), s.at("@/from"), client.ListOptions{}))
	}},
	{"list from a cursor", "r:@/from", func(s scene, c *client.Client) error {
		return first(c.At(s.version).List(s.Context(), s.at("@/from"), client.ListOptions{After: "dir"}))
	}},
	{"walk", "r:@/from", func(s scene, c *client.Client) error { return first(c.Walk(s.Context(), s.at("@/from"))) }},
	{"diff", "r:@/from", func(s scene, c *client.Client) error {
		return first(c.Diff(s.Context(), c.At(1), c.View, s.at("@/from")))
	}},
	{"watch", "r:@/from", func(s scene, c *client.Client) error { return first(c.Watch(s.Context(), s.at("@/from"), s.version-1)) }},
	{"name a directory", "w:@/from", func(s scene, c *client.Client) error {
		return failure(c.NameDirectory(s.Context(), s.dir[1:]+"-from", s.at("@/from"), 0))
	}},
	{"set an expiry", "a:@/from", func(s scene, c *client.Client) error {
		return admin.Of(c).SetExpiry(s.Context(), s.at("@/from"), time.Hour)
	}},
	{"list versions", "r:/", func(s scene, c *client.Client) error { return first(c.Versions(s.Context())) }},

	{"create a token", "a:/", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).CreateToken(s.Context(), s.dir[1:], grants("a:/")))
	}},
	{"create a weaker token", "r:@/from d:@/to", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).CreateToken(s.Context(), s.dir[1:], grants(s.at("r:@/from d:@/to"))))
	}},
	{"list tokens", "a:/", func(s scene, c *client.Client) error { return failure(admin.Of(c).Tokens(s.Context())) }},
	{"reveal a token", "a:/", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).RevealToken(s.Context(), s.cluster.Keys.First().GetToken().GetId()))
	}},
	{"revoke a token", "a:/", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).RevokeToken(s.Context(), s.credential("r:/", 0).GetToken().GetName()))
	}},
	{"add a member", "a:/", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).AddMember(s.Context(), s.cluster.Addresses[0]))
	}},
	{"remove a member", "a:/", func(s scene, c *client.Client) error {
		return failure(admin.Of(c).RemoveMember(s.Context(), "127.0.0.1:1", admin.RemoveMemberOptions{}))
	}},
}

// weaker returns the nearest misses of some needs: for each word, the others with every right but that one.
func weaker(needs string) (misses []string) {
	words := strings.Fields(needs)
	for i, word := range words {
		miss := slices.Clone(words)
		switch right, path, _ := strings.Cut(word, ":"); right {
		case "s3":
			miss[i] = word + "x"
		default:
			miss[i] = strings.Replace("rwd", right, "", 1) + ":" + path
		}
		misses = append(misses, strings.Join(miss, " "))
	}
	return misses
}

// Each operation is denied, and changes nothing, with an ended token on a connection
// that was open before, with a token for another prefix, and with any one right
// missing. Then it works with just what it needs. TestEveryMethod has those who cannot connect.
func TestEveryOperation(t *testing.T) {
	l := newLab(t)
	strangers := map[string]holder{"another prefix": l.holder("a:/other a:/scene s3://")}
	for name, end := range endings {
		strangers[name] = l.dial(l.credential("a:/ s3://", lifetime))
		end(l, strangers[name].Credential)
	}
	for _, op := range operations {
		l.run(strings.ReplaceAll(op.name, "/", "."), func(l lab) {
			s := l.scene()
			for name, stranger := range strangers {
				l.denied(name, op.do(s, stranger.Client))
			}
			for _, rights := range weaker(s.at(op.needs)) {
				l.denied(rights, op.do(s, l.holder(rights).Client))
			}
			l.unchanged(s.version)
			l.ok(op.do(s, l.holder(s.at(op.needs)).Client))
		})
	}
}

func TestLeasesAreTheirHolders(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /a")
	ctx, owner, other, reader := l.Context(), l.holder("rw:/a"), l.holder("a:/"), l.holder("r:/a")
	writeLease, err := owner.NewWriteLease(ctx, time.Hour)
	l.ok(err)
	chunk, err := writeLease.UploadChunk(ctx, []byte("private"))
	l.ok(err)

	stolen, err := other.ResumeWriteLease(writeLease.ID(), time.Hour)
	l.ok(err)
	l.denied("upload", failure(stolen.UploadChunk(ctx, []byte("planted"))))
	l.denied("use", failure(other.PutChunks(ctx, "/mine", stolen, []*api.Chunk{chunk}, client.PutOptions{})))
	l.denied("renew", stolen.Renew(ctx))
	l.denied("drop", stolen.Drop(ctx))
	l.denied("use outside the prefix", failure(owner.PutChunks(ctx, "/b", writeLease, []*api.Chunk{chunk}, client.PutOptions{})))
	l.ok(failure(owner.PutChunks(ctx, "/a/f", writeLease, []*api.Chunk{chunk}, client.PutOptions{})))

	l.denied("a reader's write lease", failure(reader.NewWriteLease(ctx, time.Hour)))
	l.denied("a writer's pin", failure(l.holder("wd:/a").Pin(ctx, 0)))
	pin := &api.TakeLease{Nonce: 7, Seconds: 3600, Pin: true}
	version, err := reader.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: pin}})
	l.ok(err)
	lease := &api.Lease{Version: version, Nonce: pin.GetNonce()}
	l.denied("upload under a pin", failure(api.NewTreeClient(l.connect(reader.Bearer())).SignUpload(ctx, &api.SignUploadRequest{WriteLease: lease})))
	l.denied("drop a pin", failure(other.Apply(ctx, &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}})))
}
