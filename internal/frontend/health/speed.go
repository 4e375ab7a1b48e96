package health

import (
	"fmt"
	"time"
)

// slowRegister is the median round trip, or sync, beyond which the register and not the store sets a write's time.
const slowRegister = 100 * time.Millisecond

// examineSpeed says whether a server slows its clients or all writes, or has given up the lead because it did.
func examineSpeed(s Server) Finding {
	roundTrip := time.Duration(s.Member.GetRoundTripUs()) * time.Microsecond
	sync := time.Duration(s.Member.GetSyncUs()) * time.Microsecond
	const checkMachine = "Check its load, and its network."
	switch {
	case s.Status.GetUnsteady() != "":
		return Finding{
			Problem: s.Address + " stutters or loses packets, so its clients go elsewhere: " + s.Status.GetUnsteady(),
			Advice:  "Check its machine's load, any quota on its processor, and its network. Clients come back by themselves.",
		}
	case s.Member.GetGaveWay() != "":
		return Finding{
			Problem: s.Address + " gave up the lead in the last few minutes: " + s.Member.GetGaveWay(),
			Advice:  checkMachine,
		}
	case s.Member.GetLeads() && roundTrip > slowRegister:
		return Finding{
			Problem: fmt.Sprintf("the leader, %s, takes %v to hear from a quorum",
				s.Address, roundTrip.Round(time.Millisecond)),
			Advice: "Every write and linearizable read waits for that. " + checkMachine,
		}
	case sync > slowRegister:
		return Finding{
			Problem: fmt.Sprintf("%s takes %v to sync its disk", s.Address, sync.Round(time.Millisecond)),
			Advice:  "Every write waits for most of the members' disks. Give its --data a faster disk, or a quieter one.",
		}
	}
	return fine
}
