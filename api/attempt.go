package api

import "fmt"

// AttemptHeader is the metadata in which a call of administration has its Attempt.
const AttemptHeader = "coppice-attempt"

const attemptFormat = "%x %d %d"

// Attempt names one try at a change of administration, so that the change is made once however often it is sent.
// A repeat whose Since is older than the outcomes that servers remember fails as EXPIRED.
type Attempt struct {
	// These two are as in a Write, and the same in every try.
	Client []byte
	Since  uint64
	Number uint64 // The first try has 1.
}

func (a Attempt) String() string { return fmt.Sprintf(attemptFormat, a.Client, a.Since, a.Number) }

// ParseAttempt undoes String.
func ParseAttempt(text string) (a Attempt, _ error) {
	_, err := fmt.Sscanf(text, attemptFormat, &a.Client, &a.Since, &a.Number)
	if err != nil || len(a.Client) != ClientSize || a.Number == 0 {
		return Attempt{}, Errorf(Code_INVALID, "", "the header %s is malformed", AttemptHeader)
	}
	return a, nil
}
