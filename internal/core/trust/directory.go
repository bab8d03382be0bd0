package trust

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// TokenUse is what the log says of a join token.
type TokenUse struct {
	Uses      uint32
	Withdrawn bool
}

// Code implements codec.Value.
func (t *TokenUse) Code(c *codec.Coder) {
	codec.Uint(c, &t.Uses)
	c.Bool(&t.Withdrawn)
}

// A Directory is what replicas and signers derive from the log beyond the
// state: whole credentials, every identity ever admitted, token use and records. It
// follows one state at a time, through Record. Its credentials never change.
//
// What it decides depends only on the log since the latest recovery.
type Directory struct {
	Registry Registry

	// under is set in a Builder's layer, which holds only its own changes.
	under  *Directory
	sealed func(Head) bool

	// slots has nil for a vacant one. A layer has changed instead.
	slots   []*Credential
	changed map[uint32]*Credential
	// former is sorted, and holds those who had gone when the directory was loaded.
	former []PublicKey
	// forgotten is likewise those who went before it began again. They decide nothing in a block.
	forgotten []PublicKey
	// goneBefore counts all who went before then, and awaitsRecovery says that no recovery is sealed since.
	goneBefore     uint64
	awaitsRecovery bool

	identities map[PublicKey]uint32
	names      map[roster.NameHash]uint32
	// hosts has the machines whose addresses are not those of their slots.
	hosts    map[roster.Host]uint32
	nodeKeys map[NodeKey]uint32
	// twins are slots that have shared a name or node key, as one may that was given out while
	// its holder had a stand-in. A binding prevents that for names. The indexes can miss twins.
	twins  []uint32
	tokens map[PublicKey]TokenUse
	// vacancies are the freed slots, in order of reuse. A layer only reads them.
	vacancies []vacancy
}

type vacancy struct {
	reusableAt uint64
	slot       uint32
}

func (a vacancy) compare(b vacancy) int {
	return cmp.Or(cmp.Compare(a.reusableAt, b.reusableAt), cmp.Compare(a.slot, b.slot))
}

// NewDirectory starts the directory of a state. Past the genesis, the caller
// fills it with the Load methods and then calls Check. The function says
// whether a head is in the log, the genesis included.
func NewDirectory(s *State, sealed func(Head) bool) *Directory {
	d := emptyDirectory(int(s.Summary.Machines))
	d.sealed, d.slots = sealed, make([]*Credential, s.Roster.Slots())
	for slot := range s.Roster.Slots() {
		if entry := s.Roster.Entry(slot); !entry.Occupied() {
			d.vacancies = append(d.vacancies, vacancy{entry.ReusableAt(), slot})
		}
	}
	slices.SortFunc(d.vacancies, vacancy.compare)
	return d
}

func emptyDirectory(size int) *Directory {
	return &Directory{
		identities: make(map[PublicKey]uint32, size), names: make(map[roster.NameHash]uint32, size), hosts: map[roster.Host]uint32{},
		nodeKeys: make(map[NodeKey]uint32, size), tokens: map[PublicKey]TokenUse{},
	}
}

// NewExcerpt returns a directory that knows only the given credentials and tokens. It
// will do to build a block that revokes or withdraws them, and to record any that touch no others.
func NewExcerpt(credentials []*Credential, tokens map[PublicKey]TokenUse) *Directory {
	d := emptyDirectory(0).layer()
	for _, k := range credentials {
		d.changed[k.Slot] = k
	}
	maps.Copy(d.tokens, tokens)
	return d
}

func (d *Directory) layer() *Directory {
	top := emptyDirectory(0)
	top.under, top.sealed, top.vacancies, top.changed = d, d.sealed, d.vacancies, map[uint32]*Credential{}
	top.awaitsRecovery, top.Registry.under = d.awaitsRecovery, &d.Registry
	return top
}

