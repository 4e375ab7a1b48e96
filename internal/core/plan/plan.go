// Package plan works out, once for each write, what it touches: its paths, the rights that it needs, and its cost.
//
// The table in step.go is the one place that knows this of each kind of operation. The server, the checks of
// rights and the committer all go by the result, and look into an operation only to carry it out.
package plan

import (
	"cmp"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// shortPath is the most levels that the path of a one-step write may have.
const shortPath = 64

// Plan is what can be said of a write without looking at a tree.
type Plan struct {
	Steps []Step
	// Traits has each trait that any step has.
	Traits Traits

	// The rest says how the write can be applied beside others. If it has bases, only Bind sets that.

	// OneStep says that the write is guards and then one change to the tree alone, on a short path. Most are.
	// Those fail before they change anything, so they need no undo.
	OneStep bool
	// Local says that it is one step, or guards and then a few that only make entries or set their metadata.
	Local  bool
	Scope  namespace.Scope  // All that a local write reads or changes is here.
	Growth namespace.Totals // This is the most that it adds.
}

// Of returns the plan of a write's operations. It goes on referring to them.
func Of(ops []*api.Op) Plan {
	p := Plan{Steps: make([]Step, len(ops))}
	for i, op := range ops {
		p.Steps[i] = StepOf(op)
		p.Traits |= p.Steps[i].Traits
	}
	if !p.Traits.Has(Based) {
		p.findScope()
	}
	return p
}

// maxLocalSteps bounds the work that is thrown away if a local write turns out to need the draft to itself.
const maxLocalSteps = 256

// findScope sets Local and what goes with it. The paths must be full ones.
func (p *Plan) findScope() {
	if len(p.Steps) == 0 {
		return
	}
	oneStep, onlyAdds := true, len(p.Steps) <= maxLocalSteps
	last := &p.Steps[len(p.Steps)-1]
	for i := range p.Steps {
		s := &p.Steps[i]
		if s.Op.GetGuard() != nil && !oneStep {
			return // A guard looks from the root, which does not show the earlier steps yet.
		}
		if s.Op.GetGuard() != nil && s != last {
			continue
		}
		oneStep = oneStep && s == last
		onlyAdds = onlyAdds && s.At.Use != Vacates && s.Op.GetPatch() == nil
		if !s.Traits.Has(Simple) || deep(s.At.Path) || deep(s.To.Path) || (!oneStep && !onlyAdds) {
			return
		}
	}
	p.OneStep, p.Local, p.Scope = oneStep, true, namespace.ScopeOf(last.At.Path)
	for i := range p.Steps {
		s := &p.Steps[i]
		guard := s.Op.GetGuard()
		if guard != nil && !guard.GetUnchanged() && api.Within(last.At.Path, guard.GetPath()) {
			continue // It asks only how the way to the scope came there, which no write beside this one can change.
		}
		if guard == nil {
			p.Growth = p.Growth.Plus(namespace.Growth(s.Op))
		}
		for place := range s.Places() {
			if place != &last.At {
				p.Scope = p.Scope.With(place.Path)
			}
		}
	}
}

// Part returns the plan that one operation of a bound write would have by itself.
func (p *Plan) Part(index int) Plan {
	part := Plan{Steps: p.Steps[index : index+1], Traits: p.Steps[index].Traits}
	part.findScope()
	return part
}

func deep(path string) bool { return len(path) > 2*shortPath && strings.Count(path, "/") > shortPath }

// Places yields those of all the steps, in order.
func (p *Plan) Places() iter.Seq[*Place] {
	return func(yield func(*Place) bool) {
		for i := range p.Steps {
			for place := range p.Steps[i].Places() {
				if !yield(place) {
					return
				}
			}
		}
	}
}

// LastPath returns the path that an outcome describes, or "" if the write has none.
func (p *Plan) LastPath() (path string) {
	for place := range p.Places() {
		path = place.Path
	}
	return path
}

// ClosesCommit reports whether the write names or pins its own version, and does something else too.
func (p *Plan) ClosesCommit() bool { return len(p.Steps) > 1 && p.Traits.Has(KeepsOwnVersion) }

// Bytes returns about how much of a batch's memory the write takes.
func (p *Plan) Bytes() int {
	const perOp = 128        // This is about what a path and an entry come to.
	const perPatch = 2 << 10 // An edit may copy a small file whole.
	size := perOp
	for i := range p.Steps {
		op := p.Steps[i].Op
		if put := op.GetPut(); put.GetData() != nil && put.GetMetadata() == nil {
			size += perOp + len(put.GetPath()) + len(put.GetData()) // This is the usual case, and cheaper.
		} else {
			size += perOp + proto.Size(op)
		}
		if len(op.GetPatch().GetEdits()) > 0 {
			size += perPatch
		}
	}
	return size
}

// Bind changes the operations so that each path that has a base is a full one.
// The bases stay, so that their ids can be checked. A plan must be unbound before it is bound again.
func (p *Plan) Bind() {
	for i := range p.Steps {
		p.Steps[i].bind()
	}
	p.findScope()
}

// Unbind gives the operations back the paths that they had before Bind. The plan itself keeps the full ones.
func (p *Plan) Unbind() {
	for i := range p.Steps {
		p.Steps[i].unbind()
	}
}

func (s *Step) bind() {
	for place := range s.Places() {
		if place.Base != nil {
			place.sent = place.Path
			place.Path = api.Beneath(place.Base.GetPath(), place.sent)
			*place.field = place.Path
		}
	}
}

func (s *Step) unbind() {
	for place := range s.Places() {
		if place.Base != nil {
			*place.field = place.sent
		}
	}
}

// CheckBound refuses an operation whose bases are malformed, or which check refuses once it is bound to their paths.
// It leaves op as it was.
func CheckBound(op *api.Op, check func(*api.Op) error) error {
	if op.GetBase() == nil && op.GetToBase() == nil {
		return check(op)
	}
	step := StepOf(op)
	if op.GetBase() != nil && op.GetCopy().GetAt().GetWhich() != nil {
		return api.Errorf(api.Code_INVALID, "", "a copy from another version needs the full path of its source")
	}
	for _, place := range []*Place{&step.At, &step.To} {
		if place.Base == nil {
			continue
		}
		if place.Path == "" {
			return api.Errorf(api.Code_INVALID, "", "the operation has a base, and no path that starts from it")
		}
		if err := cmp.Or(place.Base.Check(), api.CheckPath(place.Path)); err != nil {
			return err
		}
	}
	step.bind()
	defer step.unbind()
	return check(op)
}
