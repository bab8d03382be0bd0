package kernel

import (
	"slices"
	"strings"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// Names are those whose queries a Diversion takes. Each is a valid DNS name with no final dot.
type Names struct {
	// Domains are taken with all that is under them, but for the names that are Spared.
	Domains, Spared []string
	// HideReverse says that the host's resolver can turn mesh addresses into names, which other hosts must not ask it to.
	HideReverse bool
	// Guests may ask that resolver what the host's programs may.
	Guests Guests
}

// Guests are the host's own containers and virtual machines.
type Guests struct{ ranges []guestRange }

// Guests returns those that the last look has found, and a channel that has a value once there may be others.
func (d *Device) Guests() (Guests, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Guests{d.guests.ranges}, d.newGuests
}

const (
	namesChain, reverseChain, guestsChain = "names", "reverse", "guests"
	// deepestDomain is how far into a name a domain is looked for. No machine's name takes over half of that, which leaves room for a TCP header.
	deepestDomain = 2 * (trust.MaxName + 1)
	// widest is how many bytes nftables compares at once.
	widest = 16
	// These are the usual lengths in a TCP header.
	tcpHeader, timestamps = 20, 12
)

// chains give a query for one of the names the priority picked. They take many rules, since nftables compares only at fixed offsets.
func (n Names) chains() []chain {
	var names, reverse, guests [][]expr.Any
	for _, name := range n.Spared {
		for _, at := range questionOffsets() {
			names = append(names, append(hasName(at, name), decide(expr.VerdictReturn)...))
		}
	}
	for at := range uint32(deepestDomain) {
		for _, domain := range n.Domains {
			names = append(names, slices.Concat(hasName(questionAt+at, domain), setPriority(picked), decide(expr.VerdictReturn)))
		}
	}
	if n.HideReverse {
		reverse = pickingReverse()
	}
	for _, guest := range n.Guests.ranges {
		guests = append(guests, slices.Concat(ipVersions[0].matches(), guest.passing()))
	}
	return []chain{plainChain(namesChain, names...), plainChain(reverseChain, reverse...), plainChain(guestsChain, guests...)}
}

// questionOffsets are where a name begins in a datagram, and in the first segment of a stream without and with timestamps.
func questionOffsets() []uint32 {
	const lengthAndDNSHeader = 14
	return []uint32{questionAt, tcpHeader + lengthAndDNSHeader, tcpHeader + timestamps + lengthAndDNSHeader}
}

// pickingReverse takes the look-ups of addresses from 100.64.0.0 to 100.127.255.255.
func pickingReverse() (rules [][]expr.Any) {
	for _, start := range questionOffsets() {
		protocol := byte(unix.IPPROTO_TCP)
		if start == questionAt {
			protocol = unix.IPPROTO_UDP
		}
		for at := start + uint32(len(".0.0")); at <= start+uint32(len(".255.255")); at++ {
			for _, label := range [][2]string{{"\x0264", "\x0299"}, {"\x03100", "\x03127"}} {
				rules = append(rules, slices.Concat(isProtocol(expr.CmpOpEq, protocol), hasName(at+uint32(len(label[0])), "100.in-addr.arpa"), []expr.Any{
					loadTransport(at, len(label[0])), &expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: []byte(label[0]), ToData: []byte(label[1])},
				}, setPriority(picked)))
			}
		}
	}
	return rules
}

// hasName compares a name up to its end, in either letter case.
func hasName(at uint32, name string) (match []expr.Any) {
	const caseBit = 0x20
	var mask, wanted []byte
	for label := range strings.SplitSeq(name+".", ".") {
		mask, wanted = append(mask, 0xff), append(wanted, byte(len(label)))
		for _, char := range []byte(label) {
			mask, wanted = append(mask, ^byte(caseBit)), append(wanted, char&^caseBit)
		}
	}
	for i := 0; i < len(mask); i += widest {
		end := min(i+widest, len(mask))
		match = append(match, hasMasked(at+uint32(i), mask[i:end], wanted[i:end])...)
	}
	return match
}
