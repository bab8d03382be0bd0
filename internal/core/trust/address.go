package trust

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
)

// MeshPrefix holds every mesh address.
var MeshPrefix = netip.MustParsePrefix("100.64.0.0/10")

const meshBase = 100<<24 | 64<<16

// HostAddress returns the mesh address that a host number stands for.
func HostAddress(host roster.Host) netip.Addr {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], meshBase+uint32(host))
	return netip.AddrFrom4(ip)
}

// HostOf returns the host number of a mesh address that a machine could have.
func HostOf(address netip.Addr) (host roster.Host, ok bool) {
	if !address.Is4() {
		return 0, false
	}
	host = hostNumber(address)
	return host, host > 0 && host <= roster.MaxHost
}

func hostNumber(address netip.Addr) roster.Host {
	ip := address.As4()
	return roster.Host(binary.BigEndian.Uint32(ip[:]) - meshBase)
}

// Host returns the machine's mesh address as a host number.
func (k *Credential) Host() roster.Host { return cmp.Or(k.Fresh, roster.SlotHost(k.Slot)) }

// MeshAddress returns the machine's mesh address.
func (k *Credential) MeshAddress() netip.Addr { return HostAddress(k.Host()) }

// freshHost returns what Credential.Fresh is for a slot and an address.
func freshHost(slot uint32, host roster.Host) roster.Host {
	if host == roster.SlotHost(slot) {
		return 0
	}
	return host
}

// codeSlot codes a slot and a fresh address as one integer. Without an address, that is the slot alone, as in 0.8.0.
func codeSlot(c *codec.Coder, slot *uint32, fresh *roster.Host) {
	both := uint64(*fresh)<<32 | uint64(*slot)
	codec.Uint(c, &both)
	if !c.Decoding() {
		return
	}
	*slot, *fresh = uint32(both&math.MaxUint32), roster.Host(both>>32)
	if *fresh > roster.MaxHost {
		c.Reject("not a mesh address")
	}
}

// reservedEnd returns the last address of a reserved range that holds an address, if one does.
func (s *Settings) reservedEnd(host roster.Host) (last roster.Host, reserved bool) {
	i := slices.IndexFunc(s.Reserved, func(p netip.Prefix) bool { return p.Contains(HostAddress(host)) })
	if i < 0 {
		return 0, false
	}
	return hostNumber(s.Reserved[i].Addr()) + 1<<(32-s.Reserved[i].Bits()) - 1, true
}

// nextHost returns the address of the next machine, or 0 if there is none left. Addresses go out in order, starting above
// those of all the slots, and begin again at the end of the range. Those that are reserved or in use are skipped.
func (b *Builder) nextHost() roster.Host {
	extension := &b.run.summary.Extension
	first := cmp.Or(roster.Host(extension.NextAddress), roster.SlotHost(b.run.roster.Slots()))
	for _, span := range [][2]roster.Host{{first, roster.MaxHost}, {1, first - 1}} {
		for host := span[0]; host <= span[1]; host++ {
			if last, reserved := extension.Settings.reservedEnd(host); reserved {
				host = last
			} else if b.directory.ByHost(host) == nil {
				return host
			}
		}
	}
	return 0
}

// place chooses a new machine's slot and address.
func (b *Builder) place() Outcome {
	slot := b.directory.nextSlot(b.run.rested(), b.run.roster.Slots())
	if !b.run.summary.Extension.Settings.Binds {
		return Outcome{Slot: slot}
	}
	host := b.nextHost()
	if host == 0 {
		return Outcome{Refusal: ErrRosterFull}
	}
	return Outcome{Slot: slot, Fresh: freshHost(slot, host)}
}

// takeAddress checks the address of an admission, and moves the next address past it. That it is
// the first free one is a rule of the directory, which machines leave to the seal.
func (r *run) takeAddress(o Outcome) Refusal {
	extension, host := &r.summary.Extension, cmp.Or(o.Fresh, roster.SlotHost(o.Slot))
	if !extension.Settings.Binds {
		if o.Fresh != 0 {
			return ErrSlotUnavailable
		}
		return 0
	}
	if _, reserved := extension.Settings.reservedEnd(host); reserved || o.Fresh != freshHost(o.Slot, host) {
		return ErrSlotUnavailable
	}
	extension.NextAddress = uint32(host) + 1
	return 0
}

// ByHost returns the credential of the current machine that has an address, or nil.
func (d *Directory) ByHost(host roster.Host) *Credential {
	if k := d.Slot(uint32(host - 1)); k != nil && k.Host() == host {
		return k
	}
	return d.find(func(l *Directory) uint32 { return l.hosts[host] }, func(k *Credential) bool { return k.Host() == host })
}

// Locate returns the slot of the machine that has an address, going by the newest entry that is proved for each slot.
func (s *Sight) Locate(host roster.Host) (slot uint32, found bool) {
	for layer := s; layer != nil; layer = layer.earlier {
		if slot, found := layer.Known.Find(host); found {
			if entry := s.Entry(slot); entry.Occupied() && entry.HostIn(slot) == host {
				return slot, true
			}
		}
	}
	return 0, false
}

// LastHost returns the address that was given out last, or while addresses are those of slots, the highest.
func (s *Summary) LastHost() roster.Host {
	return cmp.Or(roster.Host(s.Extension.NextAddress), roster.SlotHost(s.Slots)) - 1
}

// LastHostBy returns the least that the state knows the LastHost to have been at a height or after it. Branches part where runs
// begin, so this tells which addresses went out before a fork, even if the blocks around it are lost.
func (s *Summary) LastHostBy(height uint64) roster.Host {
	runs, hosts, last := s.Extension.Lineage.Runs, s.Extension.HostsBeforeRuns, s.LastHost()
	for back := 1; back <= min(len(runs), len(hosts)) && runs[len(runs)-back].First > height; back++ {
		last = hosts[len(hosts)-back]
	}
	return last
}

func (r *run) noteHostBeforeRun() {
	if extension := &r.summary.Extension; len(extension.Tickets) > 0 {
		r.summary.Slots = r.roster.Slots()
		hosts := append(slices.Clip(extension.HostsBeforeRuns), r.summary.LastHost())
		extension.HostsBeforeRuns = hosts[max(0, len(hosts)-lineage.MaxRuns):]
	}
}

// Vacated reports whether an address's turn has passed, and no machine is known to have it now.
func (s *Sight) Vacated(host roster.Host) bool {
	if host > s.Whole().Summary.LastHost() {
		return false
	}
	_, found := s.Locate(host)
	return !found
}

// AddressIn returns the mesh address of the machine that is proved to hold a slot, or nothing if the slot is vacant.
func (s *Sight) AddressIn(slot uint32) netip.Addr {
	if entry := s.Entry(slot); entry.Occupied() {
		return HostAddress(entry.HostIn(slot))
	}
	return netip.Addr{}
}
