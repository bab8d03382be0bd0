package tunnel_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/edge/tunnel/tunneltest"
)

var echoPort = rules.Range(rules.UDP, 7, 7)

func (m *machine) under(access rules.Access) tunnel.Peer {
	peer := m.Peer
	peer.Terms, peer.Credential = tunneltest.Terms(access), &trust.Credential{Slot: 9}
	return peer
}

// expectNothingFrom pings behind all that another machine has sent.
func (m *machine) expectNothingFrom(other *machine) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), 30*time.Second)
	defer cancel()
	if _, err := other.Ping(ctx, m.Peer.Address); err != nil {
		m.t.Fatal(err)
	} else if len(m.received) > 0 {
		m.t.Errorf("%q has passed", <-m.received)
	}
}

// datagram returns one of a Port's calls, as it would come from some address.
func datagram(from, to netip.Addr) []byte {
	var packet []byte
	port := tunnel.NewPort(nil)
	port.Start(func(packets [][]byte) { packet = packets[0] })
	check(port.SetAddress(from))
	check(port.Send(to, []byte("forbidden")))
	return packet
}

func TestP7APacketThatWaitedForItsPeerIsJudgedByThatPeersTerms(t *testing.T) {
	a, b := pair(t)
	a.send(b, "held")
	b.Add(a.End)
	check(a.AddPeer(b.under(rules.Access{In: echoPort})))
	b.expectNothingFrom(a)
	b.send(a, "call")
	a.expect("call")
	check(a.port.Answer(b.Peer.Address, []byte("answer")))
	b.expect("answer")
}

func TestP7NewTermsHoldForAPeerThatWaitsForItsPredecessorsTeardown(t *testing.T) {
	for range 20 {
		a, b := connected(t)
		b.Rotate()
		tunneltest.Contact(a.End, b.End)
		a.ChangeTerms([]tunnel.Peer{b.under(rules.Access{})})
		b.send(a, "forbidden")
		edgetest.Eventually(t, "the call is refused", func() bool { return a.AccessCounts().RefusedPackets[filter.In] > 0 })
		for len(a.received) > 0 {
			if <-a.received == "forbidden" {
				t.Fatal("the call has passed")
			}
		}
	}
}

func TestP7APacketThatWaitedOutAFreezeIsJudgedAgain(t *testing.T) {
	a, b := pair(t)
	tunneltest.Contact(a.End, b.End)
	a.send(b, "allowed")
	b.expect("allowed")
	a.expectNothingFrom(b)
	for len(b.received) > 0 { // the first session may have repeated it
		<-b.received
	}
	a.ChangeTermsOverQueued(datagram(a.Peer.Address, b.Peer.Address), b.under(rules.Access{}))
	b.expectNothingFrom(a)
}

func TestP7AGuestsPacketFromAnotherAddressOpensNoFlowToTheMachine(t *testing.T) {
	a, b := pair(t)
	b.Add(a.End)
	check(a.AddPeer(b.under(rules.Access{Out: echoPort})))
	a.expectNothingFrom(b)
	a.Inject(datagram(netip.MustParseAddr("172.17.0.2"), b.Peer.Address))
	check(b.port.Answer(a.Peer.Address, []byte("unasked")))
	a.expectNothingFrom(b)
}

func TestAFlowOutlastsARestartButNotItsMachine(t *testing.T) {
	a, b := connected(t)
	a.Close()
	a = newMachine(t, 1, tunnel.Config{Streams: a.Streams()})
	b.Add(a.End)
	check(a.AddPeer(b.under(rules.Access{Out: echoPort})))
	check(b.port.Answer(a.Peer.Address, []byte("answer")))
	a.expect("answer")
	a.Part(netip.PrefixFrom(b.Peer.Address, 32))
	if streams := a.Streams(); len(streams) > 0 {
		t.Errorf("%+v are left for the address's next holder", streams)
	}
}

