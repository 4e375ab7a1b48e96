package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// The tables, and what each is keyed by.
var (
	Names       = Table[*Name]{"n"}            // the name
	Leases      = Table[*Lease]{"l"}           // block.WriteLease.String
	Holds       = Table[*Hold]{"h"}            // HoldKey: an index, by version, of the names and pins
	Externals   = Table[*ExternalSubtree]{"g"} // ChangeKey of the change that linked in the row's entry from outside the tree
	Packs       = Table[*Pack]{"p"}            // block.PackID.String
	Forwards    = Table[*Forward]{"w"}         // block.PackID.String of a pack that was compacted
	Checkpoints = Table[*Checkpoint]{"f"}      // Descending, of the version checkpointed
	Epochs      = Table[*Epoch]{"e"}           // Descending, of the epoch's first version
	Tokens      = Table[*api.Token]{"k"}       // the token's name
	Revoked     = Table[*Hold]{"r"}            // the token's name: an index, which spares each write the decoding of its token
	Families    = Table[*Family]{"F"}          // the name of the token that they descend from
	Confirmed   = Table[*Setting]{"K"}         // the token's name; see TokensSuspendedKey
	Settings    = Table[*Setting]{"s"}         // the constants below

	NamedTrees = Table[*NamedTree]{"v"} // Ascending, of a version that was named
	NewNames   = Table[*NewName]{"o"}   // Ascending, of a named version that has yet to get a row in NamedTrees

	Homes    = Table[*Home]{"m"}    // HomeKey
	Restores = Table[*Restore]{"z"} // RestoreKey

	StoredBytes = Table[*Stored]{"S"}    // the name of a token that descends from none
	Cushions    = Table[*Cushion]{"R"}   // the empty string
	QuotaPaths  = Table[*LastQuota]{"Q"} // the path of a directory whose quota has been set or cleared, and a slash

	ExpiryRules     = Table[*ExpiryRule]{"x"}   // the directory's path
	Imports         = Table[*Import]{"i"}       // the path imported to, a NUL, and the end of the span
	Backups         = Table[*BackupLeases]{"b"} // SingleBackups or FollowedBackups
	Schedules       = Table[*Schedule]{"c"}     // the empty string
	ReferenceCounts = Table[*Counts]{"t"}       // the empty string
)

// TraceRows returns the changes that remove the rows in which collectors before format 6 saved their progress.
func TraceRows() []Change { return []Change{{Key: "q", Delete: true}, {Key: "u", Delete: true}} }

// HorizonKey is the setting for the oldest version that is kept without being held. It is always a checkpoint's.
const HorizonKey = "horizon"

// CollectionOffKey is the setting that, while it is there, stops all collection.
const CollectionOffKey = "collection-off"

// HistoryKey and TrashKey are the settings for how many milliseconds the tree keeps every version, and what was deleted.
const (
	HistoryKey = "history"
	TrashKey   = "trash"
)

// TrashExpiredKey is the setting for the time, in milliseconds, up to which the last expiry has ended the items of the trash.
const TrashExpiredKey = "trash-expired"

// The rows of Backups: the leases that hold collection off, and those of followers, which only delay its deletes.
const (
	SingleBackups   = ""
	FollowedBackups = "followed"
)

// BackedUpKey and FollowedKey are the settings for the time, in milliseconds, of the version in the last complete
// backup that was taken singly, and by a follower.
const (
	BackedUpKey = "backed-up"
	FollowedKey = "followed"
)

// RestoredFromKey is the setting, in a tree that was restored, for the nonce of its backup's own commit.
const RestoredFromKey = "restored-from"

// TokensSuspendedKey is the setting for the last version that took the tree back in time, and so may have lost a
// revocation. While it is there, a token is accepted only if its row in Confirmed has the same value.
const TokensSuspendedKey = "tokens-suspended"

// DatedKey is the setting for a time, in milliseconds, since which every entry that has changed has a change time.
const DatedKey = "dated"

// BucketFullKey is the setting that, while it is there, has servers refuse whatever adds to the bucket.
const BucketFullKey = "bucket-full"

// RulesKey is the setting that gets a new random value whenever one of ExpiryRules is set or cleared.
const RulesKey = "rules"

// CollectorKey is the setting for the nonce of the last write lease that a collection took.
const CollectorKey = "collector"

// RenewBeforeKey is the setting for a version. Checkpoints hurry to move the catalog out of the packs from before it.
const RenewBeforeKey = "renew-before"

// Ascending is a key that sorts as its number does.
func Ascending(number uint64) string {
	return codec.Freeze(codec.AppendHex(make([]byte, 0, 16), number))
}

// Descending is a key that sorts newest first, so that First finds the newest row at or before a number.
func Descending(number uint64) string { return Ascending(^number) }

// Number returns the number that a key starts with. For a Descending key, invert it.
func Number(key string) uint64 {
	n, _ := strconv.ParseUint(key[:min(16, len(key))], 16, 64)
	return n
}

// ChangeKey names a change by its version and its position there.
func ChangeKey(version uint64, index int) string { return fmt.Sprintf("%016x-%08x", version, index) }

// HoldKey is the key in Holds for a name's or a pin's row.
func HoldKey(version uint64, holder string) string { return Ascending(version) + holder }

