package ledger

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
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

// An End is how a machine went out of the roster.
type End struct {
	// Kind is KindRevoke or KindLeave.
	Kind   trust.Kind
	Height uint64
	// Revoker is the signer of the revocation.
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
	Key     [32]byte
	Voucher *trust.SignerID
	// Former includes machines that were revoked or left.
	Former bool
}

// matcher leaves the key to the caller.
func (f *Filter) matcher() func(Machine) bool {
	name, depot := trust.FoldName(f.Name), trust.FoldName(f.Depot)
	return func(m Machine) bool {
		return (f.Former || m.End == nil) && (f.Voucher == nil || m.Voucher == *f.Voucher) &&
			(name == "" || len(name) == len(m.Name) && name == trust.FoldName(m.Name)) &&
			(depot == "" || len(depot) == len(m.Depot) && depot == trust.FoldName(m.Depot))
	}
}

// Machines returns the current machines that match, by slot, and then the
// former ones, the latest to go first.
func (l *Ledger) Machines(f Filter) ([]Machine, error) {
	var current, former []Machine
	matches := f.matcher()
	keep := func(m Machine) {
		switch {
		case m.Credential == nil || !matches(m):
		case m.End == nil:
			current = append(current, m)
		default:
			former = append(former, m)
		}
	}
	if f.Key != [32]byte{} {
		m, err := l.byKey(f.Key)
		keep(m)
		return append(current, former...), err
	}
	if f.Name != "" {
		keep(Machine{Credential: l.directory.ByName(f.Name)})
	} else {
		for k := range l.directory.Credentials() {
			keep(Machine{Credential: k})
		}
	}
	if f.Former {
		if err := l.scanFormer(keep); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(former, func(a, b Machine) int { return int(b.End.Height) - int(a.End.Height) })
	return append(current, former...), nil
}

// Machine returns the machine with an identity. Its Credential is nil if that
// identity was never admitted.
func (l *Ledger) Machine(identity trust.PublicKey) (Machine, error) {
	m := Machine{Credential: l.directory.ByIdentity(identity)}
	if m.Credential != nil || !l.directory.EverAdmitted(identity) {
		return m, nil
	}
	if found, err := l.get(formerRows.key(identity[:]...), &m); err != nil {
		return Machine{}, err
	} else if !found {
		return Machine{}, damaged("the record of machine %s is missing", identity)
	}
	return m, nil
}

func (l *Ledger) byKey(key [32]byte) (Machine, error) {
	if k := l.directory.ByNodeKey(key); k != nil {
		return Machine{Credential: k}, nil
	}
	identity := trust.PublicKey(key)
	if !l.directory.EverAdmitted(identity) {
		if _, err := l.get(oldKeyRows.key(key[:]...), &identity); err != nil {
			return Machine{}, err
		}
	}
	return l.Machine(identity)
}

func (l *Ledger) scanFormer(visit func(Machine)) error {
	return l.scan(formerRows.key(), func(key, row []byte) error {
		var m Machine
		if err := decode(key, row, &m); err != nil {
			return err
		}
		visit(m)
		return nil
	})
}
