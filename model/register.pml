// How the register forms groups: rejoin and cold start (internal/register).
//
// Raft is taken on trust. A group makes one write, which is committed once a
// quorum of its members has saved it. Group 0 is running at the start, and
// ballots 1 to BALLOTS each try to form another, all at once and in any order.
// Any node may restart any number of times, and one at a time may come back
// with an empty disk or any older one. Changes of members are left to the
// simulation in Go.
//
// A message that is lost or late is a step that is not taken, or taken later. So
// is a node that is down. A node that has restarted can do nothing until its
// next promise, so the model lets it restart just then.
//
// The property: a write that commits is built on every write committed before it.
//
// check: pass -DN=3 -DBALLOTS=3
// check: pass -DN=5 -DBALLOTS=2
//
// With RETIRE, one node may stop on purpose, and leave its final record with others. An operator's
// true word for a disk is a step only for that node: any other is then the same as one that never restarted.
//
// check: pass -DRETIRE -DN=3 -DBALLOTS=2
//
// With CARRY, a write brings a parcel, as under --ack replicated, and drops those that the store has. A parcel
// of a committed write must then be in the store, or with every log that a group goes on from. A Raft snapshot
// is the same step as Install: it replaces a tip by a newer one. ack.pml has the committer's side.
//
// check: pass -DCARRY -DN=3 -DBALLOTS=2
// check: pass -DCARRY -DRETIRE -DN=3 -DBALLOTS=1
//
// With MEMO, a node's machine remembers what its disk should hold, and a process that finds the two alike may be trusted.
// One node, the mover, may also go on elsewhere, as on another machine or in a container, and come back to the disk and the
// memo that it left. A ballot says whether it may admit a new incarnation of the mover, and those who promise note that.
// The memo of any other node is true, so the model believes it without asking.
// SHORT narrows the search: only the first ballot admits, and only the mover restarts or has an old disk.
//
// check: pass -DMEMO -DN=3 -DBALLOTS=2
// check: pass -DMEMO -DRETIRE -DN=3 -DBALLOTS=1
// check: pass -DMEMO -DRETIRE -DN=3 -DBALLOTS=2 -DSHORT
//
// What safety forbids, although the disks may well be current (journal/one-rule-for-a-memo.md tells the stories):
// check: fail -DMEMO -DSURVIVOR_VOUCHES          after a power cut, a disk is trusted if its log is that of a trusted node
// check: fail -DMEMO -DRETIRE -DSHORT -DRECLAIM_FROM_ONE a final record needs only the first of its holders, though a memo needs any one
// check: fail -DMEMO -DRETIRE -DSHORT -DVOID_ANYWHERE    a memo counts beside a final record although none of its holders answers
//
// Broken variants:
// check: fail -DMEMO -DBOOT_ID                   any disk is trusted until its machine restarts
// check: fail -DMEMO -DMEMO_UNASKED              a memo is believed without asking the other members
// check: fail -DMEMO -DMEMO_BY_PROMISE           they are asked for admissions beyond the node's last promise, and not its last group
// check: fail -DMEMO -DMEMO_FROM_ANYONE          an incarnation that is not trusted keeps a memo
// check: fail -DMEMO -DADMIT_UNNAMED             a ballot counts a new incarnation that it has not named
// check: fail -DMEMO -DRETIRE -DSHORT -DMEMO_OF_RETIRED  a memo counts beside a final record that has not been voided
// check: fail -DMEMO -DRETIRE -DSHORT -DRELEASE_UNNOTED  a holder does not note on its disk that it has given the record out
// check: fail -DMEMO -DVOUCH_ELSEWHERE           the assumption is needed: nobody vouches for a member that has left a memo behind
// check: fail -DCARRY -DINSTALL_BARE             an installed tip is saved first, and its parcels follow
// check: fail -DCARRY -DRETIRE -DRECLAIM_BARE    a final record has no parcels
// check: fail -DCARRY -DLOAD_TORN                a tip is loaded although a power cut tore its parcels
// check: fail -DCARRY -DDROP_UNSTORED            a new group drops the parcels of the last
// check: fail -DRETIRE -DKEEP_DEPOSIT            a holder keeps a final record after it has promised
// check: fail -DRETIRE -DRECLAIM_TWICE           a holder gives a final record to a second incarnation
// check: fail -DRETIRE -DVOUCH_FREELY            a node is vouched for while its final record may be held
// check: fail -DTRUST_OLD_DISK                   a restarted node counts like any other
// check: fail -DRESUME_OLD_GROUP                 a restarted node serves on from its disk, as in plain Raft
// check: fail -DSERVE_ON                         a report is no promise to leave the old group
// check: fail -DSKIP_CONFIRM                     promises are not asked for a second time
// check: fail -DFORGET_PROMISE -DN=4 -DBALLOTS=3 a promise is not written to disk
// check: fail -DTWO_BAD_DISKS                    the assumption is needed: two may not go bad together
// check: fail -DWITNESS                          the model is not idle: a write, a bad disk that rejoins, a write
//
// This one fails too, but only after 3 GiB: -DMEMO -DNO_MERGE -DBALLOTS=3, where a node that rejoins does not learn of the admissions.

