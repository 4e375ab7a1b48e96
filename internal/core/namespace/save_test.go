package namespace_test

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// The rules of saves are tested against a model in package commit. These are the cases that it cannot reach.

func TestWritersOfOlderFormatsStayUntilTheFileIsFinishedOrRewritten(t *testing.T) {
	for op, unfinished := range map[string]bool{
		`patch /f y -append`: true,
		`patch{path:"/f" edits{data:"y"} save{writer:1 number:1 stage:FINISHED}}`: true,
		`finish{path:"/f" writer:1}`: true,
		`finish{path:"/f"}`:          false,
		`put /f y -replace`:          false,
		`patch{path:"/f" save{writer:1 number:1 stage:FINISHED rewrite:true}}`: false,
	} {
		e := namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot())
		e.Begin(2, 2000)
		counted := &namespace.Entry{Form: namespace.Small, Data: "x", Size: 1}
		counted.Extra = &namespace.Extra{Writers: 2, Resumed: 1}
		_, err := e.External(&api.Copy{To: "/f"}, counted)
		must(t, err)
		e.Begin(3, 3000)
		_, err = doText(t, e, op)
		must(t, err)
		file, err := e.File("/f")
		must(t, err)
		if file.Unfinished() != unfinished {
			t.Errorf("after %s, unfinished is %v", op, file.Unfinished())
		}
	}
}

func TestAFileHasRoomForOnlySoManyWriters(t *testing.T) {
	e := namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot())
	e.Begin(2, 2000)
	open := func(writer int) error {
		effect, err := doText(t, e, fmt.Sprintf(`patch{path:"/log" create:true save{writer:%d number:1}}`, writer))
		if err == nil && len(effect.Append(nil)) > 200 {
			t.Fatalf("writer %d has logged %d bytes", writer, len(effect.Append(nil)))
		}
		return err
	}
	for i := range api.MaxWriters {
		must(t, open(1+i))
	}
	if err := open(api.MaxWriters + 1); api.CodeOf(err) != api.Code_OVER_QUOTA {
		t.Fatalf("one writer too many got %v", err)
	}
	_, err := doText(t, e, `finish{path:"/log"}`)
	must(t, err)
	must(t, open(api.MaxWriters+1))
	file, err := e.File("/log")
	must(t, err)
	if file.NamedCount() != api.MaxWriters+1 { // One record says what has been forgotten.
		t.Errorf("the file has %d names", file.NamedCount())
	}
}

func TestAForgottenWritersAppendIsNotMadeAgain(t *testing.T) {
	for _, meanwhile := range []string{`finish{path:"/log"}`, `put /log -replace`, `mkdir /other`} {
		e, version := namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot()), uint64(1)
		do := func(op string) (namespace.Effect, error) {
			version++
			e.Begin(version, 1000)
			return doText(t, e, op)
		}
		add := func(writer, number, since uint64) (namespace.Effect, error) {
			const op = `patch{path:"/log" create:true edits{data:"x" append:true} ` +
				`save{writer:%d number:%d since:%d stage:RESTING}}`
			return do(fmt.Sprintf(op, ^writer, number, since))
		}
		const writers = api.MaxWriters + 10
		for writer := uint64(1); writer <= writers; writer++ {
			_, err := add(writer, 1, writer)
			must(t, err)
		}
		_, err := do(meanwhile)
		must(t, err)
		for writer := uint64(1); writer <= writers; writer++ {
			effect, err := add(writer, 1, writer)
			repeated := effect.Patched.GetResult() != api.Save_APPLIED
			if forgotten := writer <= 10; repeated == forgotten || (api.CodeOf(err) == api.Code_EXPIRED) != forgotten {
				t.Fatalf("after %s, the repeat of writer %d gave {%v}: %v", meanwhile, writer, effect.Patched, err)
			}
		}
		_, err = add(1, 2, 100)
		must(t, err)
	}
}
