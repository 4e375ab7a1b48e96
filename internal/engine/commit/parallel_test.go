package commit

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// The mount and the S3 endpoint send whatever they displace to the trash.
func TestWritesThatUseTheTrashCanBeAppliedSideBySide(t *testing.T) {
	for _, ops := range []string{"guard /d seen=1; put /d/f x -replace -trash", "rm /d/f -trash", "mv /d/f /d/g -replace -trash"} {
		if !oneStep(&Request{Write: &api.Write{Ops: optest.Ops("%s", ops)}}) {
			t.Errorf("%q is left to the batch loop", ops)
		}
	}
}

// A new kind of operation fails this until it has a row.
func TestEveryKindOfOperationSaysWhichPathsItChanges(t *testing.T) {
	want := map[protoreflect.Name][]string{
		"put": {"path"}, "patch": {"path"}, "mkdir": {"path"}, "update": {"path"}, "remove": {"path"}, "mark": {"path"},
		"finish": {"path"},
		"move":   {"from", "to"}, "copy": {"to"}, "restore_trash": {"to"},
		"guard": nil, "lock": nil, "name_version": nil, "release_version": nil, "empty_trash": nil,
		"take_lease": nil, "renew_lease": nil, "drop_lease": nil, "take_claim_lease": nil, "end_claim_lease": nil,
	}
	kinds := new(api.Op).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range kinds.Len() {
		// Each text field holds its own name.
		op := new(api.Op)
		body := op.ProtoReflect().Mutable(kinds.Get(i)).Message()
		for j, fields := 0, body.Descriptor().Oneofs().Get(0).Fields(); j < fields.Len(); j++ {
			if field := fields.Get(j); field.Kind() == protoreflect.StringKind && !field.IsList() {
				body.Set(field, protoreflect.ValueOfString(string(field.Name())))
			}
		}
		var got []string
		for changed := range targetsOf(op) {
			got = append(got, changed.path)
		}
		if paths, known := want[kinds.Get(i).Name()]; !known || !slices.Equal(got, paths) {
			t.Errorf("%s changes %v, and its row says %v", kinds.Get(i).Name(), got, paths)
		}
	}
}