#ifndef N
#define N 3
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#define QUORUM (N / 2 + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

// A tip is a log: EMPTY, or a group's first state, or that and the group's write.
#define EMPTY 0
#define START(g) (2 * (g) + 1)
#define WROTE(t) ((t) % 2 == 0)
#define GROUP(t) ((t) == EMPTY -> 0 : ((t) - 1) / 2)
#define WRITES(t) (base[GROUP(t)] | (WROTE(t) -> 1 << GROUP(t) : 0))
#define EXISTED(t) ((t) == EMPTY || (phase[GROUP(t)] == CONFIGURED && (!WROTE(t) || acks[GROUP(t)] > 0)))

// How far an incarnation has come with the ballot that it promised.
#define IDLE 0
#define PROMISED 1
#define CONFIRMED 2

typedef Node {
	unsigned promised : 2;       // on disk
	unsigned tip : 4 = START(0); // on disk
	unsigned stage : 2;
	unsigned serves : 3 = 1;     // its group plus one, or zero
	unsigned trusted : 1 = 1;
	unsigned counted : 4;        // with SKIP_CONFIRM, a bit for each ballot that has its report
	unsigned owns : 1;           // it left the final record
	unsigned holds : 1;          // it holds that record, and has given it to nobody
	unsigned bare : 1;           // on disk: it lacks the parcels of its tip
	unsigned memo : 1;           // its machine has a memo of its disk
	unsigned left : 1;           // it has left a disk and a memo behind
	unsigned mover : 1;
	unsigned admitted : 2;       // on disk: the last ballot that may have admitted a new incarnation of the mover
	unsigned chosen : 1;         // it is one of the final record's holders, whether or not it has that
	unsigned spoiled : 1         // it lost writes and has not rejoined; only the checker knows
}
Node node[N];
#define me node[i]

// In each ballot's coordinator.
#define COLLECTING 0
#define CONFIRMING 1
#define CONFIGURED 2
byte phase[BALLOTS + 1];
byte heard[BALLOTS + 1], withLog[BALLOTS + 1], newest[BALLOTS + 1];
bool sawRestarted[BALLOTS + 1], newestBare[BALLOTS + 1];
bool admits[BALLOTS + 1];
byte admissions[BALLOTS + 1]; // the last that any of its reports knows of

// In each group.
byte base[BALLOTS + 1]; // the writes in its first state, a bit for each
byte acks[BALLOTS + 1];

// Parcels, a bit for each write: in each group's first state, after its write, and in the store.
byte inherited[BALLOTS + 1], kept[BALLOTS + 1], stored;
#define PARCELS(t, bare) (bare -> 0 : (WROTE(t) -> kept[GROUP(t)] : inherited[GROUP(t)]))

// The final record: EMPTY until a node has left one.
byte final;
byte holders, asked, holding; // how many nodes are to have it, how many have taken it, and how many still hold it

// The disk that was left behind with its memo: EMPTY until there is one.
byte leftTip, leftPromised;
bool leftRetired; // its tip names holders

// Known only to the checker.
byte committed; // a bit for each write
byte nSpoiled;
#ifdef WITNESS
bool healed;
#endif

