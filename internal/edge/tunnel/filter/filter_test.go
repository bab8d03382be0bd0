package filter_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/tunnel/filter"
)

const (
	out, in            = filter.Out, filter.In
	syn, ack, fin, rst = header.TCPFlagSyn, header.TCPFlagAck, header.TCPFlagFin, header.TCPFlagRst
)

var addresses = [2]netip.Addr{out: netip.MustParseAddr("100.64.0.1"), in: netip.MustParseAddr("100.64.0.2")}

func access(outward, inward []string) *rules.Access {
	return &rules.Access{Out: trusttest.Must(rules.ParsePorts(outward...)), In: trusttest.Must(rules.ParsePorts(inward...))}
}

// A packet is what the model reads. Its kind is "tcp", "udp", "echo", "reply", "error" or "gre".
type packet struct {
	way      filter.Direction
	kind     string
	from, to uint16
	flags    header.TCPFlags
	about    *packet
	number   uint32
}

func (p packet) bytes() header.IPv4 {
	ip := header.IPv4(filter.Segment(netip.AddrPortFrom(addresses[p.way], p.from), netip.AddrPortFrom(addresses[p.way.Back()], p.to), p.flags, p.number, 2))
	const protocolAt = 9
	switch body := ip.Payload(); p.kind {
	case "udp":
		ip[protocolAt] = byte(rules.UDP)
	case "gre":
		ip[protocolAt] = 47
	case "echo", "reply":
		ip[protocolAt], body[0] = byte(rules.ICMP), map[string]byte{"echo": 8, "reply": 0}[p.kind]
		binary.BigEndian.PutUint16(body[4:], p.from)
	case "error":
		ip[protocolAt], body[0] = byte(rules.ICMP), 3
		ip = append(ip[:header.IPv4MinimumSize+8], p.about.bytes()[:header.IPv4MinimumSize+8]...)
		ip.SetTotalLength(uint16(len(ip)))
	}
	return ip
}

func (p packet) reversed() packet {
	return packet{way: p.way.Back(), kind: p.kind, from: p.to, to: p.from}
}

// A model keeps the first packet of every call, and reads the rules as words.
type model struct {
	allowed [2][]string
	calls   map[packet]bool
	// accepted has the machine's ports from which it has answered a SYN.
	accepted []uint16
	// openings has the numbers of its SYNs from each port.
	openings map[uint16][]uint32
}

func (m *model) mayCall(p packet) bool {
	word := p.kind + ":" + string(rune('0'+p.to))
	if p.kind == "echo" {
		word = "icmp"
	}
	return slices.Contains(m.allowed[p.way], word) || slices.Contains(m.allowed[p.way], "*")
}

func (m *model) stands(call packet) bool { return m.calls[call] && m.mayCall(call) }

func (m *model) call(p packet) bool {
	m.calls[p] = m.calls[p] || m.mayCall(p)
	return m.mayCall(p)
}

func (m *model) pass(p packet) bool {
	back := p.reversed()
	forth := back.reversed()
	switch {
	case p.kind == "error":
		refusesSYN := p.way == out && p.about.kind == "tcp" && !m.calls[p.about.reversed()] && m.mayCall(*p.about)
		return refusesSYN || m.stands(p.about.reversed()) || m.stands(*p.about)
	case p.kind == "reply":
		back.kind = "echo"
		return m.stands(back)
	case p.kind == "echo":
		return m.call(forth)
	case p.kind != "tcp":
		passes := m.stands(back) || m.mayCall(forth)
		m.calls[forth] = m.calls[forth] || passes
		return passes
	case p.way == out:
		return m.passSegment(p, forth, back)
	default:
		return m.passSegment(p, back, forth)
	}
}

// passSegment takes the two calls that a TCP segment could belong to. At most one of them is ever on record.
func (m *model) passSegment(p, ours, theirs packet) bool {
	openings, hasCalled := m.openings[ours.from]
	switch {
	case p.flags == fin:
		return false
	case p.flags == syn && p.way == in:
		return m.mayCall(theirs)
	case p.flags == syn, p.flags == syn|ack && p.way == out && slices.Contains(openings, p.number):
		m.openings[ours.from], m.calls[ours], m.calls[theirs] = append(openings, p.number), true, false
	case p.flags == syn|ack && p.way == out:
		m.accepted, m.calls[ours], m.calls[theirs] = append(m.accepted, ours.from), false, true
	case m.calls[ours] || m.calls[theirs]:
	case p.flags == rst:
		return m.mayCall(ours) || m.mayCall(theirs)
	case !slices.Contains(m.accepted, ours.from):
		m.call(ours)
	case !hasCalled:
		m.call(theirs)
	}
	return m.stands(ours) || m.stands(theirs)
}

