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
	defer indexing.Wait()
	for _, index := range []func(*Credential){
		func(k *Credential) { d.identities[k.Identity] = k.Slot },
		func(k *Credential) { d.nodeKeys[k.NodeKey] = k.Slot },
		func(k *Credential) { d.names[FoldName(k.Name)] = k.Slot },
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
}

// LoadFormer takes the identities of the machines that were revoked or left. It
// is quickest if they are in order.
func (d *Directory) LoadFormer(identities []PublicKey) {
	slices.SortFunc(identities, compareKeys)
	d.former = slices.Compact(identities)
}

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

func (d *Directory) isFormer(identity PublicKey) bool {
	_, found := slices.BinarySearchFunc(d.former, identity, compareKeys)
	return found
}

// LoadToken adds a token's use.
func (d *Directory) LoadToken(key PublicKey, use TokenUse) { d.tokens[key] = use }

// Check verifies that a loaded directory holds the state's credentials, and as
// many identities as were ever admitted.
func (d *Directory) Check(s *State) error {
	current, ever := len(d.identities), len(d.identities)+len(d.former)
	if current != int(s.Summary.Machines) || uint64(ever) != s.Summary.Admissions {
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
	return entry.Fingerprint == k.Fingerprint() && !d.isFormer(k.Identity)
}
