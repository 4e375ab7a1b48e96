package api

import "time"

// MaxRuleLifetime is the longest time that a rule of expiry may have.
const MaxRuleLifetime = 100 * 365 * 24 * time.Hour

// Check refuses a rule that no tree can have. A rule with no time takes its path's rule away.
func (r *ExpiryRule) Check() error {
	switch afterMs := r.GetAfterMs(); {
	case r.GetPath() == "/":
		return Errorf(Code_INVALID, "/", "a rule is for a directory, and not for the whole tree")
	case afterMs != 0 && afterMs < 1000 || afterMs > MaxRuleLifetime.Milliseconds():
		return Errorf(Code_INVALID, r.GetPath(), "a rule's time is from a second to 100 years")
	}
	return nil
}
