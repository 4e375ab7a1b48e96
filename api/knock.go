package api

import "encoding/binary"

// Knock returns what the holder of a claim lease sends, outside its session, while its renewals go unanswered.
func (l *Lease) Knock() (k [16]byte) {
	binary.BigEndian.PutUint64(k[:], l.GetVersion())
	binary.BigEndian.PutUint64(k[8:], l.GetNonce())
	return k
}

// LeaseOfKnock is the inverse of [Lease.Knock].
func LeaseOfKnock(k [16]byte) *Lease {
	return &Lease{Version: binary.BigEndian.Uint64(k[:]), Nonce: binary.BigEndian.Uint64(k[8:])}
}