// Nodes are interchangeable, so they are sorted after each step. That makes one
// state of up to N! and lets five nodes be checked.
hidden byte j, k, t;
#define RANK(n) (n.promised | n.tip << 2 | n.stage << 6 | n.serves << 8 | n.trusted << 11 | n.spoiled << 12 | n.owns << 13 | n.holds << 14 | n.bare << 15 | n.memo << 16 | n.left << 17 | n.mover << 18 | n.admitted << 19 | n.chosen << 21)
#define TRADE(f) t = node[k].f; node[k].f = node[k + 1].f; node[k + 1].f = t
inline sort() {
	for (j : 1 .. N - 1) {
		for (k : 0 .. N - 2) {
			if
			:: RANK(node[k]) > RANK(node[k + 1]) ->
				TRADE(promised); TRADE(tip); TRADE(stage); TRADE(serves);
				TRADE(trusted); TRADE(counted); TRADE(spoiled); TRADE(owns); TRADE(holds); TRADE(bare);
				TRADE(memo); TRADE(left); TRADE(mover); TRADE(admitted); TRADE(chosen)
			:: else
			fi
		}
	}
	skip
}

// This is roll.covers.
#ifdef TRUST_OLD_DISK
#define DOUBTED(b) 0
#else
#define DOUBTED(b) (sawRestarted[b] && withLog[b] == heard[b])
#endif
#define SUFFICES(b) (heard[b] >= QUORUM && withLog[b] - DOUBTED(b) > N - QUORUM)

inline report() {
	me.stage = CONFIRMED;
	heard[b]++;
	admissions[b] = MAX(admissions[b], me.admitted);
	withLog[b] = withLog[b] + (me.tip != EMPTY);
	sawRestarted[b] = sawRestarted[b] || (!me.trusted && me.tip != EMPTY);
	newestBare[b] = (me.tip > newest[b] -> me.bare : newestBare[b] && (me.bare || me.tip < newest[b]));
	newest[b] = (me.tip > newest[b] -> me.tip : newest[b])
}

inline dropDeposit() {
	holding = holding - me.holds;
	me.holds = false
}

inline promise() {
#ifndef KEEP_DEPOSIT
	dropDeposit();
#endif
	me.promised = b;
	me.admitted = (admits[b] && !me.mover -> MAX(me.admitted, b) : me.admitted);
	me.stage = PROMISED;
#ifndef SERVE_ON
	me.serves = 0;
#endif
#ifdef SKIP_CONFIRM
	me.counted = me.counted | 1 << b;
	report();
#endif
	sort()
}

inline restart() {
	dropDeposit();
	me.trusted = false;
	me.memo = false;
	me.serves = 0
}

// This is roll.bearsOut: with the node, a quorum knows of no admission beyond the node's last group.
#ifdef MEMO_BY_PROMISE
#define LAST me.promised
#else
#define LAST GROUP(me.tip)
#endif
#define AGREES(n) (n < N && n != i && node[n % N].tip != EMPTY && node[n % N].admitted <= LAST)
#ifdef MEMO_UNASKED
#define BORNE_OUT true
#else
#define BORNE_OUT (AGREES(0) + AGREES(1) + AGREES(2) + AGREES(3) + AGREES(4) + 1 >= QUORUM)
#endif

// One of those who agree is a holder that will never give the final record out.
#if defined(MEMO_OF_RETIRED)
#define VOIDS(n) (AGREES(n) && node[n % N].chosen)
#elif defined(VOID_ANYWHERE)
#define VOIDS(n) (AGREES(n) && !node[n % N].holds)
#else
#define VOIDS(n) (AGREES(n) && node[n % N].chosen && !node[n % N].holds)
#endif
#define VOIDED (VOIDS(0) || VOIDS(1) || VOIDS(2) || VOIDS(3) || VOIDS(4))

// A process starts, and finds that its disk matches its memo. It asks the others at once: to ask later can only fail more often.
inline recall(retired) {
	restart();
	me.stage = IDLE;
	me.trusted = !me.mover || (BORNE_OUT && (!retired || VOIDED));
	me.memo = me.trusted;
	sort()
}

inline spoil() {
	nSpoiled = nSpoiled + 1 - me.spoiled;
	me.spoiled = true;
	me.admitted = 0
}

#ifdef FORGET_PROMISE
#define REMEMBERED GROUP(me.tip)
#else
#define REMEMBERED me.promised
#endif

#ifdef TWO_BAD_DISKS
#define MAY_SPOIL true
#else
#define MAY_SPOIL (nSpoiled == me.spoiled)
#endif

// An incarnation of the mover counts if it goes on from the last on its machine, or the ballot has named it.
#ifdef ADMIT_UNNAMED
#define COUNTS true
#else
#define COUNTS (!me.mover || me.memo || admits[b])
#endif

#define ASKS (phase[b] == COLLECTING && !(me.counted & 1 << b))