func (m *model) randomPacket(random *rand.Rand) packet {
	kinds, flags := []string{"tcp", "tcp", "tcp", "udp", "udp", "echo", "reply", "error", "gre"}, []header.TCPFlags{syn, syn, syn | ack, ack, ack, fin, fin | ack, rst}
	p := packet{way: filter.Direction(random.IntN(2)), kind: kinds[random.IntN(len(kinds))], from: uint16(random.IntN(6)), to: uint16(random.IntN(6))}
	switch p.kind {
	case "tcp":
		p.flags, p.number = flags[random.IntN(len(flags))], random.Uint32N(4)
	case "echo", "reply":
		p.to = p.from
	case "gre":
		p.from, p.to = 0, 0
	case "error":
		p.about = &packet{way: p.way.Back(), kind: kinds[random.IntN(5)], from: p.from, to: p.to}
	}
	return p
}

func TestP7TheFilterAgreesWithAPlainModel(t *testing.T) {
	words := []string{"tcp:1", "tcp:2", "tcp:3", "udp:1", "udp:2", "udp:4", "icmp"}
	verdicts := map[bool]int{}
	for seed := range uint64(300) {
		random, f, m := rand.New(rand.NewPCG(seed, 0)), newFilter(), model{calls: map[packet]bool{}, openings: map[uint16][]uint32{}}
		for step := range 500 {
			if step%50 == 0 {
				for way := range m.allowed {
					m.allowed[way] = slices.DeleteFunc(slices.Clone(words), func(string) bool { return random.IntN(2) == 0 })
					if random.IntN(8) == 0 {
						m.allowed[way] = []string{"*"}
					}
				}
				f.SetAccess(access(m.allowed[out], m.allowed[in]), addresses[out], addresses[in], 0)
			}
			p := m.randomPacket(random)
			want := m.pass(p)
			if f.Pass(p.way, p.bytes(), 0) != want {
				t.Fatalf("seed %d, step %d: %+v under %q: want %v", seed, step, p, m.allowed, want)
			}
			verdicts[want]++
		}
	}
	if min(verdicts[true], verdicts[false]) < 30_000 {
		t.Errorf("the verdicts are one-sided: %v", verdicts)
	}
}

func newMachine() *filter.Machine { return &filter.Machine{Ports: filter.Ports{}} }

func newFilter() *filter.Filter { return filter.New(newMachine(), func(filter.Call) {}) }

func filterWith(outward, inward []string) *filter.Filter {
	f := newFilter()
	f.SetAccess(access(outward, inward), addresses[out], addresses[in], 0)
	return f
}

func connect(f *filter.Filter, way filter.Direction, from, to uint16) packet {
	p := packet{way: way, kind: "tcp", from: from, to: to, flags: syn}
	f.Pass(way, p.bytes(), 0)
	answer := p.reversed()
	answer.flags, p.flags = syn|ack, ack
	f.Pass(way.Back(), answer.bytes(), 0)
	f.Pass(way, p.bytes(), 0)
	return p
}

func TestA3TheFirstRulesResetOnlyWhatTheyForbid(t *testing.T) {
	f := newFilter()
	allowed, forbidden := connect(f, out, 50_000, 443), connect(f, in, 50_000, 22)
	for port := range uint16(40_000) { // a flood must not make the filter forget who called
		f.Pass(in, packet{way: in, kind: "udp", from: port}.bytes(), time.Hour)
	}
	resets := f.SetAccess(access([]string{"*"}, nil), addresses[out], addresses[in], 0)
	if len(resets[out]) != 1 || len(resets[in]) != 1 || header.TCP(header.IPv4(resets[in][0]).Payload()).DestinationPort() != 22 {
		t.Errorf("the resets are %x", resets)
	}
	if !f.Pass(out, allowed.bytes(), time.Hour) || f.Pass(in, forbidden.bytes(), time.Hour) {
		t.Error("the wrong connection goes on")
	}
}

