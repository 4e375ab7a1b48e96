package history

import (
	"fmt"
	"slices"
	"time"
)

// Rule names a promise that a history can break.
type Rule string

// The rules.
const (
	RealTimeRule  Rule = "real time"        // versions follow the order of returns and calls
	OwnWritesRule Rule = "read your writes" // a lagging read is no older than what its client was told
	OutcomeRule   Rule = "outcome"          // a write is applied once, or refused, as the model does it
	CycleRule     Rule = "cycle"
	GuardRule     Rule = "guard" // nothing unseen is destroyed
	ReadRule      Rule = "read"  // a read shows one whole version
	WatchRule     Rule = "watch"
	TrashRule     Rule = "trash"
	HoldRule      Rule = "hold" // a named or pinned version stays as it is
	ExpiryRule    Rule = "expiry"
	ErrorRule     Rule = "error" // nothing is called corrupt, or fails for no reason
	LinearRule    Rule = "linearizability"
	AuditRule     Rule = "audit"    // what was there at the end of a history is still there
	ProgressRule  Rule = "progress" // all is answered once the faults stop
)

// Violation is an answer that a correct tree would not have given.
type Violation struct {
	Rule   Rule
	Record *Record // where it showed, if that is known
	Detail string
}

func (v Violation) String() string {
	if v.Record == nil {
		return fmt.Sprintf("%s: %s", v.Rule, v.Detail)
	}
	return fmt.Sprintf("%s: %s: %v", v.Rule, v.Detail, v.Record)
}

// Conditions say how long the servers promise to keep versions and trash. Zero
// promises nothing, as is right if their clocks cannot be trusted.
type Conditions struct{ History, Trash time.Duration }

// Check judges a history, in which no call may be under way.
func (h *History) Check(conditions Conditions) []Violation {
	rules := newRules(h.records, conditions)
	_, unexplained := replayed(h.records, rules)
	return append(rules.check(), unexplained...)
}

// CheckLinearizable is a second opinion, which believes no version number. It
// reports whether it could be given: not of a history that restores anything.
func (h *History) CheckLinearizable() (violations []Violation, checked bool) {
	if slices.ContainsFunc(h.records, restores) {
		return nil, false
	}
	// Eight doubts at once have too many orders to try. So the replay's is tried first, but on no trust.
	order, _ := replayed(h.records, newRules(h.records, Conditions{}))
	if order != nil && linearizable(following(order, operations(h.records))) == nil {
		return nil, true
	}
	return linearizable(operations(h.records)), true
}