// What passes between node i and the coordinator of ballot b.
proctype Exchange(byte i, b) {
end:	do
	:: d_step { ASKS && b > me.promised -> promise() }
#ifndef SHORT
	:: d_step { ASKS && b > REMEMBERED -> restart(); promise() }
	:: atomic { // The same, on a disk from any earlier time
		ASKS && MAY_SPOIL ->
		spoil();
		do
		:: me.tip != EMPTY -> me.tip--
		:: EXISTED(me.tip) && b > GROUP(me.tip) -> break
		od;
		skip;
		d_step { restart(); promise() }
	}
#endif
#ifndef SKIP_CONFIRM
	:: d_step { // The second question; no promise counts after the first of these
		phase[b] != CONFIGURED && me.promised == b && me.stage == PROMISED && COUNTS ->
		phase[b] = CONFIRMING;
		report();
		sort()
	}
#endif
	:: d_step { // Install
		phase[b] == CONFIGURED && me.promised == b && me.stage == CONFIRMED ->
#ifdef WITNESS
		healed = healed || (me.spoiled && committed);
#endif
		nSpoiled = nSpoiled - me.spoiled;
		me.spoiled = false;
		me.stage = IDLE;
		me.serves = b + 1;
		me.trusted = true;
		me.tip = START(b);
#ifdef MEMO
		me.memo = true;
#endif
#ifndef NO_MERGE
		me.admitted = (me.mover -> 0 : MAX(me.admitted, admissions[b]));
#endif
#ifdef INSTALL_BARE
		me.bare = true;
#else
		me.bare = false;
#endif
		sort()
	}
	od
}

proctype Coordinator(byte b) {
end:	d_step {
		SUFFICES(b) ->
		base[b] = WRITES(newest[b]);
#ifdef CARRY
		inherited[b] = PARCELS(newest[b], newestBare[b]);
		assert((base[b] & ~stored & ~inherited[b]) == 0);
#endif
		phase[b] = CONFIGURED;
		newestBare[b] = false;
		heard[b] = 0; withLog[b] = 0; sawRestarted[b] = false; newest[b] = 0
	}
}

inline reclaim() {
#ifdef RECLAIM_BARE
	me.bare = me.bare || final > me.tip;
#endif
	me.tip = (final > me.tip -> final : me.tip);
	me.promised = (GROUP(final) > me.promised -> GROUP(final) : me.promised);
	me.trusted = true;
#if defined(MEMO) && !defined(RELEASE_UNNOTED)
	for (k : 0 .. N - 1) { node[k].admitted = (node[k].holds -> MAX(node[k].admitted, GROUP(final) + 1) : node[k].admitted) }
#endif
#ifndef RECLAIM_TWICE
	for (k : 0 .. N - 1) { node[k].holds = false }
	holding = 0;
#endif
	sort()
}

// The final record can never be reclaimed.
#ifdef VOUCH_FREELY
#define VOID true
#else
#define VOID (holding < asked)
#endif

#ifdef RECLAIM_FROM_ONE
#define HELD (asked == 1 && holding == 1)
#else
#define HELD (holding == holders)
#endif

#ifdef MEMO
#define MAY_RETIRE (me.mover && leftTip == EMPTY)
#else
#define MAY_RETIRE true
#endif

inline retire(n) {
	final = me.tip;
	holders = n;
	me.owns = true;
#ifdef MEMO
	leftTip = me.tip; leftPromised = me.promised; leftRetired = true; me.left = true;
#endif
	restart();
	sort()
}

