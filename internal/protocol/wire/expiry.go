package wire

import (
	"cmp"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// MaxExpiring is the most machines that signers agree to expire at a time.
const MaxExpiring = 64

// SlotsPerGroup is the number of slots that one SlotGroup covers.
const SlotsPerGroup = 64

func init() {
	define[Summons](1 << 20)
	define[Here](128)
	define[AskExpiry](4 << 10)
	define[ExpiryApproval](4 << 10)
}

// A SlotGroup has one bit for each slot from Index times SlotsPerGroup on.
type SlotGroup struct {
	Index uint32
	Bits  [SlotsPerGroup / 8]byte
}

// Code implements codec.Value.
func (g *SlotGroup) Code(c *codec.Coder) {
	codec.Uint(c, &g.Index)
	c.Fixed(g.Bits[:])
}

// A SlotSet lists its groups by rising index, and leaves out the empty ones.
type SlotSet []SlotGroup

// NewSlotSet takes slots in any order.
func NewSlotSet(slots []uint32) (set SlotSet) {
	for _, slot := range slices.Sorted(slices.Values(slots)) {
		if len(set) == 0 || set[len(set)-1].Index != slot/SlotsPerGroup {
			set = append(set, SlotGroup{Index: slot / SlotsPerGroup})
		}
		set[len(set)-1].Bits[slot%SlotsPerGroup/8] |= 1 << (slot % 8)
	}
	return set
}

// Has reports whether a slot is in the set.
func (set SlotSet) Has(slot uint32) bool {
	at, found := slices.BinarySearchFunc(set, slot/SlotsPerGroup, func(g SlotGroup, index uint32) int { return cmp.Compare(g.Index, index) })
	return found && set[at].Bits[slot%SlotsPerGroup/8]&(1<<(slot%8)) != 0
}

// A Summons is a signer's request that some machines show that they are running. Machines flood it to each other.
type Summons struct {
	Signer trust.SignerID
	// Serial is in Unix milliseconds. It rises with each summons of the signer, so that an old one is not flooded again.
	Serial uint64
	Nonce  [16]byte
	Slots  SlotSet
	// Missed has those of the Slots that the signer has not heard for an eighth of the time after which machines expire.
	Missed    SlotSet
	Signature trust.Signature
}

// Kind implements Message.
func (*Summons) Kind() Kind { return 246 }

func (m *Summons) codeSigned(c *codec.Coder) {
	codec.Uint(c, &m.Signer)
	codec.Uint(c, &m.Serial)
	c.Fixed(m.Nonce[:])
	codec.List(c, (*[]SlotGroup)(&m.Slots), roster.MaxSlots/SlotsPerGroup+1)
	codec.List(c, (*[]SlotGroup)(&m.Missed), roster.MaxSlots/SlotsPerGroup+1)
}

// Code implements codec.Value.
func (m *Summons) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Statement is what the signer signs, with its sealing key.
func (m *Summons) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("summons", network, codec.Func(m.codeSigned))
}

// Here is a machine's answer to a Summons. It goes back the way that the summons came.
type Here struct {
	Signer    trust.SignerID
	Nonce     [16]byte
	Slot      uint32
	Signature trust.Signature
}

// Kind implements Message.
func (*Here) Kind() Kind { return 247 }

func (m *Here) codeSigned(c *codec.Coder) {
	codec.Uint(c, &m.Signer)
	c.Fixed(m.Nonce[:])
	codec.Uint(c, &m.Slot)
}

// Code implements codec.Value.
func (m *Here) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Statement is what the machine signs, with its identity key.
func (m *Here) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("machine here", network, codec.Func(m.codeSigned))
}

// AskExpiry is mail by which a signer asks the others to approve the revocation of machines that it finds dead.
type AskExpiry struct {
	Machines []trust.Target
	// ReplyKey is an X25519 key that the asker has made for this request alone.
	ReplyKey  [32]byte
	Signature trust.Signature
}

// Kind implements Message.
func (*AskExpiry) Kind() Kind { return 248 }

func (m *AskExpiry) codeSigned(c *codec.Coder) {
	codec.List(c, &m.Machines, MaxExpiring)
	c.Fixed(m.ReplyKey[:])
}

// Code implements codec.Value.
func (m *AskExpiry) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Statement is what the asker signs, with its sealing key.
func (m *AskExpiry) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("ask expiry", network, codec.Func(m.codeSigned))
}

// ExpiryApproval answers an AskExpiry with those of its machines that the sender finds dead too.
type ExpiryApproval struct {
	Machines []trust.Target
	Lease    trust.Lease
	// Box holds the approval of their expiry, in an anonymous NaCl box to the ReplyKey.
	// So the coordinator cannot answer a later request with it.
	Box [112]byte
}

// Kind implements Message.
func (*ExpiryApproval) Kind() Kind { return 249 }

// Code implements codec.Value.
func (m *ExpiryApproval) Code(c *codec.Coder) {
	codec.List(c, &m.Machines, MaxExpiring)
	m.Lease.Code(c)
	c.Fixed(m.Box[:])
}