// Horizon returns the oldest version that is kept without being held.
func (b Catalog) Horizon() (uint64, error) {
	row, err := Settings.Get(b, HorizonKey)
	return max(1, row.Value.GetValue()), err
}

// Held reports whether a name or a pin holds this version.
func (b Catalog) Held(version uint64) (bool, error) {
	row, err := Holds.First(b, Ascending(version))
	return strings.HasPrefix(row.Key, Ascending(version)), err
}

// CheckKept refuses a version that may no longer be opened, held or copied from.
func (b Catalog) CheckKept(version uint64) error {
	if err := b.CheckNotSkipped(version); err != nil {
		return err
	}
	horizon, err := b.Horizon()
	if err != nil || version >= horizon {
		return err
	}
	if held, err := b.Held(version); err != nil || held {
		return err
	}
	return api.Errorf(api.Code_EXPIRED, "", "version %d is gone; history starts at %d", version, horizon)
}

// CheckBase refuses the blocks of a version that was built on the checkpoint base, unless
// the collector traces that checkpoint. A kept version may also have been built on an older
// checkpoint than its own, and then shares blocks with that one which nothing keeps.
func (b Catalog) CheckBase(version, base uint64) error {
	horizon, err := b.Horizon()
	if err != nil || base >= horizon {
		return err
	}
	if err := b.CheckKept(version); err != nil {
		return err
	}
	traced, err := b.tracedBase(version)
	if err != nil || traced == base {
		return err
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "version %d must be opened again, from a newer checkpoint", version)
}

// tracedBase returns the number of the tree that the collector keeps for a held version: its own, or else its checkpoint's.
func (b Catalog) tracedBase(version uint64) (uint64, error) {
	own, err := NamedTrees.Has(b, Ascending(version))
	if err != nil || own {
		return version, err
	}
	checkpoint, err := Checkpoints.First(b, Descending(version))
	return ^Number(checkpoint.Key), err
}

// Locate returns the pack that holds a block now, and the block's offset there.
func (b Catalog) Locate(ref *block.Ref) (block.PackID, uint32, error) {
	row, err := Forwards.Get(b, ref.Pack.String())
	if err != nil || row.Value == nil {
		return ref.Pack, ref.Offset, err
	}
	f := row.Value
	target, ok := block.ParsePackID(f.GetTarget())
	if !ok || len(f.GetLength()) != len(f.GetFrom()) || len(f.GetTo()) != len(f.GetFrom()) {
		return target, 0, ref.Corrupt("its forwarding is malformed")
	}
	i, exact := slices.BinarySearch(f.GetFrom(), ref.Offset)
	if !exact {
		i--
	}
	if i < 0 || ref.Offset+ref.Length > f.GetFrom()[i]+f.GetLength()[i] {
		return target, 0, Collected(ref)
	}
	return target, f.GetTo()[i] + ref.Offset - f.GetFrom()[i], nil
}

// Home returns the object that holds what is left of a pack, and the pack's forwarding if it has any.
func (b Catalog) Home(id block.PackID) (block.PackID, *Forward, error) {
	row, err := Forwards.Get(b, id.String())
	if err != nil || row.Value == nil {
		return id, nil, err
	}
	home, err := Target(row)
	return home, row.Value, err
}

// Target checks a row of forwarding, and returns the object that it leads to.
func Target(row Item[*Forward]) (block.PackID, error) {
	f := row.Value
	id, ok := block.ParsePackID(f.GetTarget())
	if n := len(f.GetFrom()); !ok || n == 0 || len(f.GetTo()) != n || len(f.GetLength()) != n {
		return id, api.Errorf(api.Code_CORRUPT, "", "the forwarding of pack %s is malformed", row.Key)
	}
	return id, nil
}

// Gone reports whether a pack has been collected, as opposed to not being visible yet.
func (b Catalog) Gone(pack block.PackID) (bool, error) {
	if pack.Kind == block.Counts { // These have no rows, and are freed by age.
		row, err := ReferenceCounts.Get(b, "")
		return pack.Number < row.Value.LastWhole().GetSince(), err
	}
	horizon, err := b.Horizon()
	if err != nil || pack.Number > horizon {
		return false, err
	}
	row, err := Packs.Get(b, pack.String())
	if err != nil || row.Value != nil {
		return false, err
	}
	// Written under a write lease, by a commit that this catalog may not have yet.
	lease, err := Leases.Get(b, block.WriteLease{Number: pack.Number, Nonce: pack.Nonce}.String())
	return lease.Value == nil, err
}

// LastWhole returns the table as it was when it was last stored with no new node left to read. Nothing has been freed
// by a later one.
func (row *Counts) LastWhole() *Counts {
	if row.GetBefore() != nil {
		return row.GetBefore()
	}
	return row
}

// Collected is the error for a block that the collector has taken.
func Collected(ref *block.Ref) error {
	return api.Errorf(api.Code_EXPIRED, "", "%s has been collected", ref)
}

// EndLease returns the changes that remove a lease, and the hold that it has if it is a pin.
func EndLease(lease Item[*Lease]) []Change {
	changes := []Change{Leases.Delete(lease.Key)}
	if version := lease.Value.GetPinned(); version != 0 {
		changes = append(changes, Holds.Delete(HoldKey(version, Leases.Key(lease.Key))))
	}
	return changes
}
