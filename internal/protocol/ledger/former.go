package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// Machines that have gone soon outnumber the fleet, so no search for one of them may read them all. Each has an empty
// row under its name, and one under its mesh address, whose key ends with the start of its identity.
//
// `revoke` also asks whether a name or mesh address had an earlier holder that was revoked. A name can have had thousands
// that left, so that answer has an empty row of its own. A machine that has left counts as revoked there once a note says that someone meant to revoke it.

// holderBytes is how much of an identity those keys have. The machine's own row confirms a match.
const holderBytes = 6

var nothing = codec.Func(func(*codec.Coder) {})

func (t table) ofName(name roster.NameHash) []byte { return t.key(name[:]...) }

func (t table) ofHost(host roster.Host) []byte {
	return binary.BigEndian.AppendUint32(t.key(), uint32(host))
}

func (w *writer) putFormer(m Machine) {
	w.put(formerRows.key(m.Identity[:]...), &m)
	w.indexFormer(m)
}

func (w *writer) indexFormer(m Machine) {
	w.put(append(nameHolderRows.ofName(m.NameHash()), m.Identity[:holderBytes]...), nothing)
	w.put(append(hostHolderRows.ofHost(m.Host()), m.Identity[:holderBytes]...), nothing)
	if m.End.Kind != trust.KindLeave {
		w.putVacated(m.Credential)
	}
	if m.End.Kind == EndLost || m.StandsIn() { // the short index leads to no such node key
		w.put(oldKeyRow(m.Credential), &m.Identity)
	}
}

func (w *writer) putVacated(k *trust.Credential) {
	w.put(vacatedNameRows.ofName(k.NameHash()), nothing)
	w.put(vacatedHostRows.ofHost(k.Host()), nothing)
}

// MayHaveRevokedName is false only if no machine that had a name was ever revoked.
func (l *Ledger) MayHaveRevokedName(name roster.NameHash) bool {
	return l.mayHave(vacatedNameRows.ofName(name))
}

// MayHaveRevokedHost is false only if no machine that had a mesh address was ever revoked.
func (l *Ledger) MayHaveRevokedHost(host roster.Host) bool {
	return l.mayHave(vacatedHostRows.ofHost(host))
}

func (l *Ledger) mayHave(key []byte) bool {
	found, err := l.get(key, nothing)
	return found || err != nil
}

func decodeFormer(key, row []byte, m *Machine) error {
	err := decode(key, row, m)
	if err == nil && m.End == nil {
		return damaged("row %x is of a machine that has not gone", key)
	}
	return err
}

// Clues lead to the former machines that have any one of them.
type Clues struct {
	Names []roster.NameHash
	Hosts []roster.Host
	// KeyStarts are the first bytes of identities or node keys.
	KeyStarts [][]byte
}

// followClues returns the former machines that some clues lead to, and perhaps a few others, in the order of their identities.
func (l *Ledger) followClues(clues *Clues) (former []Machine, _ error) {
	var indexes [][]byte
	for _, name := range clues.Names {
		indexes = append(indexes, nameHolderRows.ofName(name))
	}
	for _, host := range clues.Hosts {
		indexes = append(indexes, hostHolderRows.ofHost(host))
	}
	starts := slices.Clone(clues.KeyStarts)
	for _, index := range indexes {
		err := l.scanTo(index, kv.PrefixEnd(index), func(key, row []byte) error {
			starts = append(starts, bytes.Clone(key[len(index):]))
			return decode(key, row, nothing)
		})
		if err != nil {
			return nil, err
		}
	}
	for _, start := range clues.KeyStarts {
		identities, err := l.gaveUpKey(hex.EncodeToString(start))
		if err != nil {
			return nil, err
		}
		for _, identity := range identities {
			starts = append(starts, identity[:])
		}
	}
	for _, start := range starts {
		from := formerRows.key(start...)
		err := l.scanTo(from, kv.PrefixEnd(from), func(key, row []byte) error {
			former = append(former, Machine{})
			return decodeFormer(key, row, &former[len(former)-1])
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(former, byIdentity)
	return slices.CompactFunc(former, func(a, b Machine) bool { return a.Identity == b.Identity }), nil
}

// former returns the machines that had gone at a head and that match, the latest to go first. Without clues it reads every one.
// It relies on a former machine's row never changing.
func (l *Ledger) former(head *trust.State, clues *Clues, matches func(Machine) bool) (former []Machine, err error) {
	wanted := func(m Machine) bool { return m.End.Height <= head.Height() && matches(m) }
	if clues != nil {
		former, err = l.followClues(clues)
		former = slices.DeleteFunc(former, func(m Machine) bool { return !wanted(m) })
	} else {
		spare := sync.Pool{New: func() any { return new(Machine) }} // most rows do not match
		former, err = gather(l.reader, formerBounds(head), func(found *[]Machine, key, row []byte) error {
			m := spare.Get().(*Machine)
			if err := decodeFormer(key, row, m); err != nil {
				return err
			}
			if wanted(*m) {
				*found = append(*found, *m)
			} else {
				spare.Put(m)
			}
			return nil
		})
	}
	slices.SortFunc(former, listOrder)
	return former, err
}
