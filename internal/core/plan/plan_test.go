package plan_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/plan"
)

func TestWhichWritesCanBeAppliedSideBySide(t *testing.T) {
	const inOrder = "in order"
	for ops, want := range map[string]namespace.Scope{
		"guard /d seen=1; put /d/f x -replace -trash": "/d/f",
		"guard /d seen=1 -unchanged; put /d/f":        "/d",
		"guard /d/g seen=1; put /d/f":                 "/d",
		"guard /d seen=1; mkdir -p /d/e; put /d/e/f":  "/d/e",
		"put /d/f; guard /d/f seen=1; put /d/g":       inOrder,
		"put /d/f; mv /d/f /d/g":                      inOrder,
		"rm /d/f; put /d/f":                           inOrder,
		"put /d/f; patch /d/f x":                      inOrder,
		"rm /d/f -trash":                              "/d/f",
		"mv /d/f /d/g -replace -trash":                "/d",
		"mv /d/f /e":                                  "",
		"rm /d -r -force":                             inOrder,
		"cp /d/f /d/g":                                inOrder,
		"put /d/f; put /d/g":                          "/d",
	} {
		p := plan.Of(optest.Ops("%s", ops))
		if p.Local == (want == inOrder) || (p.Local && p.Scope != want) {
			t.Errorf("%q: local is %v, in %q; want %q", ops, p.Local, p.Scope, want)
		}
	}
}

// A new kind of operation fails this until it has a row.
func TestEveryKindOfOperationHasARow(t *testing.T) {
	changes := map[protoreflect.Name][]string{
		"put": {"path"}, "patch": {"path"}, "mkdir": {"path"}, "update": {"path"}, "remove": {"path"},
		"finish": {"path"}, "task": {"path"}, "move": {"from", "to"}, "copy": {"to"}, "restore_trash": {"to"},
	}
	kinds := new(api.Op).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range kinds.Len() {
		op, kind := new(api.Op), kinds.Get(i)
		body := op.ProtoReflect().Mutable(kind).Message()
		var paths, places, changed []string
		for _, name := range []string{"path", "from", "to"} {
			if field := body.Descriptor().Fields().ByTextName(name); field != nil {
				body.Set(field, protoreflect.ValueOfString(name))
				paths = append(paths, name)
			}
		}
		step := plan.StepOf(op)
		for place := range step.Places() {
			places = append(places, place.Path)
			if place.Use != plan.Reads {
				changed = append(changed, place.Path)
			}
		}
		if step.Name == "" || !slices.Equal(places, paths) || !slices.Equal(changed, changes[kind.Name()]) {
			t.Errorf("the row of %s is named %q, has the places %v, and changes %v", kind.Name(), step.Name, places, changed)
		}
	}
}

func TestBasesAreChecked(t *testing.T) {
	good := &api.Ref{Id: make([]byte, api.IDSize), Path: "/d", Version: 2}
	for _, c := range []struct {
		op           string
		base, toBase *api.Ref
		valid        bool
	}{
		{"rm /", good, nil, true},
		{"mv / /x", good, api.RootRef(), true},
		{"rm /", api.RootRef(), nil, false},
		{"put f", good, nil, false},
		{"put /../f", good, nil, false},
		{"put /f", nil, good, false},
		{"name n", good, nil, false},
		{"put /f", &api.Ref{Id: []byte{1}, Path: "/d", Version: 2}, nil, false},
		{"put /f", &api.Ref{Id: good.GetId(), Version: 2}, nil, false},
		{"put /f", &api.Ref{Id: good.GetId(), Path: "/d"}, nil, false},
	} {
		op := optest.Parse(c.op)
		op.Base, op.ToBase = c.base, c.toBase
		before := proto.CloneOf(op)
		if err := plan.CheckBound(op, namespace.Check); (err == nil) != c.valid || !proto.Equal(op, before) {
			t.Errorf("%v gave %v, and became %v", before, err, op)
		}
	}
}
