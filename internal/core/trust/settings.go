package trust

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// The caps of the settings.
const (
	MaxReserved       = 256
	MaxRelays         = 64
	MaxRelayAddresses = 4
	MaxTags           = roster.TagNumbers
	MaxMachineTags    = roster.MaxTags
	MaxAccessRules    = 64 << 10 // bytes
	// maxSettings, in bytes, leaves half of the extension to its other parts.
	maxSettings = maxExtension / 2
)

// Settings are what approvers decide beside the Authority, whose format older agents fix. They change
// only with the epoch. The zero value is that of a network that has just switched to version 3.
type Settings struct {
	// Binds gives entries their bindings and machines fresh addresses, for good. Version 4 of the rules sets it.
	Binds bool
	// Reserved are the ranges from which no new machine gets its mesh address.
	Reserved []netip.Prefix
	// Relays carry traffic for machines that cannot reach each other.
	Relays []Relay
	// Tags is indexed by TagID. A tag keeps its number and its name for good.
	Tags []Tag
	// AccessRules is the ObjectHash of the access rules, or zero if there have never been any. Use SetAccess.
	AccessRules Hash
	// ExpireAfter is the seconds of silence after which voters suspend a machine as idle, or 0 for never.
	ExpireAfter uint64

	// The fields from here on need version 4 of the rules.

	// OldAgentsEnded ends support for agents of 0.9.1, for good.
	OldAgentsEnded bool
	// ReturnsPerDay is how many spent tickets come back to a signer in a day, if FixedReturns is set. Otherwise a budget does.
	FixedReturns  bool
	ReturnsPerDay uint32
	// ExpireRate is the percentage of a depot that ExpireAfter may suspend in a day, or 0 for the default. Only voters read it.
	ExpireRate uint8
	// access is what AccessRules is the hash of.
	access string
}

func (s *Settings) codeTickets(c *codec.Coder) {
	c.Bool(&s.OldAgentsEnded)
	c.Bool(&s.FixedReturns)
	codec.Uint(c, &s.ReturnsPerDay)
	codec.Uint(c, &s.ExpireRate)
	for i := range s.Relays {
		c.String(&s.Relays[i].Host, MaxHostName)
	}
}

func (s *Settings) codeWhole(c *codec.Coder) {
	s.Code(c)
	s.codeTickets(c)
}

// Code implements codec.Value for the fields that version 3 of the rules has.
func (s *Settings) Code(c *codec.Coder) {
	c.Bool(&s.Binds)
	codec.ListOf(c, &s.Reserved, MaxReserved, codeRange)
	codec.List(c, &s.Relays, MaxRelays)
	codec.List(c, &s.Tags, MaxTags)
	s.AccessRules.Code(c)
	codec.Uint(c, &s.ExpireAfter)
}

// codeRange codes an IPv4 prefix as its address and its length.
func codeRange(c *codec.Coder, p *netip.Prefix) {
	var ip [4]byte
	if p.Addr().Is4() {
		ip = p.Addr().As4()
	}
	bits := uint8(p.Bits())
	c.Fixed(ip[:])
	codec.Uint(c, &bits)
	if bits > 32 {
		c.Reject("a range of %d bits", bits)
	} else if c.Decoding() {
		*p = netip.PrefixFrom(netip.AddrFrom4(ip), int(bits))
	}
}

// NextSettings returns a copy of the settings to edit, as the next block has them.
func (s *Summary) NextSettings() *Settings {
	next := s.Extension.Settings.Clone()
	next.Binds = next.Binds || s.Authority.HasTickets()
	return next
}

// Clone returns a copy to edit. Replace a Relay or a Tag in it rather than edit one.
func (s *Settings) Clone() *Settings {
	clone := *s
	clone.Reserved, clone.Relays, clone.Tags = slices.Clone(s.Reserved), slices.Clone(s.Relays), slices.Clone(s.Tags)
	return &clone
}

// Equal reports whether two values say the same.
func (s *Settings) Equal(other *Settings) bool {
	return bytes.Equal(codec.Encode(codec.Func(s.codeWhole)), codec.Encode(codec.Func(other.codeWhole)))
}

// IsRelay reports whether a machine is named as a relay.
func (s *Settings) IsRelay(machine Target) bool {
	return slices.ContainsFunc(s.Relays, func(r Relay) bool { return machine.Names(r.Machine) })
}

// NamesRelay is IsRelay for a machine that is named by its entry.
func (s *Settings) NamesRelay(machine Ref) bool {
	return slices.ContainsFunc(s.Relays, func(r Relay) bool { return machine.Names(r.Machine) })
}

// A Relay is a member and the addresses at which it relays.
type Relay struct {
	Machine   Target
	Addresses []netip.AddrPort
	// Host, if set, is a DNS name at which it has the same ports. It needs version 4 of the rules, and older agents do not see it.
	Host string `json:",omitempty"`
}

// Places lists each host:port at which it relays, those with its DNS name first.
func (r *Relay) Places() (places []string) {
	for _, address := range r.Addresses {
		if place := fmt.Sprintf("%s:%d", r.Host, address.Port()); r.Host != "" && !slices.Contains(places, place) {
			places = append(places, place)
		}
	}
	for _, address := range r.Addresses {
		places = append(places, address.String())
	}
	return places
}

