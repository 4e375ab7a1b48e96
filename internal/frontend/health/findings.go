package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxLag is a few seconds of commits. Servers are not asked at the same instant, so a little lag means nothing.
	maxLag = 300
	// failingFor tells an outage from a run of bad luck.
	failingFor = time.Second
	// maxSkew is well beyond what a synchronized clock is ever off by, and what a slow answer makes it seem.
	maxSkew = 30 * time.Second
)

// Finding is something amiss, and what to do about it.
type Finding struct {
	Grave   bool   `json:"grave"` // clients are failing
	Problem string `json:"problem"`
	Advice  string `json:"advice"`
}

func (c Cluster) any(test func(Server) bool) bool { return slices.ContainsFunc(c.Servers, test) }

// examine returns what is amiss, the grave first.
func (c Cluster) examine() []Finding {
	if !c.any(func(s Server) bool { return s.Err == nil }) {
		return []Finding{c.examineSilence()}
	}
	if c.any(func(s Server) bool { return s.Status.GetStoppedByRecovery() }) {
		return []Finding{{
			Grave: true, Problem: "this cluster has stopped for good, because 'coppice recover' was run on its bucket",
			Advice: "Send clients to the recovered cluster, shut the stopped servers down, and revoke their credentials for the store. " +
				`If there is no such cluster, see "A lost register" in docs/operate/troubleshooting.md.`,
		}}
	}
	for _, s := range c.Servers {
		if evidence := s.Status.GetRolledBack(); evidence != "" {
			return []Finding{{
				Grave: true, Problem: "this cluster has stopped, because the members' disks are older than the bucket: " + evidence,
				Advice: `The bucket still has the later writes. Bring them back with 'coppice recover': see "A lost register" in docs/operate/troubleshooting.md.`,
			}}
		}
	}
	all := []Finding{c.examineFormat(), c.examineSpace(), c.examineRegister()}
	for _, s := range c.Servers {
		all = append(all, c.examineServer(s), cmp.Or(c.examineStore(s), examineWrites(s)), examineClock(s), examineRetention(s), examineCheckpoints(s), examineDamage(s))
		all = append(all, c.examineRelease(s), examineSpeed(s))
	}
	all = append(all, c.examineUpkeep()...)
	all = append(all, c.examineTokens()...)
	all = append(all, c.examineExpiry()...)
	all = append(all, c.examineProbes()...)
	all = append(all, c.examineShortRetention(), c.examineSkippedWrites())
	all = append(all, c.examineFailedSaves()...)
	var grave, other []Finding
	for _, f := range append(all, c.examineCollection()) {
		if f.Grave {
			grave = append(grave, f)
		} else if f != fine {
			other = append(other, f)
		}
	}
	return append(grave, other...)
}

// fine is what an examination finds if nothing is amiss.
var fine Finding

func (c Cluster) examineSilence() Finding {
	if c.any(func(s Server) bool { return api.CodeOf(s.Err) == api.Code_DENIED }) {
		return Finding{Grave: true, Problem: "the servers refuse this token", Advice: "Check COPPICE_TOKEN."}
	}
	return Finding{
		Grave: true, Problem: "no server answers",
		Advice: "Check COPPICE_SERVER and COPPICE_CA, the network, and that the servers are running.",
	}
}

func (c Cluster) examineRegister() Finding {
	switch {
	case c.Members == 0 && c.any(func(s Server) bool { return s.Status.GetReady() }):
		return Finding{
			Grave: true, Problem: "no member of the register answers, so writes and linearizable reads are refused",
			Advice: "Start the members with their disks as they are, or mend the network. Nothing is lost meanwhile. " +
				`If they are gone for good, see "A lost quorum" in docs/operate/troubleshooting.md, and the sections after it.`,
		}
	case c.Members == 0:
		return Finding{
			Grave: true, Problem: "the servers have no tree",
			Advice: "For a new cluster, run 'coppice init --peers'. If the bucket has a tree, do not: " +
				"start its members, or if their disks are gone for good, run 'coppice recover'.",
		}
	case c.Members > 0 && !c.Quorum:
		return Finding{
			Grave: true, Problem: "writes and linearizable reads are refused: " + c.waiting,
			Advice: "Start the missing members with their disks as they are, and restart no other. Nothing is lost meanwhile. " +
				`If they are gone for good, see "A lost quorum" in docs/operate/troubleshooting.md, and the sections after it.`,
		}
	case !c.awaitsUpgrade() && !c.any(func(s Server) bool { return s.Status.GetCommitting() || s.Err != nil }):
		return Finding{
			Grave: true, Problem: "no server is committing",
			Advice: "This passes within seconds, unless the leader cannot write to the store: see its log.",
		}
	case c.Voters < c.Members && c.Voters == c.Members/2+1:
		return Finding{Problem: "one more failure would lose the quorum: " + c.waiting, Advice: "Stop no other member until they all vote again."}
	case c.any(func(s Server) bool { return s.Err == nil && s.Member != nil && !s.Member.GetVotes() }):
		return Finding{Problem: "not every member votes: " + c.waiting, Advice: "Stop no other member until they all vote again."}
	case c.waiting != "" && !c.any(func(s Server) bool { return s.Status.GetCommitter() == "" }): // Such a server has a finding of its own.
		return Finding{Problem: c.waiting, Advice: "Stop no member meanwhile. If it lasts, check the network between the servers."}
	}
	return fine
}

