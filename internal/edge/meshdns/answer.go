package meshdns

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	// patience is how long a query waits for the Source. It is shorter than any resolver waits for an answer.
	patience = time.Second
	// offeredSize is the size of datagram that answers offer to take, in bytes. Every answer fits in 512.
	offeredSize = 1232
)

// A Finding is what a machine's verified state says of a name or an address.
type Finding struct {
	// Certain says that the state can tell. Address and Name are then those of the member, if there is one.
	Certain bool
	Address netip.Addr
	Name    roster.NameHash
}

// A Source is a machine's verified state.
type Source interface {
	ByName(ctx context.Context, name roster.NameHash) Finding
	// ByAddress also spells the member's name, if it can.
	ByAddress(ctx context.Context, address netip.Addr) (_ Finding, spelt string)
	// Takes reports whether an address is routed to the mesh.
	Takes(address netip.Addr) bool
}

// answer returns nil for a query that is not the mesh's. Each record has a TTL of zero, so that no cache outlasts a denial.
func (s *Server) answer(query *dns.Msg) *dns.Msg {
	if len(query.Question) != 1 || s.source == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	q := query.Question[0]
	n, ours := s.lookUp(ctx, q)
	if !ours {
		return nil
	}
	reply := replyTo(query, dns.RcodeSuccess)
	reply.Authoritative = true
	switch options := query.IsEdns0(); {
	case query.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	case q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR:
		reply.Rcode = dns.RcodeRefused
	case !n.certain:
		reply.Rcode = dns.RcodeServerFailure
	case n.record == nil:
		reply.Rcode, reply.Ns = dns.RcodeNameError, []dns.RR{startOf(n.zone)}
	case q.Qtype == n.record.Header().Rrtype || q.Qtype == dns.TypeANY:
		reply.Answer = []dns.RR{n.record}
	default: // the name exists, and NXDOMAIN for one type would deny it for all
		reply.Ns = []dns.RR{startOf(n.zone)}
	}
	return reply
}

func replyTo(query *dns.Msg, code int) *dns.Msg {
	reply := new(dns.Msg).SetRcode(query, code)
	reply.Compress, reply.RecursionAvailable = true, true // some clients pass over a server that offers no recursion
	if options := query.IsEdns0(); options != nil {
		reply.SetEdns0(offeredSize, options.Do())
	}
	return reply
}

// A node is the one record that a name has, or nil if there is no such name.
type node struct {
	zone    string
	record  dns.RR
	certain bool
}

func (s *Server) lookUp(ctx context.Context, q dns.Question) (_ node, ours bool) {
	const zone = Domain + "."
	labels := dns.SplitDomainName(trust.FoldName(q.Name))
	switch address, before := reversed(labels), domainAt(labels); {
	case s.source.Takes(address):
		return s.pointerAt(ctx, q.Name, address), true
	case before == 0 && len(labels) == 2:
		return node{zone, startOf(q.Name), true}, true
	case before == 2 && len(labels) == 4 && labels[1] == searchedLabel:
		if slices.Contains(s.search.Load().Spared, labels[0]) { // a member that took over a server's short name could cut the machine off
			return node{zone, nil, true}, true
		}
		return addressNode(zone, q.Name, s.find(ctx, labels[0])), true
	case before > 0 && before == len(labels)-2:
		name := strings.Join(labels[:before], ".")
		found := s.find(ctx, name)
		if !found.Address.IsValid() {
			s.failed.note(name)
		}
		return addressNode(zone, q.Name, found), true
	case before >= 0 && s.isSearched(ctx, labels, before):
		return node{q.Name, nil, true}, true
	}
	return node{}, false
}

// domainAt returns how many labels precede the last Domain among them, or -1.
func domainAt(labels []string) int {
	for i := len(labels) - 2; i >= 0; i-- {
		if labels[i]+"."+labels[i+1] == Domain {
			return i
		}
	}
	return -1
}

func (s *Server) find(ctx context.Context, labels string) Finding {
	hash, valid := HashOf(labels)
	if !valid {
		return Finding{Certain: true}
	}
	return s.source.ByName(ctx, hash)
}

func addressNode(zone, name string, found Finding) node {
	if !found.Address.IsValid() {
		return node{zone, nil, found.Certain}
	}
	return node{zone, &dns.A{Hdr: headerOf(name, dns.TypeA), A: found.Address.AsSlice()}, found.Certain}
}

// pointerAt gives the hashed name, which resolves as well, if the source cannot spell the real one.
func (s *Server) pointerAt(ctx context.Context, name string, address netip.Addr) node {
	found, spelt := s.source.ByAddress(ctx, address)
	if !found.Address.IsValid() {
		return node{name, nil, found.Certain}
	}
	target := hashedName(found.Name)
	if spelt != "" {
		target = NameOf(spelt)
	}
	return node{name, &dns.PTR{Hdr: headerOf(name, dns.TypePTR), Ptr: target + "."}, found.Certain}
}

func headerOf(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET}
}

// startOf returns a zone's SOA record. Its zeros forbid caching a negative answer.
func startOf(zone string) dns.RR {
	return &dns.SOA{Hdr: headerOf(zone, dns.TypeSOA), Ns: Domain + ".", Mbox: "nobody.invalid."}
}

// reversed returns the IPv4 address that a name in in-addr.arpa stands for, or the zero address.
func reversed(labels []string) netip.Addr {
	if len(labels) != 6 || labels[4] != "in-addr" || labels[5] != "arpa" {
		return netip.Addr{}
	}
	address, _ := netip.ParseAddr(labels[3] + "." + labels[2] + "." + labels[1] + "." + labels[0]) // an error leaves it zero
	return address
}
