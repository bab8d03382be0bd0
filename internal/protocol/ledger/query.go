package ledger

import (
	"cmp"
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A Machine is one that was ever admitted, with its latest credential.
type Machine struct {
	*trust.Credential
	// End is nil while the machine is in the roster.
	End *End
}

// Code implements codec.Value.
func (m *Machine) Code(c *codec.Coder) {
	if m.Credential == nil {
		m.Credential = new(trust.Credential)
	}
	m.Credential.Code(c)
	codec.Optional(c, &m.End)
}

// EndLost is the Kind of an End that lies in a gap, whose last height it has.
const EndLost trust.Kind = 0

// An End is how a machine went out of the roster.
type End struct {
	// Kind is KindRevoke, KindLeave or EndLost.
	Kind   trust.Kind
	Height uint64
	// Revoker is the update's Signer, which means nothing for approvals or a heal. Ending says who decided.
	Revoker trust.SignerID
}

// Code implements codec.Value.
func (e *End) Code(c *codec.Coder) {
	codec.Uint(c, &e.Kind)
	codec.Uint(c, &e.Height)
	codec.Uint(c, &e.Revoker)
}

// A Filter picks the machines that match all of its fields that are set.
type Filter struct {
	Name, Depot string
	// Key is an identity key, or any node key that the machine has had.
	Key [32]byte
	// Former includes machines that were revoked or left.
	Former bool
	// Past adds to those the ended admissions of machines that have since been reinstated.
	Past bool
	// OnlyFormer spares the pass over the current machines.
	OnlyFormer bool
	// Also is a further test, which several goroutines may call at once.
	Also func(Machine) bool
}

// Matcher leaves the key to the caller.
func (f *Filter) Matcher() func(Machine) bool {
	name, depot := trust.FoldName(f.Name), trust.FoldName(f.Depot)
	unknownDepot := trust.UnknownDepot(trust.DepotOf(depot))
	return func(m Machine) bool {
		return (f.Former || m.End == nil) && (!f.OnlyFormer || m.End != nil) &&
			(name == "" || len(name) == len(m.Name) && name == trust.FoldName(m.Name) || m.StandsIn() && m.HasName(name)) &&
			(depot == "" || len(depot) == len(m.Depot) && depot == trust.FoldName(m.Depot) || m.StandsIn() && m.Depot == unknownDepot) &&
			(f.Also == nil || f.Also(m))
	}
}

// Search does the part of a search that needs the appending goroutine, which is quick at any
// size. Any goroutine may call the result, and gets the machines as they were at this head:
// the current ones that match, by slot, and then the former ones, the latest to go first.
// The holders of a key are in no such order.
func (l *Ledger) Search(f Filter) func() ([]Machine, error) {
	head, matches := l.State(), f.Matcher()
	if f.Key != [32]byte{} {
		holders, err := l.ByKey(f.Key)
		return func() (found []Machine, _ error) {
			for _, m := range holders {
				if matches(m) {
					found = append(found, m)
				}
			}
			return found, err
		}
	}
	if f.OnlyFormer {
		return func() ([]Machine, error) { return l.former(head, f.Past, matches) }
	}
	candidates := l.candidates(f.Name)
	return func() (current []Machine, _ error) {
		for k := range candidates {
			if m := (Machine{Credential: k}); k != nil && matches(m) {
				current = append(current, m)
			}
		}
		if !f.Former {
			return current, nil
		}
		former, err := l.former(head, f.Past, matches)
		return append(current, former...), err
	}
}

func (l *Ledger) candidates(name string) iter.Seq[*trust.Credential] {
	if name == "" {
		return l.Credentials()
	}
	var found []*trust.Credential
	for _, m := range l.Named(name) {
		found = append(found, m.Credential)
	}
	return slices.Values(found)
}

// former relies on a former machine's row changing only by a move to the past rows, which it reads afterwards.
func (l *Ledger) former(head *trust.State, withPast bool, matches func(Machine) bool) ([]Machine, error) {
	spare := sync.Pool{New: func() any { return new(Machine) }} // most rows do not match
	former, err := gather(l.reader, formerBounds(head), func(found *[]Machine, key, row []byte) error {
		m := spare.Get().(*Machine)
		if err := decode(key, row, m); err != nil {
			return err
		}
		if m.End.Height <= head.Height() && matches(*m) {
			*found = append(*found, *m)
		} else {
			spare.Put(m)
		}
		return nil
	})
	if len(former) > 0 && !withPast && (len(l.Gaps()) > 0 || head.Summary.Recovered() > 0) { // a stand-in's row outlives a reinstatement, and so may one from before a gap
		in := identitiesIn(head)
		former = slices.DeleteFunc(former, func(m Machine) bool { return in[[8]byte(m.Identity[:])] })
	}
	past, pastErr := l.scanPast(pastRows.key())
	past = slices.DeleteFunc(past, func(p Past) bool {
		return p.End.Height > head.Height() || p.Returned <= head.Height() && !withPast || !matches(p.Machine)
	})
	if len(past) > 0 {
		moved := map[trust.Target]bool{}
		for _, p := range past {
			moved[p.Target()] = true
		}
		former = slices.DeleteFunc(former, func(m Machine) bool { return moved[m.Target()] })
	}
	for _, p := range past {
		former = append(former, p.Machine)
	}
	slices.SortStableFunc(former, func(a, b Machine) int { return int(b.End.Height) - int(a.End.Height) })
	return former, cmp.Or(err, pastErr)
}

// Machine returns the machine with an identity. Its Credential is nil if that
// identity was never admitted.
func (l *Ledger) Machine(identity trust.PublicKey) (Machine, error) {
	m := Machine{Credential: l.directory.ByIdentity(identity)}
	if m.Credential != nil {
		return l.InSlot(m.Slot), nil
	} else if !l.directory.EverAdmitted(identity) {
		return m, nil
	} else if in := l.standingIn(identity); in.Credential != nil {
		return in, nil
	}
	if found, err := l.get(formerRows.key(identity[:]...), &m); err != nil {
		return Machine{}, err
	} else if !found {
		return Machine{}, damaged("the record of machine %s is missing", identity)
	}
	return m, nil
}

// Machines is Machine for each target. A stand-in's finds the machine that it Names, which may take one pass over those that have gone.
func (l *Ledger) Machines(targets []trust.Target) (found []Machine, err error) {
	found = make([]Machine, len(targets))
	sought := map[uint32][]int{}
	for i, t := range targets {
		if found[i], err = l.Machine(t.Identity); err != nil {
			return nil, err
		} else if found[i].Credential != nil || !t.StandsIn() || t.Since() > l.State().Height() {
			continue
		} else if l.directory.Holder(t) != nil {
			found[i] = l.InSlot(t.Slot)
		} else {
			sought[t.Slot] = append(sought[t.Slot], i)
		}
	}
	if len(sought) == 0 {
		return found, nil
	}
	former, err := l.former(l.State(), false, func(m Machine) bool { return sought[m.Slot] != nil })
	for _, m := range former {
		for _, i := range sought[m.Slot] {
			if found[i].Credential == nil && targets[i].Names(m.Target()) {
				found[i] = m
			}
		}
	}
	return found, err
}

// ByKey returns the machine with an identity key, or else all that have had it as a node key.
// An identity comes first and there may be several, since a machine can give any bytes as its node key.
func (l *Ledger) ByKey(key [32]byte) ([]Machine, error) {
	if m, err := l.Identified(key); err != nil {
		return nil, err
	} else if m.Credential != nil {
		return []Machine{m}, nil
	}
	holders, err := l.ByOldKey(hex.EncodeToString(key[:]))
	if k := l.directory.ByNodeKey(key); k != nil && !slices.ContainsFunc(holders, func(m Machine) bool { return m.Identity == k.Identity }) {
		holders = append(holders, l.InSlot(k.Slot))
	}
	if slot, known := l.earlier.byNodeKey[key]; known && !slices.ContainsFunc(holders, func(m Machine) bool { return m.End == nil && m.Slot == slot }) {
		holders = append(holders, l.InSlot(slot))
	}
	return holders, err
}

// ByOldKey returns the machines that have given up a node key which starts with some lower-case hexadecimal digits,
// and those with such an identity that went as stand-ins.
func (l *Ledger) ByOldKey(digits string) (holders []Machine, _ error) {
	start, err := hex.DecodeString(digits[:len(digits)/2*2])
	if err != nil {
		return nil, err
	}
	var identities []trust.PublicKey
	visit := func(key, row []byte) error {
		var identity trust.PublicKey
		err := decode(key, row, &identity)
		if strings.HasPrefix(hex.EncodeToString(key[len(oldKeyRows.key()):]), digits) && !slices.Contains(identities, identity) {
			identities = append(identities, identity)
		}
		return err
	}
	for _, t := range []table{oldKeyRows, stoodInRows} {
		if from := t.key(start...); err == nil && (t == oldKeyRows || l.earlier.bySlot != nil) {
			err = l.scanTo(from, kv.PrefixEnd(from), visit)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, identity := range identities {
		m, err := l.Identified(identity)
		if err != nil {
			return nil, err
		} else if m.Credential != nil {
			holders = append(holders, m)
		}
	}
	return holders, nil
}