func (c Cluster) examineServer(s Server) Finding {
	switch {
	case s.Err != nil && !c.Quorum: // the register's finding has named it, and it must not be wiped lightly
	case s.Err != nil:
		return Finding{
			Problem: s.Address + " does not answer",
			Advice:  `Start it again. If it is gone for good, see "Replacing a node" in docs/operate/routine.md.`,
		}
	case !s.Status.GetReady() && c.Quorum && s.Status.GetCheckingDisks():
		return Finding{
			Problem: s.Address + " is checking that the members' disks are not older than the bucket",
			Advice:  "Wait. That takes a little longer than the store hides a new object.",
		}
	case !s.Status.GetReady() && c.Quorum:
		return Finding{
			Problem: s.Address + " has not loaded the tree",
			Advice:  "Wait for it to read the newest commits. If that lasts, its log says what it waits for.",
		}
	case s.Status.GetCommitter() == "" && c.Quorum:
		return Finding{
			Problem: s.Address + " knows of no committer, so it refuses writes and linearizable reads",
			Advice:  "Check the network between it and the members. If it has been removed from them, stop it.",
		}
	case s.Status.GetStuck() != "":
		return Finding{
			Problem: s.Address + " cannot read the newest commits, so it refuses linearizable reads: " + s.Status.GetStuck(),
			Advice:  `Check its way to the store and to the committer. If every server says so, see "No server can start" in docs/operate/troubleshooting.md.`,
		}
	case s.lags():
		return Finding{
			Problem: fmt.Sprintf("%s is %d versions behind", s.Address, s.Lag),
			Advice:  "Its reads are slow, never wrong. Check its processor, its memory, and its way to the store and to the committer.",
		}
	}
	return fine
}

func (s Server) storeFailing() time.Duration {
	return time.Duration(s.Status.GetStore().GetFailingMs()) * time.Millisecond
}

func (c Cluster) examineStore(s Server) Finding {
	store := s.Status.GetStore()
	failing := s.storeFailing()
	switch {
	case store.GetTrouble() != "":
		return Finding{
			Grave:   c.Committer == "",
			Problem: fmt.Sprintf("%s neither commits nor signs uploads: %s", s.Address, store.GetTrouble()),
			Advice:  "Mend the store or its rights, and the server comes back by itself. If a setting is wrong, correct it and restart the server.",
		}
	case failing >= failingFor:
		return Finding{
			Grave:   s.Status.GetCommitting() || c.Committer == "",
			Problem: fmt.Sprintf("the store has failed every request of %s for %v", s.Address, failing.Round(time.Second)),
			Advice:  "Check the store, this server's credentials for it, and the network between them. The server's log has the error.",
		}
	}
	return fine
}

func examineClock(s Server) Finding {
	seconds, direction := s.Status.GetClockAheadMs()/1000, "ahead of"
	if seconds < 0 {
		seconds, direction = -seconds, "behind"
	}
	if float64(seconds) < maxSkew.Seconds() {
		return fine
	}
	return Finding{
		Problem: fmt.Sprintf("the clock of %s is %d s %s the time that the members and the store agree on", s.Address, seconds, direction),
		Advice:  "Commits are dated by the agreed time, so nothing expires early. Set the clock before a second one goes wrong.",
	}
}

// examineRetention names a flag of a server that is not what the tree keeps.
func examineRetention(s Server) Finding {
	asked, kept := s.Status.GetAskedRetention(), s.Status.GetRetention()
	differs := func(flag string, askedMs, keptMs uint64) Finding {
		if askedMs == 0 || keptMs == 0 || askedMs == keptMs {
			return fine
		}
		want, have := time.Duration(askedMs)*time.Millisecond, time.Duration(keptMs)*time.Millisecond
		return Finding{
			Problem: fmt.Sprintf("%s was started with %s %v, but the tree's is %v", s.Address, flag, want, have),
			Advice: fmt.Sprintf("The tree's holds. Change the flag, or run 'coppice gc %s %v'. "+
				"A server whose flag is longer lengthens the tree's when it starts.", flag, want),
		}
	}
	return cmp.Or(differs("--trash", asked.GetTrashMs(), kept.GetTrashMs()), differs("--history", asked.GetHistoryMs(), kept.GetHistoryMs()))
}

// examineShortRetention names a retention that was shortened, as for a full bucket, and that no server's flag asks for.
func (c Cluster) examineShortRetention() Finding {
	short := func(flag string, ms func(*api.Retention) uint64, usual time.Duration) Finding {
		if c.any(func(s Server) bool { return ms(s.Status.GetAskedRetention()) != 0 }) {
			return fine
		}
		for _, s := range c.Servers {
			if kept := time.Duration(ms(s.Status.GetRetention())) * time.Millisecond; kept > 0 && kept < usual {
				return Finding{
					Problem: fmt.Sprintf("the tree's %s is only %v, where %v is usual", flag, kept, usual),
					Advice: fmt.Sprintf("Set it back with 'coppice gc %s %v'. If it is meant to stay, start the "+
						"servers with %[1]s %[3]v.", flag, usual, kept),
				}
			}
		}
		return fine
	}
	return cmp.Or(
		short("--trash", (*api.Retention).GetTrashMs, api.DefaultTrash),
		short("--history", (*api.Retention).GetHistoryMs, api.DefaultHistory),
	)
}

func (c Cluster) examineCollection() Finding {
	if c.any(func(s Server) bool { return s.Status.GetCollectionOff() }) {
		return Finding{Problem: "collection is off, so the bucket only grows", Advice: "Once 'coppice fsck' is clean, run 'coppice gc --resume'."}
	}
	if c.any(func(s Server) bool { return s.Status.GetBackups() > 0 }) {
		return Finding{Problem: "a backup holds collection off, so the bucket only grows", Advice: "Collection resumes by itself when the backup ends, or soon after it dies."}
	}
	return fine
}