func TestA4TheCalleeCountsWhatRulesInTrialWouldRefuse(t *testing.T) {
	told := make(chan tunnel.Connection, 1<<12)
	a := newMachine(t, 1, tunnel.Config{Connection: func(c tunnel.Connection) { offer(told, c) }})
	b := newMachine(t, 2, tunnel.Config{})
	peer := b.under(rules.Access{In: echoPort, ReportOnly: true})
	check(a.AddPeer(peer))
	b.Add(a.End)
	b.send(a, "allowed")
	if c := edgetest.Next(t, told); c.Verdict != filter.Accepted || c.Rule() != "in" || c.Peer != peer.Credential {
		t.Errorf("it told %+v, by the rule %q", c, c.Rule())
	}
	call := func(from, to uint16) {
		packet := datagram(b.Peer.Address, a.Peer.Address)
		header.UDP(header.IPv4(packet).Payload()).Encode(&header.UDPFields{SrcPort: from, DstPort: to})
		a.Inject(packet)
	}
	const scanned = 3000
	for i := range uint16(scanned) {
		call(1, 1000+i)
		if i%100 == 0 {
			call(2+i, 53)
		}
	}
	flows, others := a.Trial(peer.Terms.Rules, peer.Terms.Own, 1)
	if len(flows) != 1 || flows[0].Port != 53 || flows[0].Calls != scanned/100 || flows[0].Tags != peer.Terms.Peer.Tags || flows[0].Slot != 9 || others != scanned {
		t.Errorf("the trial has %+v, and %d other calls", flows, others)
	}
	if flows, _ := a.Trial(&rules.Set{Mode: rules.Report}, rules.Machine{Depot: "elsewhere"}, 1); len(flows) != 1 || flows[0].Port != 53 {
		t.Errorf("other rules that refuse it too have %+v", flows)
	}
	if flows, _ := a.Trial(new(rules.Set), peer.Terms.Own, 1); len(flows) > 0 {
		t.Errorf("other rules have %+v", flows)
	}
}

// thousandRules all concern every pair, each with a port of its own. They allow the sink.
func thousandRules() tunnel.Terms {
	tagged := rules.Machine{Tags: roster.NewTags(0)}
	set := &rules.Set{Mode: rules.Enforce}
	for i := range uint16(1000) {
		set.Rules = append(set.Rules, rules.Rule{Name: fmt.Sprint(i), Ports: rules.Range(rules.TCP, 2*i+1, 2*i+1)})
	}
	return tunnel.Terms{Rules: set, Own: tagged, Peer: tagged}
}

// BenchmarkChangeOfRules gives 20,000 peers in 300 depots 1,000 new rules, and then removes some of them one by one.
// It reports how long each keeps the agent waiting, and when all quiet connections have been judged. Run it with -benchtime 10x.
func BenchmarkChangeOfRules(b *testing.B) {
	server, peers := newMachine(b, 1, tunnel.Config{IdleAfter: time.Hour}), make([]tunnel.Peer, 20_000)
	for i := range peers {
		peers[i] = tunnel.Peer{Address: trust.HostAddress(roster.Host(2 + i)), Endpoint: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), uint16(1+i))}
		rand.Read(peers[i].Key[:])
		check(server.AddPeer(peers[i]))
	}
	edgetest.Eventually(b, "all are added", func() bool { return server.Leaving() == 0 })
	var changes, removals, sweeps []time.Duration
	timed := func(list *[]time.Duration, began time.Time) { *list = append(*list, time.Since(began)) }
	for b.Loop() {
		terms := thousandRules()
		for i := range peers {
			terms.Peer.Depot = fmt.Sprint(i % 300)
			peers[i].Terms = terms
		}
		began := time.Now()
		server.ChangeTerms(peers)
		timed(&changes, began)
		for range 10 {
			revoked := time.Now()
			server.RemovePeer(peers[0].Address)
			timed(&removals, revoked)
			peers = peers[1:]
			time.Sleep(time.Millisecond)
		}
		server.AwaitSweeps()
		timed(&sweeps, began)
	}
	for name, list := range map[string][]time.Duration{"change": changes, "removal": removals, "sweep": sweeps} {
		slices.Sort(list)
		b.ReportMetric(list[len(list)/2].Seconds()*1000, name+"-median-ms")
		b.ReportMetric(list[len(list)-1].Seconds()*1000, name+"-worst-ms")
	}
}
