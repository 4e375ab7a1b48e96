package api

import "errors"

// Ack is a tree's rule for when a write is answered, by the name that people use. It can be the value of a flag.
type Ack string

// The rules.
const (
	AckStored     Ack = "stored"     // A write is answered once the bucket has it. This is the default.
	AckReplicated Ack = "replicated" // It is answered once most of the members' disks have it.
)

// AckUsage describes a flag that takes an Ack.
const AckUsage = "when writes are answered: stored, as in a new tree, or replicated; see 'coppice ack --help'"

// AckOf returns the name of a rule.
func AckOf(replicated bool) Ack {
	if replicated {
		return AckReplicated
	}
	return AckStored
}

// Set takes the name of a rule.
func (a *Ack) Set(name string) error {
	if Ack(name) != AckStored && Ack(name) != AckReplicated {
		return errors.New("the rule must be stored or replicated")
	}
	*a = Ack(name)
	return nil
}

func (a *Ack) String() string { return string(*a) }

// Type names the value in a command's help.
func (*Ack) Type() string { return "RULE" }

// Stored returns a version, up to the write's own, that the bucket had when it was answered.
func (o *Outcome) Stored() uint64 { return o.GetVersion() - o.GetUnstored() }
