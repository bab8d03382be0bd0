package trust

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"meshlock/internal/core/parallel"
)

// A node that starts waits for its directory, so loading uses up to half of the cores.

// LoadCredentials fills a new directory with the current credentials. It may run
// beside the other Load methods.
func (d *Directory) LoadCredentials(current []*Credential) {
	var indexing sync.WaitGroup
	for _, index := range []func(*Credential){
		func(k *Credential) { d.identities[k.Identity] = k.Slot },
		func(k *Credential) { d.nodeKeys[k.NodeKey] = k.Slot },
		func(k *Credential) { d.names[k.NameHash()] = k.Slot },
		d.indexHost,
		func(k *Credential) {
			if uint64(k.Slot) < uint64(len(d.slots)) { // else Check misses it
				d.slots[k.Slot] = k
			}
		},
	} {
		indexing.Go(func() {
			for _, k := range current {
				index(k)
			}
		})
	}
	if indexing.Wait(); len(d.names) < len(current) || len(d.nodeKeys) < len(current) {
		for _, k := range current {
			d.noteTwins(k)
		}
	}
}

// LoadFormer takes the identities of the machines that were revoked or left: since the
// directory began, and any that are known from before. It is quickest if they are in order.
func (d *Directory) LoadFormer(since, before []PublicKey) {
	slices.SortFunc(since, compareKeys)
	slices.SortFunc(before, compareKeys)
	d.former, d.forgotten = slices.Compact(since), before
}

// LoadBeginning says at which checkpoint the directory began again, from stand-ins. Unless that
// is a recovery, other directories may differ, so this one builds and accepts no block but a recovery.
func (d *Directory) LoadBeginning(at *Checkpoint) {
	d.goneBefore = at.Summary.Admissions - uint64(at.Summary.Machines)
	d.awaitsRecovery = at.Summary.Recovered() != at.Header.Height
}

// AwaitsRecovery reports whether the directory began after a gap, and no recovery has been sealed since.
func (d *Directory) AwaitsRecovery() bool { return d.awaitsRecovery }

// RecoveredDirectory returns the directory that follows a recovery.
func RecoveredDirectory(s *State, sealed func(Head) bool) *Directory {
	d := NewDirectory(s, sealed)
	d.LoadBeginning(&s.Checkpoint)
	d.LoadCredentials(s.StandIns())
	return d
}

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

func listed(sorted []PublicKey, identity PublicKey) bool {
	_, found := slices.BinarySearchFunc(sorted, identity, compareKeys)
	return found
}

// LoadToken adds a token's use.
func (d *Directory) LoadToken(key PublicKey, use TokenUse) { d.tokens[key] = use }

// Check verifies that a loaded directory holds the state's credentials, and as
// many identities as were ever admitted. A reinstatement is an admission of one that it may know already.
func (d *Directory) Check(s *State) error {
	current, ever := len(d.identities), d.goneBefore+uint64(len(d.identities)+len(d.former))
	if current != int(s.Summary.Machines) || ever > s.Summary.Admissions || ever+d.Registry.reinstatements < s.Summary.Admissions {
		return ErrWrongState.with("the directory has %d machines of %d ever admitted, and the head %d of %d",
			current, ever, s.Summary.Machines, s.Summary.Admissions)
	}
	parts := max(1, runtime.GOMAXPROCS(0)/2)
	return parallel.Each(parts, parts, func(part int) error {
		for slot := len(d.slots) * part / parts; slot < len(d.slots)*(part+1)/parts; slot++ {
			if !d.agrees(s, uint32(slot)) {
				return ErrWrongState.with("the directory's credential in slot %d is not the roster's", slot)
			}
		}
		return nil
	})
}

func (d *Directory) agrees(s *State, slot uint32) bool {
	k, entry := d.slots[slot], s.Roster.Entry(slot)
	if k == nil {
		return !entry.Occupied()
	}
	return k.Fills(entry) && (!listed(d.former, k.Identity) || d.Registry.reinstatedAt(k.Identity) > 0)
}
