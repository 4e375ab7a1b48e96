package commitlog

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Each of these is intact, and differs from what this binary writes in its format number alone.
func TestANewerFormatIsRefused(t *testing.T) {
	root := Root{Tree: "tree", Head: ID{Number: 1}}.Encode()
	root[0]++
	_, rootErr := DecodeRoot(root)

	c := sampleCommit(t)
	canonical := c.Seal(0)
	pack := bytes.Replace(PackCommit(c.Hash, canonical), []byte(block.PackHeader), []byte("coppice pack 999\n"), 1)
	_, packErr := OpenCommit(c.ID, pack)

	canonical[0] = Format + 1
	_, commitErr := OpenCommit(IDOf(c.Pack()), PackCommit(block.Sum(canonical), canonical))

	_, recordErr := DecodeEpochRecord(EpochRecord{}.encode(Format + 1))

	// No hash covers a pack's header, so another header cannot be told from damage.
	if packErr == nil || !strings.Contains(packErr.Error(), "this binary") {
		t.Errorf("a newer pack: %v", packErr)
	}
	for what, err := range map[string]error{"root": rootErr, "commit": commitErr, "epoch record": recordErr} {
		if api.CodeOf(err) != api.Code_TOO_NEW || !errors.Is(err, codec.ErrTooNew) || block.Unreadable(err) {
			t.Errorf("a newer %s: %v", what, err)
		}
	}
}

func TestAnOlderTreeIsNotCalledCorrupt(t *testing.T) {
	root := Root{Tree: "tree", Head: ID{Number: 1}}.Encode()
	root[0] = oldestFormat - 1
	_, err := DecodeRoot(root)
	if err == nil || !strings.Contains(err.Error(), "older") || strings.Contains(err.Error(), "corrupt") {
		t.Errorf("an older root: %v", err)
	}
}

func TestTheCountsOfFormat5AreKept(t *testing.T) {
	c := sampleCommit(t)
	for _, extra := range []namespace.Extra{{Resumed: 7}, {Writers: 2, Resumed: 7}} {
		c.Changes = []namespace.Change{{Type: namespace.Update, Path: "/f", Entry: &namespace.Entry{Extra: &extra}}}
		canonical := c.Seal(0)
		got, err := decodeCommit(string(canonical))
		if err != nil {
			t.Fatal(err)
		}
		if got := *got.Changes[0].Entry.Extra; got != extra {
			t.Errorf("%+v came back as %+v", extra, got)
		}
	}
}