// Record follows the effects of a block.
func (d *Directory) Record(effects []Effect) {
	for _, e := range effects {
		slots := len(d.slots)
		if e.Logged != nil {
			d.Registry.Add(e.Logged)
		}
		if e.Token != (PublicKey{}) {
			use := d.Token(e.Token)
			if e.Kind == KindWithdraw {
				use.Withdrawn = true
			} else {
				use.Uses++
			}
			d.tokens[e.Token] = use
		}
		if e.Old != nil {
			delete(d.names, e.Old.NameHash())
			delete(d.hosts, e.Old.Fresh)
			delete(d.nodeKeys, e.Old.NodeKey)
			d.setSlot(e.Old.Slot, nil)
		}
		if e.Kind == KindRestore {
			delete(d.identities, e.Old.Identity)
			d.noteTwins(e.New)
		}
		if k := e.New; k != nil {
			d.setSlot(k.Slot, k)
			d.identities[k.Identity], d.names[k.NameHash()], d.nodeKeys[k.NodeKey] = k.Slot, k.Slot, k.Slot
			d.indexHost(k)
		}
		d.recordVacancy(e, len(d.slots) > slots)
	}
}

func (d *Directory) indexHost(k *Credential) {
	if k.Fresh != 0 {
		d.hosts[k.Fresh] = k.Slot
	}
}

func (d *Directory) setSlot(slot uint32, k *Credential) {
	if d.under != nil {
		d.changed[slot] = k
		return
	}
	for int(slot) >= len(d.slots) {
		d.slots = append(d.slots, nil)
	}
	d.slots[slot] = k
}

func (d *Directory) recordVacancy(e Effect, grew bool) {
	switch enters := e.Old == nil && e.New != nil; {
	case enters && len(d.vacancies) > 0 && d.vacancies[0].slot == e.New.Slot:
		d.vacancies = d.vacancies[1:]
	case d.under != nil:
	case enters && !grew:
		// A slot freed earlier in the same block has jumped the queue.
		d.vacancies = slices.DeleteFunc(d.vacancies, func(v vacancy) bool { return v.slot == e.New.Slot })
	case e.Old != nil && e.New == nil:
		freed := vacancy{e.ReusableAt, e.Old.Slot}
		at, _ := slices.BinarySearchFunc(d.vacancies, freed, vacancy.compare)
		d.vacancies = slices.Insert(d.vacancies, at, freed)
	}
}

// Slot returns the credential in a slot, or nil.
func (d *Directory) Slot(slot uint32) *Credential {
	if k, changed := d.changed[slot]; changed {
		return k
	} else if d.under != nil {
		return d.under.Slot(slot)
	} else if uint64(slot) < uint64(len(d.slots)) {
		return d.slots[slot]
	}
	return nil
}

// Target returns the current credential of an admission, or nil.
func (d *Directory) Target(t Target) *Credential {
	if k := d.Slot(t.Slot); k != nil && k.Target() == t {
		return k
	}
	return nil
}

// Holder returns the current credential that a revocation of a target Names, or nil.
func (d *Directory) Holder(t Target) *Credential {
	if k := d.Slot(t.Slot); k != nil && t.Names(k.Target()) {
		return k
	}
	return nil
}

// Meant returns the current credential that a target MayName, or nil.
func (d *Directory) Meant(t Target) *Credential {
	if k := d.Slot(t.Slot); k != nil && t.MayName(k.Target()) {
		return k
	}
	return nil
}

// ByIdentity returns the credential of a current machine, or nil.
func (d *Directory) ByIdentity(identity PublicKey) *Credential {
	return d.find(func(l *Directory) uint32 { return l.identities[identity] }, func(k *Credential) bool { return k.Identity == identity })
}

// ByName returns the credential of the current machine that HasName, or nil.
func (d *Directory) ByName(name string) *Credential {
	hash := NameHashOf(name)
	k := d.find(func(l *Directory) uint32 { return l.names[hash] }, func(k *Credential) bool { return k.HasName(name) })
	if address, err := netip.ParseAddr(strings.TrimPrefix(FoldName(name), unknown)); k == nil && err == nil {
		host, _ := HostOf(address)
		k = d.ByHost(host) // a stand-in's own name has no place in the index
	}
	if k == nil || !k.HasName(name) {
		return nil
	}
	return k
}

// holderOfName returns the machine that keeps any other from having a name, or nil.
func (d *Directory) holderOfName(name string) *Credential {
	return cmp.Or(d.byNameHash(NameHashOf(name)), d.ByName(name))
}

func (d *Directory) byNameHash(hash roster.NameHash) *Credential {
	return d.find(func(l *Directory) uint32 { return l.names[hash] }, func(k *Credential) bool { return k.NameHash() == hash })
}

