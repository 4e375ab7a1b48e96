//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// standard are the scenarios of a default run, the longest first. They stay within the documented
// assumptions, all the loads run throughout, and every promise must hold.
var standard = []scenario{
	{"clients", options{}, func(r *run) { clientFaults(r, 1) }},
	{"outage", options{trash: 150 * time.Second}, outage},
	{"hidden", options{trash: 150 * time.Second}, hidden},
	{"stalls", options{}, stalls},
	{"five", options{members: 5}, func(r *run) { mixed(r, 10, 2) }},
	{"members", options{}, func(r *run) { members(r, 6) }},
	{"tls", options{tls: true, follower: true}, func(r *run) { rollingRestart(r); mixed(r, 8, 1) }},
	{"servers", options{}, servers},
	{"collector", options{history: 2 * time.Second, trash: 30 * time.Second, flags: []string{"--checkpoint-every=500ms", "--gc-every=500ms", "--cache=4"}}, collector},
	{"mixed", options{}, func(r *run) { mixed(r, 12, 1) }},
	{"recover", options{trash: 150 * time.Second}, recovery},
	{"backup", options{}, backup},
	{"gaps", options{idle: true, store: "calm", history: time.Hour, trash: time.Hour}, gaps},
	{"calm", options{}, func(*run) { sleep(45) }},
	{"handovers", options{idle: true}, handovers},
}