// Code implements codec.Value for the fields that version 3 of the rules has.
func (r *Relay) Code(c *codec.Coder) {
	r.Machine.Code(c)
	codec.ListOf(c, &r.Addresses, MaxRelayAddresses, (*codec.Coder).Address)
}

// TagID is an index into Settings.Tags.
type TagID uint16

func codeTags(c *codec.Coder, tags *[]TagID) { codec.ListOf(c, tags, MaxMachineTags, codec.Uint) }

// A Tag is a role that access rules select machines by.
type Tag struct {
	Name string
	// Granters are the signers that may give the tag to a machine.
	Granters []SignerID
}

// Code implements codec.Value.
func (t *Tag) Code(c *codec.Coder) {
	c.String(&t.Name, MaxName)
	codec.ListOf(c, &t.Granters, MaxActiveSigners, codec.Uint)
}

// Fits reports whether the settings are within their caps.
func (s *Settings) Fits() bool {
	encoded := codec.Encode(s)
	return len(encoded)+s.hostBytes() <= maxSettings && codec.Decode(encoded, new(Settings)) == nil
}

// CheckSuccessor refuses settings that are malformed, or that may not follow s.
func (s *Settings) CheckSuccessor(next *Settings) error {
	switch {
	case !next.Fits():
		return ErrBadSettings.with("they are over a cap")
	case s.Binds && !next.Binds, s.OldAgentsEnded && !next.OldAgentsEnded:
		return ErrBadSettings.with("support for old agents cannot begin again")
	case len(next.Reserved) > 0 && !next.Binds:
		return ErrBadSettings.with("reserved ranges need version %d of the rules", RulesTickets)
	case len(next.access) > MaxAccessRules:
		return ErrBadSettings.with("the access rules take %d bytes, and the cap is %d", len(next.access), MaxAccessRules)
	case next.Abridged() || !next.accessFits():
		return ErrBadSettings.with("the change does not carry the access rules that it names")
	case next.AccessRules != Hash{} && !next.OldAgentsEnded:
		return ErrOldAgents
	case s.AccessRules != Hash{} && next.AccessRules == Hash{}:
		return ErrBadSettings.with("a network that has had access rules cannot be opened again")
	}
	for _, reserved := range next.Reserved {
		if reserved != reserved.Masked() || reserved.Bits() <= MeshPrefix.Bits() || !MeshPrefix.Contains(reserved.Addr()) {
			return ErrBadSettings.with("%v is not a part of the mesh's range, %v", reserved, MeshPrefix)
		}
	}
	if err := next.checkRelays(); err != nil {
		return err
	}
	return next.checkTags(s.Tags)
}

func (s *Settings) hostBytes() (total int) {
	for _, relay := range s.Relays {
		total += len(relay.Host)
	}
	return total
}

func (s *Settings) checkRelays() error {
	named := map[uint32]bool{}
	for _, relay := range s.Relays {
		unusable := slices.ContainsFunc(relay.Addresses, func(a netip.AddrPort) bool { return CheckAddress(a) != nil })
		if named[relay.Machine.Slot] || relay.Machine.StandsIn() || len(relay.Addresses) == 0 || unusable || relay.Host != "" && !IsHostName(relay.Host) {
			return ErrBadSettings.with("each relay must be a known machine, named once, with usable addresses")
		}
		named[relay.Machine.Slot] = true
	}
	return nil
}

func (s *Settings) checkTags(earlier []Tag) error {
	if len(s.Tags) < len(earlier) {
		return ErrBadSettings.with("a tag cannot be deleted; take away its granters")
	}
	names := map[string]bool{}
	for id, tag := range s.Tags {
		switch {
		case CheckName(tag.Name) != nil || names[FoldName(tag.Name)]:
			return ErrBadSettings.with("the tag %q is no valid name, or is there twice", tag.Name)
		case id < len(earlier) && tag.Name != earlier[id].Name:
			return ErrBadSettings.with("the tag %q cannot be renamed", earlier[id].Name)
		}
		names[FoldName(tag.Name)] = true
	}
	return nil
}

// CheckSettings refuses a change whose settings may not follow a state's.
func (k *Change) CheckSettings(current *Summary) error {
	now := &current.Extension.Settings
	switch {
	case !current.Authority.HasRecords():
		return ErrUnknownRule
	case !current.Authority.HasTickets() && (k.Recovery != nil || len(current.Authority.NewHandOvers(&k.Authority)) > 0):
		// The old formats of a recovery and of a removal's denial have no room for settings.
		return ErrMalformed
	case !current.Authority.HasTickets() && (k.Settings.OldAgentsEnded || k.Settings.FixedReturns || k.Settings.ReturnsPerDay > 0 || k.Settings.ExpireRate > 0 || k.Settings.hostBytes() > 0):
		return ErrUnknownRule
	case current.Authority.HasTickets() && (len(k.Settings.Tags) > len(now.Tags) || k.Settings.ExpireAfter > now.ExpireAfter) && !k.Settings.OldAgentsEnded:
		return ErrOldAgents
	}
	return now.CheckSuccessor(k.Settings)
}
