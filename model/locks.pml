// One lock, two mounts, and leases that the committer may end at any moment, since no clock is trusted.
//
// A mount takes the lock, reads a counter, and sends a write of the next number, which arrives at any later time. The
// counter is not in the locked file, so only the trace can show that another has had the lock. Each d_step at the
// committer is a commit. A write must never land unless the counter is still what its sender read.
//
// check: pass -DSOUND
// check: fail -DKEEP_TRACES    a grant leaves the traces that it conflicts with
// check: fail -DSAME_LEASE     a lease that has ended can be taken up again
// check: fail -DRESEND_LOST    a refused write is sent again under a new lease, though the lock is lost
// check: fail -DEARLY_RELEASE  the lock is given back while a write is on its way

#define NOBODY 2
#define LEASES 3

byte counter;
byte holder = NOBODY;
byte live[2];      // This is the mount's lease at the committer, or 0.
byte lostUnder[2]; // This is the lease under which it has lost the lock, or 0.

byte fence[2], based[2]; // The write on its way has this lease, or 0 if there is none, and rests on this count.
bool refused[2];

inline takeLease() {
	assert(live[me] == 0);
	taken++;
#ifdef SAME_LEASE
	lease = 1;
#else
	lease = taken;
#endif
	live[me] = lease
}

active [2] proctype mount() {
	byte me = _pid, lease, taken, old, seen;
	bool held, unsaved;
end:
	do
	:: d_step { !held && live[me] == 0 && taken < LEASES -> takeLease() }
	:: d_step { !held && live[me] != 0 && holder == NOBODY && counter < 3 ->
		holder = me;
#ifndef KEEP_TRACES
		lostUnder[0] = 0; lostUnder[1] = 0;
#endif
		held = true; unsaved = true; seen = counter
	}
	:: d_step { held && unsaved && fence[me] == 0 && !refused[me] -> fence[me] = lease; based[me] = seen; unsaved = false }

	// The mount hears that its lease has ended. It resumes under a new one, or gives the lock up and drops its work.
	:: d_step { held && live[me] == 0 && taken < LEASES ->
		old = lease;
		takeLease();
		if
		:: lostUnder[me] == old ->
			assert(holder == NOBODY);
			holder = me; lostUnder[me] = 0
		:: else ->
#ifndef RESEND_LOST
			held = false; unsaved = false; refused[me] = false
#endif
			;skip
		fi
	}
	// A write that the committer has refused goes again, for as long as the lock is held.
	:: d_step { held && refused[me] -> refused[me] = false; unsaved = true }

#ifdef EARLY_RELEASE
	:: d_step { held && live[me] != 0 ->
#else
	:: d_step { held && live[me] != 0 && fence[me] == 0 ->
#endif
		holder = (holder == me -> NOBODY : holder);
		held = false; unsaved = false; refused[me] = false
	}
	od
}

inline serve(m) {
	if
	:: d_step { live[m] != 0 ->
		if
		:: holder == m -> holder = NOBODY; lostUnder[m] = live[m]
		:: else
		fi;
		live[m] = 0
	}
	:: d_step { fence[m] != 0 ->
		if
		:: fence[m] == live[m] -> assert(based[m] == counter); counter++
		:: else -> refused[m] = true
		fi;
		fence[m] = 0
	}
	fi
}

active proctype committer() {
end:
	do
	:: serve(0)
	:: serve(1)
	od
}