// further are like the standard scenarios, but run only if they are asked for.
var further = []scenario{
	{"backups", options{}, backups},
	{"follow", options{}, follow},
	{"take-overs", options{}, takeOvers},
	{"kernel-names", options{kernelNames: true}, func(r *run) { takeOverEach(r); leased(r); mixed(r, 6, 1) }},
	{"no-timeout", options{noTimeouts: true, trash: 150 * time.Second}, func(r *run) { outage(r); mixed(r, 8, 1) }},
	{"waits", options{sdkOnly: true, onlyLoads: "^$"}, waits},
	{"leased", options{crowd: 4, onlyLoads: "^quiet$"}, func(r *run) { leased(r); leased(r); servers(r) }},
	{"vouched", options{crowd: 4, flags: []string{"--crowd=1"}, trash: 150 * time.Second, onlyLoads: "^walks$"}, vouched},
	{"first-walks", options{crowd: 4, flags: []string{"--crowd=1"}, store: "calm", onlyLoads: "^walks$"}, func(*run) { sleep(15) }},
	{"announced", options{flags: []string{"--crowd=1"}}, func(r *run) { mixed(r, 8, 1) }},
	{"kept", options{idle: true, store: "calm", history: time.Hour}, kept},
	{"tasks", options{crowd: 4, onlyLoads: "^tasks$"}, func(r *run) { servers(r); mixed(r, 6, 1) }},
	{"lost-disks", options{idle: true, ack: "replicated", history: time.Hour}, lostDisks},
	{"scratch", options{trash: time.Hour, onlyLoads: "^$"}, scratch},
	{"mount-kills", options{}, mountKills},
	{"rot", options{flags: []string{"--cache=4", "--disk-cache=64MiB"}}, rot},
	{"short", options{store: "calm", history: time.Hour, trash: time.Hour, alwaysTroubled: true, onlyLoads: "^(cells|keeper0|doors|appends|displace|versions)$"}, short},
	{"disks", options{}, disks},
	{"full-disks", options{sdkOnly: true, flags: []string{"--cache=4", "--disk-cache=64MiB"}}, fullDisks},
	{"full-spool", options{store: "calm", history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, fullSpool},
	{"expiry", options{history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, expiry},
	{"habits", options{history: time.Minute, sdkOnly: true, onlyLoads: "^writers$"}, habits},
	{"greed", options{sdkOnly: true, onlyLoads: "^(cells|writers)$", flags: []string{"--token-memory=64", "--token-watchers=500", "--token-calls=2000", "--token-leases=2000"}}, greed},
	{"signals", options{history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, signals},
	{"flock-changes", options{history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, flockChanges},
	{"silent-store", options{history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, silentStore},
	{"failed-saves", options{history: time.Hour, sdkOnly: true, onlyLoads: "^writers$"}, failedSaves},
	{"slow-deletes", options{store: "calm", flags: []string{"--cadence=400ms"}, onlyLoads: "^$"}, slowDeletes},
	{"downtime", options{store: "calm", history: 2 * time.Second, sdkOnly: true, onlyLoads: "^$"}, downtime},
	{"imports", options{sdkOnly: true, onlyLoads: "^writers$"}, imports},
	{"damaged-backup", options{store: "calm", idle: true}, damagedBackup},
	{"new-keys", options{tls: true, follower: true}, newKeys},
	{"clocks", options{clocks: true, sdkOnly: true}, clocks},
	{"pile", options{pile: 600_000, flags: []string{"--cache=16", "--disk-cache=64MiB"}, sdkOnly: true}, func(r *run) { sleep(20); mixed(r, 14, 1) }},
	{"crowd", options{crowd: 60, pile: 120_000, flags: []string{"--cadence=150ms"}}, func(r *run) { mixed(r, 14, 1) }},
	{"flapping", options{follower: true, history: 5 * time.Second}, flapping},
	{"one-link", options{}, oneLink},
	{"zombies", options{}, zombies},
	{"slow-store", options{trash: 5 * time.Minute}, slowStore},
}

// stalls stops writes for about ten seconds at a time, in each way that leaves the clients alone.
func stalls(r *run) {
	for range 2 {
		r.fault("the store fails every request", func() { defer r.store.set("outage", true)(); sleep(10) })
		sleep(4)
		r.fault("the store hangs", func() { r.store.pause(); sleep(10); r.store.resume() })
		sleep(4)
		r.fault("the servers are cut off from the store", func() { defer r.net.part(&r.store.proc, r.servers...)(); sleep(10) })
		sleep(4)
		r.fault("two members are paused", func() {
			c, o := r.roles()
			victims := []*server{oneOf(r.rng, c, o[0]), o[1]}
			each(victims, (*server).pause)
			sleep(0.1)
			r.noQuorum(10 * time.Second)
			left := without(without(r.peers, victims[0]), victims[1])[0]
			ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
			defer cancel()
			if _, err := r.sticky[left.n].Fork().Lagging().Stat(ctx, "/"); err != nil {
				r.violation("P30 a lagging read needs a quorum", "%v", err)
			}
			each(victims, (*server).resume)
		})
		sleep(4)
	}
}

func servers(r *run) {
	r.fault("kill the committer", func() { c, _ := r.roles(); harm(r, c, kill, 3)() })
	r.fault("pause the committer", func() { c, _ := r.roles(); harm(r, c, pause, 3)() })
	for _, seconds := range []float64{3, 3, 12} {
		r.fault("cut the committer off", func() { c, _ := r.roles(); harm(r, c, isolate, seconds)() })
		sleep(2)
	}
	r.fault("pause a follower", func() { _, o := r.roles(); harm(r, o[0], pause, 12)() })
	r.fault("clients' connections break again and again", func() {
		for range 15 {
			r.net.hangUp(func(from, to *proc) bool { return !among(r.servers, from) && among(r.servers, to) })
			sleep(0.3 + r.rng.Float64())
		}
	})
	r.fault("an old disk and a laggard, with the committer dead", func() { oldDisk(r) })
	sleep(2)
	r.fault("an empty disk", func() { c, _ := r.roles(); harm(r, c, wipe, 2)() })
	r.fault("one member is dead, and another restarts cleanly", func() {
		c, o := r.roles()
		defer harm(r, o[0], kill, 3)()
		c.signal(syscall.SIGTERM)
		if c.start(); !r.serves(time.Minute) {
			r.violation("P29 a member that stopped cleanly does not rejoin", "%s", r.advice())
		}
	})
	r.fault("one member is dead, and another crashes", func() {
		c, o := r.roles()
		defer harm(r, o[0], kill, 3)()
		c.restart()
		if !r.serves(time.Minute) {
			r.violation("P29 a member whose process crashed does not rejoin", "%s", r.advice())
		}
	})
	r.fault("kill all", func() { each(r.peers, (*server).kill); each(r.peers, (*server).start) })
	sleep(3)
}

// short is the scenario that CI runs. A slow machine must not fail it, so nothing expires, the store hides nothing,
// and no load has a verdict that rests on a timer. Any call may fail for want of service, if it says truly what it did.
func short(r *run) {
	r.fault("kill the committer", func() { c, _ := r.roles(); harm(r, c, kill, 2)() })
	r.fault("cut the committer off", func() { c, _ := r.roles(); harm(r, c, isolate, 4)() })
	r.fault("clients' connections break again and again", func() {
		for range 10 {
			r.net.hangUp(func(from, to *proc) bool { return !among(r.servers, from) && among(r.servers, to) })
			sleep(0.3)
		}
	})
	r.fault("kill all", func() { each(r.peers, (*server).kill); each(r.peers, (*server).start) })
	sleep(2)
}

// clientFaults harms the mounts and endpoints. Twelve seconds outlast a mount's lease.
func clientFaults(r *run, rounds int) {
	for range rounds {
		for _, m := range []*mount{r.mounts[0], oneOf(r.rng, r.mounts[1:3]...)} { // without locks, and with
			for kind, name := range clientHarms {
				r.fault(m.name()+" "+name, func() { harmClient(r, m, kind, 12)() })
				sleep(3)
			}
		}
	}
}

var clientHarms = []string{"is killed", "is paused", "is cut off", "hears no answers", "is cut off from the store", "is stopped"}

// harmClient does one thing to a mount and to an endpoint for a while, and returns what ends it.
func harmClient(r *run, m *mount, kind int, seconds float64) (end func()) {
	e := oneOf(r.rng, r.endpoints...)
	victim := func(p *proc) bool { return p == &m.proc || p == &e.proc }
	r.note("%s %s, and so is %s", m.name(), clientHarms[kind], e.name())
	over, back := m.harmed.begin(), func() {}
	if clientHarms[kind] != "is cut off from the store" {
		back = m.away.begin()
	}
	switch kind {
	case 0:
		m.crash()
		e.kill()
		end, seconds = func() { m.start(); e.start() }, seconds/6
	case 1:
		m.pause()
		e.pause()
		end = func() { m.resume(); e.resume() }
	case 2:
		end = r.net.cut(func(from, to *proc) bool { return victim(from) || victim(to) })
	case 3:
		heal := r.net.cut(func(from, to *proc) bool { return victim(to) && from != &r.store.proc })
		end = func() { r.net.hangUp(func(from, to *proc) bool { return victim(from) }); heal() }
	case 4:
		end = r.net.cut(func(from, to *proc) bool { return victim(from) && to == &r.store.proc })
	case 5:
		m.life.Add(1)
		m.signal(syscall.SIGTERM)
		e.signal(syscall.SIGTERM)
		end, seconds = func() { m.start(); e.start() }, 0
	}
	sleep(seconds)
	undo := end
	return func() { undo(); back(); over() }
}

// rollingRestart follows the book, so it explains no error.
func rollingRestart(r *run) {
	for _, s := range r.servers {
		s.signal(syscall.SIGTERM)
		s.start()
		r.mustCLI("status", "--wait", "5m")
		r.count("faults")
		sleep(2)
	}
	r.say("a rolling restart")
}

// oldDisk leaves the newest writes on the dead committer alone. The other two must wait for it.
func oldDisk(r *run) {
	c, o := r.roles()
	heal := r.net.isolate(o[1])
	restore := o[0].backUp()
	sleep(3)
	c.kill()
	o[0].kill()
	restore()
	o[0].start()
	heal()
	r.noQuorum(6 * time.Second)
	c.start()
}

func outage(r *run) {
	r.fault("70 s without the store, and every server killed in them", func() {
		defer r.store.set("outage", true)()
		sleep(20)
		each(r.peers, (*server).restart)
		sleep(50)
	})
	sleep(8)
	r.fault("the store and every server killed at once", func() {
		r.store.kill()
		each(r.peers, (*server).restart)
		sleep(10)
		r.store.start()
	})
	sleep(8)
	r.fault("the store's disk takes no write for 20 s", func() { r.store.diskFull(true); sleep(20); r.store.diskFull(false) })
	sleep(5)
}

func hidden(r *run) {
	defer r.faults.begin()()
	undo := r.store.set("hidden", time.Minute)
	r.store.set("list_lag", 90*time.Second)
	sleep(15)
	r.fault("404s for a minute: kill the committer", func() { c, _ := r.roles(); c.restart() })
	sleep(10)
	r.fault("404s for a minute: kill a mount", func() { harmClient(r, r.mounts[1], 0, 6)() })
	sleep(5)
	r.fault("404s for a minute: kill all", func() { each(r.peers, (*server).kill); each(r.peers, (*server).start) })
	undo()
	sleep(5)
}

// collector kills and pauses servers while a collection that was asked for is under way, and history is 2 s.
func collector(r *run) {
	var asked sync.WaitGroup
	defer asked.Wait() // or one of them would end the audit's collection
	r.store.set("hidden", time.Second)
	r.store.set("list_lag", 3*time.Second)
	for range 12 {
		s, wait, kind := r.peers[r.rng.IntN(3)], r.rng.Float64()*2, r.rng.IntN(4)
		r.fault(fmt.Sprint([]string{"kill", "kill all", "pause for 8 s", "wipe"}[kind], " during gc"), func() {
			sleep(2)
			asked.Go(func() { r.cli("gc", "--timeout", "20s") })
			switch sleep(wait); kind {
			case 0:
				s.restart()
			case 1:
				each(r.peers, (*server).kill)
				each(r.peers, (*server).start)
			case 2:
				s.pause()
				sleep(8)
				s.resume()
			case 3:
				s.kill()
				s.wipe()
				s.start()
			}
		})
	}
}

func disks(r *run) {
	r.fault("the committer's disk fails", func() { c, _ := r.roles(); c.diskFull(true); sleep(6); c.diskFull(false) })
	r.fault("two disks fail", func() {
		c, o := r.roles()
		c.diskFull(true)
		o[0].diskFull(true)
		sleep(8)
		c.diskFull(false)
		o[0].diskFull(false)
	})
	r.fault("all disks fail", func() {
		each(r.peers, func(s *server) { s.diskFull(true) })
		sleep(8)
		each(r.peers, func(s *server) { s.diskFull(false) })
	})
	r.fault("one disk fails, and another member restarts", func() {
		c, o := r.roles()
		o[0].diskFull(true)
		sleep(2)
		c.restart()
		sleep(10)
		o[0].diskFull(false)
	})
	r.fault("an old disk and a laggard, with the committer dead", func() { oldDisk(r) })
	r.fault("an old disk while another member is paused", func() {
		c, o := r.roles()
		restore := c.backUp()
		sleep(3)
		o[0].pause()
		sleep(3)
		c.kill()
		restore()
		c.start()
		sleep(8)
		o[0].resume()
	})
	r.fault("all are killed, and one returns with a copy of another's disk", func() {
		each(r.peers, (*server).kill)
		check(exec.Command("cp", r.peers[0].data+"/register", r.peers[1].data).Run())
		each(r.peers, (*server).start)
	})
	r.fault("all lose power", func() {
		each(r.peers, (*server).kill)
		each(r.peers, func(s *server) { check(os.RemoveAll(s.memory())) })
		each(r.peers, (*server).start)
	})
	r.fault("two are down, and one of those returns 20 s before the other", func() {
		c, o := r.roles()
		c.kill()
		o[0].kill()
		r.noQuorum(5 * time.Second)
		c.start()
		sleep(20)
		o[0].start()
	})
}

// members replaces members by the book, and meanwhile kills, pauses or cuts off one.
func members(r *run, rounds int) {
	for round := range rounds {
		r.fault("replace a member, and meanwhile "+harms[round%3]+" one", func() {
			committer, others := r.roles()
			old, fresh := []*server{committer, others[0]}[round/3%2], r.newServer()
			fresh.start()
			within(time.Minute, func() bool { return fresh.status() != nil })
			for _, change := range [][]string{{"add", fresh.addr}, {"remove", old.addr}} {
				victim, delay, over := []*server{committer, fresh, others[1]}[r.rng.IntN(3)], r.rng.Float64()*0.12, make(chan struct{})
				go func() { defer close(over); sleep(delay); harm(r, victim, round%3, 2)() }()
				var out string
				done := within(time.Minute, func() bool {
					var code int
					out, code = r.cli("member", change[0], "--timeout", "10s", change[1])
					return code == 0
				})
				if <-over; !done {
					panic(fmt.Sprintf("member %v fails for a minute: %s. Status: %s", change, out, r.advice()))
				}
				if change[0] == "add" {
					r.setPeers(append(r.peers, fresh))
					r.mustCLI("status", "--wait", "2m")
				}
			}
			old.kill()
			r.setPeers(without(r.peers, old))
		})
		sleep(2)
	}
}

func flapping(r *run) {
	follower := r.servers[3]
	r.fault("a member crashes again and again", func() {
		_, o := r.roles()
		for range 30 {
			o[0].restart()
			sleep(r.rng.Float64())
		}
	})
	r.fault("the committer is paused again and again, for about an election's time", func() {
		for range 15 {
			c, _ := r.roles()
			harm(r, c, pause, 0.3+r.rng.Float64()*0.4)()
			sleep(0.5)
		}
	})
	r.fault("the follower sleeps through several collections", func() { harm(r, follower, pause, 30)() })
	r.fault("the follower is cut off through several collections", func() { harm(r, follower, isolate, 30)() })
	sleep(5)
}

// oneLink cuts only the link between the committer and one member. The third reaches both, so there is always a majority.
func oneLink(r *run) {
	for round := range 6 {
		r.fault(fmt.Sprint("one link is cut; the third member restarts meanwhile: ", round%2 == 1), func() {
			c, o := r.roles()
			defer r.net.part(&c.proc, o[0])()
			if sleep(2); round%2 == 1 {
				o[1].restart()
			}
			sleep(20)
			if !slices.ContainsFunc(r.since(r.now()-10*time.Second), func(a answer) bool { return a.write }) && len(r.holes) == 0 {
				r.hole("with one link cut, a restart of the third member stops all writes until the link is mended")
				r.say("status: %s", r.advice())
			}
		})
		sleep(2)
	}
}

// zombies replaces all three members, each while it is dead or cut off, and then lets those three meet again.
// Some clients know only them. They must not form a second quorum.
func zombies(r *run) {
	first := r.peers
	for i, old := range first {
		r.fault("replace a member that is away", func() {
			harm(r, old, []int{kill, pause, pause}[i], 1)
			fresh := r.newServer()
			fresh.start()
			sleep(1)
			r.setPeers(without(r.peers, old))
			r.mustCLI("member", "add", fresh.addr)
			r.mustCLI("member", "remove", old.addr)
			r.setPeers(append(r.peers, fresh))
		})
		sleep(3)
	}
	r.fault("the first three are back, cut off from their successors", func() {
		now := r.peers
		heal := r.net.cut(func(from, to *proc) bool {
			return among(first, from) && among(now, to) || among(now, from) && among(first, to)
		})
		each(first, (*server).resume)
		r.setPeers(first)
		first[0].start()
		env := r.env()
		r.setPeers(now)
		_, _, made := r.execute(env, nil, binary, "mkdir", "--timeout", "15s", "/zombie") // it may succeed, if they tell it of their successors
		_, found := r.cli("stat", "/zombie")
		if r.say("mkdir through the first three exits %d; stat through their successors, %d", made, found); made == 0 && found != 0 {
			r.violation("P27 a fork", "a write through removed members is not in the tree")
		}
		sleep(10)
		heal()
		sleep(10)
	})
}

const (
	kill = iota
	pause
	isolate
	rewind
	deafen
	failDisk
	wipe
)

var harms = []string{"kill", "pause", "isolate", "old disk", "deafen", "failing disk", "wipe"}

// harm does one thing to a server for a while, and returns what ends it.
func harm(r *run, s *server, kind int, seconds float64) (end func()) {
	defer sleep(seconds)
	r.note("%s: %s", s.name(), harms[kind])
	switch kind {
	case kill:
		s.kill()
		return s.start
	case pause:
		s.pause()
		return s.resume
	case isolate:
		return r.net.isolate(s)
	case rewind:
		restore := s.backUp()
		sleep(0.3)
		s.kill()
		restore()
		return s.start
	case deafen:
		others := r.servers
		return r.net.cut(func(from, to *proc) bool { return to == &s.proc && among(others, from) })
	case failDisk:
		s.diskFull(true)
		return func() { s.diskFull(false) }
	}
	s.kill()
	s.wipe()
	return s.start
}

// mixed harms the committer and up to width-1 others at once, while the store, and often a mount, has a fault of its own.
func mixed(r *run, rounds, width int) {
	for range rounds {
		committer, others := r.roles()
		r.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		victims := append([]*server{committer}, others...)[r.rng.IntN(2):][:width]
		kinds := []int{r.rng.IntN(len(harms)), oneOf(r.rng, kill, pause, isolate, failDisk)}[:width] // only one disk at a time may lose writes
		st := []struct {
			fault string
			value any
		}{{"slowdown", 5}, {"flip_rate", 0.05}, {"truncate_rate", 0.05}, {"error_rate", 0.2}}[r.rng.IntN(4)]
		what := "store " + st.fault
		for _, k := range kinds {
			what += " + " + harms[k]
		}
		client := r.rng.IntN(2 * len(clientHarms))
		if r.sdkOnly {
			client = len(clientHarms)
		} else if client < len(clientHarms) {
			what += " + a mount " + clientHarms[client]
		}
		r.fault(what, func() {
			ends := []func(){r.store.set(st.fault, st.value)}
			for i, s := range victims {
				ends = append(ends, harm(r, s, kinds[i], 1+r.rng.Float64()*3))
			}
			if client < len(clientHarms) {
				ends = append(ends, harmClient(r, oneOf(r.rng, r.allMounts...), client, oneOf(r.rng, 3.0, 10)))
			}
			each(ends, func(end func()) { end() })
		})
		sleep(1)
	}
}

func clocks(r *run) {
	for _, by := range []time.Duration{-time.Hour, 30 * time.Second, -24 * time.Hour, 5 * time.Minute} {
		for _, who := range []string{"committer", "collector"} {
			r.fault(fmt.Sprintf("the %s's clock jumps by %v, and the committer is killed", who, by), func() {
				c, o := r.roles()
				s := map[string]*server{"committer": c, "collector": slices.MinFunc(o, func(a, b *server) int { return a.n - b.n })}[who]
				s.setClock(by)
				sleep(8)
				c.restart()
				sleep(4)
				s.setClock(0)
			})
		}
	}
}

// recovery follows "A lost register", while the clients keep running.
func recovery(r *run) {
	sleep(20)
	r.fault("every disk is lost, then recover", func() {
		left := map[string]int{"replicated": 2}[r.ack] // Under that rule, only most of the disks have every write.
		out, code := r.recover(append(r.loseDisks(left), "--settle", "30s")...)
		if r.say("recover: %s", brief(out)); code != 0 {
			panic("recover failed")
		}
	})
	r.mustCLI("gc", "--resume")
	sleep(20)
}

// backup takes one under load and faults, starts a second cluster from it, and reads there what had been saved or named before.
func backup(r *run) {
	sleep(15)
	vault := r.newStore(r.dir+"/vault", "calm")
	place := []string{"s3://coppice/backups", "--backup-endpoint", "http://" + vault.listen}
	audits := r.savedSoFar()
	r.fault("the committer is killed during a backup", func() {
		var killed sync.WaitGroup
		defer killed.Wait()
		killed.Go(func() { sleep(2); c, _ := r.roles(); c.restart() })
		args := slices.Concat([]string{"backup"}, place, r.peers[0].storeFlags()[2:])
		if out, code := r.cli(args...); code != 0 {
			r.say("the backup exits %d, and is resumed: %s", code, brief(out))
			r.mustCLI(args...)
		}
	})
	r.mustCLI("gc", "--resume")
	restoreAndRead(r, vault, place, audits)
}

// savedSoFar returns checks of what the loads have saved or named until now.
func (r *run) savedSoFar() (audits []func(context.Context, *client.Client)) {
	for _, l := range r.loads {
		if l, ok := l.(interface {
			soFar() func(context.Context, *client.Client)
		}); ok {
			audits = append(audits, l.soFar())
		}
	}
	return audits
}

func restoreAndRead(r *run, vault *store, place []string, audits []func(context.Context, *client.Client)) {
	next := r.another(r.dir+"/next", r.options, vault)
	check(exec.Command("cp", "-a", r.dir+"/keys", next.dir).Run())
	next.token = r.token
	each(next.peers, (*server).start)
	next.mustCLI(slices.Concat([]string{"backup", "restore", "--peers", next.addresses()}, place, next.keys, next.peers[0].storeFlags())...)
	next.mustCLI(slices.Concat([]string{"token", "confirm", "admin"}, next.keys)...)
	if out, code := next.cli("fsck", "--data"); code != 0 {
		r.violation("P68 a restored backup is damaged", "exit %d: %s", code, brief(out))
	}
	c := next.dial()
	defer c.Close()
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Minute)
	defer cancel()
	r.say("a second cluster has started from the backup; violations until \"it has been read\" are its own")
	each(audits, func(audit func(context.Context, *client.Client)) { audit(ctx, c) })
	r.say("it has been read")
	each(next.peers, (*server).kill)
}

func slowStore(r *run) {
	for _, times := range []int{30, 100, 300} {
		r.fault(fmt.Sprintf("the store is %d times slower (a median PUT of %.1fs)", times, 0.03*float64(times)), func() {
			undo := r.store.set("slowdown", times)
			sleep(45)
			undo()
		})
	}
}