// ByNodeKey returns the credential of a current machine, or nil.
func (d *Directory) ByNodeKey(key NodeKey) *Credential {
	return d.find(func(l *Directory) uint32 { return l.nodeKeys[key] }, func(k *Credential) bool { return k.NodeKey == key })
}

// find treats each layer's index as a hint, since the slot may have changed.
func (d *Directory) find(hint func(*Directory) uint32, matches func(*Credential) bool) *Credential {
	for l := d; l != nil; l = l.under {
		if k := d.Slot(hint(l)); k != nil && matches(k) {
			return k
		}
		for _, slot := range l.twins {
			if k := d.Slot(slot); k != nil && matches(k) {
				return k
			}
		}
	}
	return nil
}

// noteTwins comes before a credential is indexed.
func (d *Directory) noteTwins(k *Credential) {
	for _, twin := range []*Credential{d.byNameHash(k.NameHash()), d.ByNodeKey(k.NodeKey)} {
		if twin != nil && twin.Slot != k.Slot {
			d.twins = append(d.twins, twin.Slot, k.Slot)
		}
	}
}

// Named returns the current machines with a name. Only a recovery of machines without bindings can make that more than one.
func (d *Directory) Named(name string) (named []*Credential) {
	if k := d.ByName(name); k != nil {
		named = append(named, k)
	}
	for _, slot := range d.twins {
		if k := d.Slot(slot); k != nil && k.HasName(name) && !slices.Contains(named, k) {
			named = append(named, k)
		}
	}
	return named
}

// EverAdmitted reports whether an identity is known to be or have been in the roster.
func (d *Directory) EverAdmitted(identity PublicKey) bool {
	return d.admitted(identity) || listed(d.forgotten, identity)
}

// admitted is the part of EverAdmitted on which all directories agree.
func (d *Directory) admitted(identity PublicKey) bool {
	_, known := d.identities[identity]
	return known || listed(d.former, identity) || d.under != nil && d.under.admitted(identity)
}

// Token returns what the log says of a token.
func (d *Directory) Token(key PublicKey) TokenUse {
	use, known := d.tokens[key]
	if !known && d.under != nil {
		return d.under.Token(key)
	}
	return use
}

// Credentials yields the current credentials, by slot. They are those at the
// time of the call, so any goroutine may range over them later.
func (d *Directory) Credentials() iter.Seq[*Credential] {
	slots := slices.Clone(d.slots)
	return func(yield func(*Credential) bool) {
		for _, k := range slots {
			if k != nil && !yield(k) {
				return
			}
		}
	}
}

// CheckRestoration says why a credential cannot take the place of a stand-in, if so.
func (d *Directory) CheckRestoration(k *Credential) error { return d.refusesRestoration(k).Err() }

// refusesRestoration lets a name or node key be shared, or its machine could never rotate.
func (d *Directory) refusesRestoration(k *Credential) Refusal {
	switch held := d.Slot(k.Slot); {
	case held == nil:
		return ErrNoSuchMachine
	case !held.StandsIn():
		return ErrCredentialKnown
	case [16]byte(held.NodeKey[:]) != k.Fingerprint():
		return ErrNotCurrent
	case d.admitted(k.Identity):
		return ErrIdentityUsed
	}
	return 0
}

// CheckAdmission applies the directory's rules to an admission, and all that it remembers of identities.
func (d *Directory) CheckAdmission(a *Admission) error { return d.refuses(a, d.EverAdmitted).Err() }

func (d *Directory) refuses(a *Admission, admitted func(PublicKey) bool) Refusal {
	use := d.Token(a.Token)
	switch {
	case admitted(a.Identity):
		return ErrIdentityUsed
	case use.Withdrawn:
		return ErrTokenWithdrawn
	case a.Token != PublicKey{} && use.Uses >= a.TokenUses:
		return ErrTokenUsedUp
	case d.holderOfName(a.Name) != nil:
		return ErrNameTaken
	case d.ByNodeKey(a.NodeKey) != nil:
		return ErrNodeKeyTaken
	}
	return 0
}

// nextSlot returns the longest-rested free slot, or else a new one.
func (d *Directory) nextSlot(rested uint64, slots uint32) uint32 {
	if len(d.vacancies) > 0 && d.vacancies[0].reusableAt <= rested {
		return d.vacancies[0].slot
	}
	return slots
}