#define g (me.serves - 1)
proctype Member(byte i) {
end:	do
	:: d_step { // Save the group's write, and acknowledge it
		me.serves > 0 && me.tip == START(g) ->
		me.tip++;
#if defined(DROP_UNSTORED)
		kept[g] = 1 << g;
#elif defined(CARRY)
		kept[g] = (acks[g] == 0 -> inherited[g] & ~stored | 1 << g : kept[g]);
#endif
		acks[g] = MIN(acks[g] + 1, QUORUM);
		if
		:: acks[g] == QUORUM && !(committed & 1 << g) ->
			assert((committed & ~base[g]) == 0);
#ifdef WITNESS
			assert(!healed);
#endif
			committed = WRITES(me.tip)
		:: else
		fi;
		sort()
	}
#ifdef CARRY
	:: d_step { // Store the parcels
		me.serves > 0 && (PARCELS(me.tip, me.bare) & ~stored) != 0 -> stored = stored | PARCELS(me.tip, me.bare)
	}
	:: d_step { me.serves > 0 && me.bare -> me.bare = false; sort() } // Parcels that follow their tip
#endif
#ifdef LOAD_TORN
	:: d_step { // Lose power while saving the group's write
		me.serves > 0 && me.tip == START(g) -> me.tip++; me.bare = true; restart(); sort()
	}
#endif
#ifdef MEMO
	:: d_step { me.memo -> recall(false) } // Crash, and start again on the same machine
	:: d_step { // Crash, and start elsewhere with a copy of the disk
		me.mover && me.memo && leftTip == EMPTY ->
		leftTip = me.tip; leftPromised = me.promised; me.left = true;
		restart();
		me.stage = IDLE;
#ifdef VOUCH_ELSEWHERE
		me.trusted = true;
#endif
		sort()
	}
	:: d_step { // Come back to what was left behind
		me.left && (MAY_SPOIL || (me.tip == leftTip && me.promised == leftPromised)) ->
		if
		:: me.tip == leftTip && me.promised == leftPromised
		:: else -> spoil()
		fi;
		me.tip = leftTip; me.promised = leftPromised;
		leftTip = EMPTY; leftPromised = 0; me.left = false;
		recall(leftRetired);
		leftRetired = false
	}
#endif
#ifdef SURVIVOR_VOUCHES
#define SAME_LOG(n) (n < N && node[n % N].trusted && node[n % N].tip == me.tip)
	:: d_step { // Lose power, and perhaps the last write
		MAY_SPOIL && WROTE(me.tip) && me.tip != EMPTY ->
		spoil();
		me.tip--;
		restart();
		me.stage = IDLE;
		me.trusted = SAME_LOG(0) || SAME_LOG(1) || SAME_LOG(2);
		sort()
	}
#endif
#ifdef BOOT_ID
	:: d_step { me.memo && MAY_SPOIL && WROTE(me.tip) -> spoil(); me.tip--; recall(false) }
#endif
#ifdef MEMO_FROM_ANYONE
	:: d_step { !me.trusted && me.tip != EMPTY -> recall(false) }
#endif
#ifdef RETIRE
	:: d_step { me.serves > 0 && final == EMPTY && MAY_RETIRE -> retire(QUORUM - 1) } // Stop on purpose, while others are away
	:: d_step { me.serves > 0 && final == EMPTY && MAY_RETIRE -> retire(N - 1) }      // The same, while all serve
	:: d_step { // Take the final record of a member of the same group
		final != EMPTY && g == GROUP(final) && !me.chosen && asked < holders ->
		asked++;
		holding++;
		me.chosen = true;
		me.holds = true;
		sort()
	}
	:: d_step { // Reclaim it, in an incarnation that may have promised already
		me.owns && !me.trusted && HELD -> reclaim()
	}
	:: d_step { // Reclaim it, in a new incarnation with an empty disk
		me.owns && HELD ->
		me.memo = false;
		me.tip = EMPTY; me.promised = 0; me.stage = IDLE; me.serves = 0;
		reclaim()
	}
	:: d_step { // Void it, as a holder
		me.holds -> dropDeposit(); sort()
	}
	:: d_step { // Void it before it has arrived
		final != EMPTY && !me.owns && !me.chosen && asked < holders -> asked++; me.chosen = true; sort()
	}
	:: d_step { // An operator vouches, truly, for the disk of the node that left it, and has left no memo behind
		me.owns && !me.trusted && !me.spoiled && !me.left && VOID ->
		me.trusted = true;
		sort()
	}
#endif
#ifdef RESUME_OLD_GROUP
	:: d_step { // A disk from before the promise, with no write yet to repeat
		MAY_SPOIL && me.tip == START(0) && me.promised > 0 ->
		nSpoiled = 1; me.spoiled = true; me.trusted = false;
		me.promised = 0; me.stage = IDLE; me.serves = 1;
		sort()
	}
#endif
	od
}

init {
	byte i, b;
	atomic {
		phase[0] = CONFIGURED;
#ifdef MEMO
		node[N - 1].mover = true;
#endif
		for (i : 0 .. N - 1) {
#ifdef MEMO
			me.memo = true;
#endif
			run Member(i);
			for (b : 1 .. BALLOTS) { run Exchange(i, b) }
		}
		for (b : 1 .. BALLOTS) {
#ifdef SHORT
			admits[b] = b == 1;
#elif defined(MEMO)
			if
			:: admits[b] = true
			:: skip
			fi;
#endif
			run Coordinator(b)
		}
	}
}
