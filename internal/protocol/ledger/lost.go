package ledger

import (
	"fmt"
	"maps"

	"meshlock/internal/core/trust"
)

// Nameless reports whether the machine has a stand-in, and the ledger never had its credential.
// It may have any name, identity and voucher.
func (m Machine) Nameless() bool {
	return m.StandsIn() && m.Name == "unknown-"+m.MeshAddress().String()
}

// Identified is Machine, and also finds one that has or went with a stand-in, by the
// identity of its earlier credential. Other ledgers may know less, so it decides nothing in a block.
func (l *Ledger) Identified(identity trust.PublicKey) (Machine, error) {
	if m, err := l.Machine(identity); err != nil || m.Credential != nil || l.earlier.bySlot == nil {
		return m, err
	}
	if slot, known := l.earlier.byIdentity[identity]; known {
		return l.InSlot(slot), nil
	}
	var later trust.PublicKey
	if found, err := l.get(stoodInRows.key(identity[:]...), &later); err != nil || !found {
		return Machine{}, err
	}
	return l.Identified(later)
}

// standingIn returns the machine whose stand-in begins with an identity, whatever the rows say of that identity.
func (l *Ledger) standingIn(identity trust.PublicKey) Machine {
	start := [8]byte(identity[:])
	if slot, found := l.earlier.standIns[start]; found {
		if m := l.InSlot(slot); m.Credential != nil && m.StandsIn() && [8]byte(m.Identity[:]) == start {
			return m
		}
	}
	return Machine{}
}

// LastKnown returns the last real credential that the ledger has had for a machine that has gone.
// It is nil if there is none, or if lost blocks have renamed or moved the machine.
func (l *Ledger) LastKnown(m Machine) (*trust.Credential, error) {
	if !m.StandsIn() {
		return m.Credential, nil
	}
	k := new(trust.Credential)
	if found, err := l.get(lastKnownRows.key(m.Identity[:]...), k); !found || err != nil {
		return nil, err
	}
	return k, nil
}

// FormerMachine returns a machine that has gone. Its Credential is nil if there is none. Any goroutine may call it.
func (l *Ledger) FormerMachine(identity trust.PublicKey) (m Machine, _ error) {
	if _, err := l.get(formerRows.key(identity[:]...), &m); err != nil {
		return Machine{}, err
	}
	return m, nil
}

// StoredMachine returns the last credential that the rows have for an admission or its identity, or nil. Any goroutine may call it.
func (l *Ledger) StoredMachine(t trust.Target) *trust.Credential {
	for _, key := range [][]byte{credentialRows.at(uint64(t.Slot)), earlierRows.at(uint64(t.Slot))} {
		k := new(trust.Credential)
		if found, err := l.get(key, k); found && err == nil && k.Identity == t.Identity {
			return k
		}
	}
	if past, _ := l.PastOf(t.Identity); len(past) > 0 {
		return past[0].Credential
	}
	m, _ := l.FormerMachine(t.Identity) // a row that cannot be read is reported by whoever next reads it
	return m.Credential
}

// Earlier returns, by slot, the credentials that the ledger last had for machines that now have stand-ins.
func (l *Ledger) Earlier() map[uint32]*trust.Credential { return maps.Clone(l.earlier.bySlot) }

// Forgotten counts, for each of some gaps, the machines that went in it without leaving a record:
// they were admitted in lost blocks too. Former is every admission that has ended.
func Forgotten(gaps []Gap, former []Machine) []int {
	counts, before := make([]int, len(gaps)), 0
	for i := range gaps {
		summary := &gaps[i].Landing.Summary
		missing := int(summary.Admissions) - int(summary.Machines)
		for _, m := range former {
			if m.End != nil && m.End.Height <= gaps[i].End() {
				missing--
			}
		}
		counts[i], before = missing-before, missing
	}
	return counts
}

// walkBytes is about how much of the log one call of Walk reads.
const walkBytes = 256 << 10

// Walk visits the entries of some blocks after a height below the head, and returns the height that it has reached.
// At a gap that is the gap's end, with ErrLost. Any goroutine may call it.
func (l *Ledger) Walk(after uint64, visit func(height uint64, e *trust.Entry)) (reached uint64, err error) {
	if g := l.GapAt(after + 1); g != nil {
		return g.End(), fmt.Errorf("block %d is %w", after+1, ErrLost)
	}
	blocks, err := l.Blocks(after, walkBytes)
	for i := range blocks {
		entries, err := blocks[i].Entries()
		if err != nil {
			return 0, damaged("%v", err)
		}
		for e := range entries {
			visit(blocks[i].Header.Height, &entries[e])
		}
	}
	return after + uint64(len(blocks)), err
}