func TestA3AForbiddenUDPFlowDoesNotGoOnAsACallTheOtherWay(t *testing.T) {
	f, question := newFilter(), packet{way: in, kind: "udp", from: 50_000, to: 53}
	f.Pass(in, question.bytes(), 0)
	f.SetAccess(access([]string{"*"}, nil), addresses[out], addresses[in], 0)
	if f.Pass(out, question.reversed().bytes(), 0) || f.Pass(in, question.bytes(), 0) {
		t.Error("the flow goes on")
	}
}

func TestA3AllowedDatagramsGoOnWhicheverEndSentFirst(t *testing.T) {
	for rule, port := range map[string]uint16{"udp:5000": 5000, "*": 5000, "udp:51820": 51820, "udp:40000-50000": 45000} {
		for _, first := range []filter.Direction{out, in} {
			f, call := newFilter(), packet{way: out, kind: "udp", from: 5001, to: port}
			ways := [2]packet{out: call, in: call.reversed()}
			f.Pass(first, ways[first].bytes(), 0)
			f.Pass(first.Back(), ways[first.Back()].bytes(), 0)
			f.SetAccess(access([]string{rule}, nil), addresses[out], addresses[in], 0)
			if !f.Pass(in, ways[in].bytes(), 0) || !f.Pass(out, ways[out].bytes(), 0) {
				t.Errorf("under %q a datagram is dropped, if end %d began", rule, first)
			}
			f.SetAccess(access([]string{"udp:1"}, []string{"udp:1"}), addresses[out], addresses[in], 0)
			if f.Pass(in, ways[in].bytes(), 0) || f.Pass(out, ways[out].bytes(), 0) {
				t.Errorf("the flow outlasts %q", rule)
			}
		}
	}
}

func TestAnAnswerPassesOnlySoonAfterTraffic(t *testing.T) {
	f, question := filterWith([]string{"udp:53"}, nil), packet{way: out, kind: "udp", from: 9, to: 53}
	f.Pass(out, question.bytes(), 0)
	answer := question.reversed().bytes()
	if !f.Pass(in, answer, time.Minute) || !f.Pass(in, answer, 2*time.Minute) || f.Pass(in, answer, 5*time.Minute) {
		t.Error("a flow must last for two minutes after its last packet")
	}
}

func TestFragmentsFollowTheirFirst(t *testing.T) {
	f := filterWith([]string{"udp:53"}, []string{"*"})
	passes := func(way filter.Direction, id, offset, port uint16) bool {
		ip := packet{way: way, kind: "udp", to: port}.bytes()
		ip.SetID(id)
		ip.SetFlagsFragmentOffset(header.IPv4FlagMoreFragments, offset)
		return f.Pass(way, ip, 0)
	}
	got := []bool{passes(out, 1, 0, 53), passes(out, 2, 0, 54), passes(out, 1, 24, 0), passes(out, 2, 24, 53), passes(out, 1, 0, 54), passes(out, 1, 24, 53), passes(in, 3, 0, 53)}
	if want := []bool{true, false, true, false, false, false, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzPacket(f *testing.F) {
	for _, kind := range []string{"tcp", "udp", "echo", "error"} {
		f.Add([]byte(packet{kind: kind, flags: syn, about: &packet{way: in, kind: "udp"}}.bytes()), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, outward bool) {
		way := map[bool]filter.Direction{true: out, false: in}[outward]
		if filterWith(nil, nil).Pass(way, data, 0) || !newFilter().Pass(way, data, 0) {
			t.Error("no rules must pass everything, and empty rules nothing")
		}
		if filter.Reset(filter.Reset(data)) != nil {
			t.Error("two filters would answer each other's resets")
		}
	})
}

// BenchmarkPass is the cost of one segment if 1,000 rules all concern this pair.
func BenchmarkPass(b *testing.B) {
	var ports rules.Ports
	for port := range uint16(1000) {
		ports = append(ports, rules.Range(rules.TCP, 2*port+1, 2*port+1)...)
	}
	f := newFilter()
	f.SetAccess(&rules.Access{Out: ports}, addresses[out], addresses[in], 0)
	segment := connect(f, out, 50_000, 443).bytes()
	for b.Loop() {
		if !f.Pass(out, segment, 0) {
			b.Fatal("refused")
		}
	}
}
