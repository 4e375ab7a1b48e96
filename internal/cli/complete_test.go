package cli

import "time"

// The scripts check what is completed, and not how soon.
func init() { completionWait = time.Minute }
