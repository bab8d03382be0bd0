package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"meshlock/internal/core/codec"
)

// A Protocol is an IP protocol's number.
type Protocol uint8

// The protocols that a rule can name. Only "*" allows any other.
const (
	ICMP Protocol = 1
	TCP  Protocol = 6
	UDP  Protocol = 17
)

var protocolNames = map[Protocol]string{ICMP: "icmp", TCP: "tcp", UDP: "udp"}

// String returns the protocol's name, or else its number.
func (p Protocol) String() string { return cmp.Or(protocolNames[p], strconv.Itoa(int(p))) }

// Ports is a set of ports of any protocols. Its spans rise, and do not touch.
type Ports []span

// A span includes both its ends. Each end is a protocol times 65,536, plus a port.
type span struct{ first, last uint32 }

const lastPoint = 1<<24 - 1

func point(p Protocol, port uint16) uint32 { return uint32(p)<<16 | uint32(port) }

// Range returns some ports of one protocol.
func Range(p Protocol, first, last uint16) Ports { return Ports{{point(p, first), point(p, last)}} }

func allOf(p Protocol) Ports { return Range(p, 0, math.MaxUint16) }

// Everything returns all ports of all protocols.
func Everything() Ports { return Ports{{0, lastPoint}} }

// Code implements codec.Value.
func (p *Ports) Code(c *codec.Coder) {
	var least uint32
	codec.ListOf(c, (*[]span)(p), math.MaxUint16, func(c *codec.Coder, s *span) {
		further := s.last - s.first
		codec.Uint(c, &s.first)
		codec.Uint(c, &further)
		if s.first < least || s.first > lastPoint || further > lastPoint-s.first {
			c.Reject("ports out of order or range")
		} else if c.Decoding() {
			s.last = s.first + further
		}
		least = s.last + 2
	})
	if !c.Decoding() {
		return
	}
	// Approvers read the words, so the bytes may say nothing that the words cannot.
	if again, err := ParsePorts(p.Words()...); err != nil || !slices.Equal(again, *p) {
		c.Reject("ports that no file could name")
	}
}

// key is equal for equal sets.
func (p Ports) key() string { return string(codec.Encode(&p)) }

// merge sorts spans in place, and returns their union.
func merge(spans []span) (union Ports) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range spans {
		if n := len(union); n > 0 && s.first <= union[n-1].last+1 {
			union[n-1].last = max(union[n-1].last, s.last)
		} else {
			union = append(union, s)
		}
	}
	return union
}

// Has reports whether a port is in the set. Any port will do for a protocol that has none.
func (p Ports) Has(protocol Protocol, port uint16) bool {
	at := point(protocol, port)
	i := sort.Search(len(p), func(i int) bool { return p[i].last >= at }) // unlike slices.BinarySearchFunc, this is inlined
	return i < len(p) && p[i].first <= at
}

// Without returns the ports that another set lacks.
func (p Ports) Without(other Ports) (rest Ports) {
	for _, s := range p {
		for _, cut := range other {
			if cut.last < s.first || cut.first > s.last {
				continue
			}
			if cut.first > s.first {
				rest = append(rest, span{s.first, cut.first - 1})
			}
			s.first = cut.last + 1
		}
		if s.first <= s.last {
			rest = append(rest, s)
		}
	}
	return rest
}

// Within returns the ports that another set has too.
func (p Ports) Within(other Ports) Ports { return p.Without(p.Without(other)) }

// ParsePorts reads words such as "tcp:443", "udp:5000-5010", "tcp:*", "icmp" and "*".
func ParsePorts(words ...string) (Ports, error) {
	var spans []span
	for _, word := range words {
		ports := parseWord(strings.ToLower(strings.TrimSpace(word)))
		if ports == nil {
			return nil, fmt.Errorf(`%.40q names no ports: write "tcp:443", "udp:5000-5010", "tcp:*", "icmp" or "*"`, word)
		}
		spans = append(spans, ports...)
	}
	return merge(spans), nil
}

func parseWord(word string) Ports {
	name, numbers, _ := strings.Cut(word, ":")
	protocol := TCP
	switch {
	case word == "*":
		return Everything()
	case word == "icmp":
		return allOf(ICMP)
	case name == "udp":
		protocol = UDP
	case name != "tcp":
		return nil
	}
	if numbers == "*" {
		return allOf(protocol)
	}
	from, to, isRange := strings.Cut(numbers, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.ParseUint(from, 10, 16)
	last, badLast := strconv.ParseUint(to, 10, 16)
	if badFirst != nil || badLast != nil || first > last {
		return nil
	}
	return Range(protocol, uint16(first), uint16(last))
}

// Words is the inverse of ParsePorts. It leaves out the protocols that have no name, unless the set has everything.
func (p Ports) Words() (words []string) {
	if slices.Equal(p, Everything()) {
		return []string{"*"}
	}
	for _, protocol := range []Protocol{TCP, UDP, ICMP} {
		for _, s := range p.Within(allOf(protocol)) {
			word := protocolNames[protocol]
			switch first, last := uint16(s.first), uint16(s.last); {
			case protocol == ICMP:
			case first == 0 && last == math.MaxUint16:
				word += ":*"
			case first == last:
				word += fmt.Sprintf(":%d", first)
			default:
				word += fmt.Sprintf(":%d-%d", first, last)
			}
			words = append(words, word)
		}
	}
	return words
}

// String is for a sentence.
func (p Ports) String() string {
	switch rest := Everything().Without(p); {
	case len(p) == 0:
		return "no port"
	case len(rest) == 0:
		return "every port"
	case p[len(p)-1].last == lastPoint:
		return "every port but " + strings.Join(rest.Words(), ", ")
	default:
		return strings.Join(p.Words(), ", ")
	}
}

// Negated is String for a sentence with "no" in it, where "every port" would leave open whether some remain.
func (p Ports) Negated() string { return strings.Replace(p.String(), "every", "any", 1) }
