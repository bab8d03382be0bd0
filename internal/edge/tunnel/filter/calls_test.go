package filter_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/rules"
	"meshlock/internal/edge/tunnel/filter"
)

// A witness keeps what a filter tells.
type witness struct {
	*filter.Filter
	told []filter.Call
}

func newWitness() *witness {
	w := new(witness)
	w.Filter = filter.New(newMachine(), func(call filter.Call) { w.told = append(w.told, call) })
	return w
}

func (w *witness) expect(t *testing.T, after string, want ...filter.Call) {
	t.Helper()
	if !slices.Equal(w.told, want) {
		t.Errorf("after %s the filter told %+v, want %+v", after, w.told, want)
	}
	w.told = nil
}

func (w *witness) repeat(p packet) (passes bool) {
	for range 3 {
		passes = w.Pass(p.way, p.bytes(), 0)
	}
	return passes
}

func call(verdict filter.Verdict, caller filter.Direction, protocol rules.Protocol, port uint16) filter.Call {
	return filter.Call{Verdict: verdict, Caller: caller, Protocol: protocol, Port: port, CallersPort: 50_000}
}

func TestEachCallIsToldOnce(t *testing.T) {
	w := newWitness()
	w.SetAccess(access([]string{"tcp:443"}, []string{"tcp:22", "udp:53"}), addresses[out], addresses[in], 0)
	w.repeat(packet{way: out, kind: "tcp", from: 50_000, to: 443, flags: syn})
	w.expect(t, "a call that has no answer")
	w.repeat(connect(w.Filter, out, 50_000, 443))
	w.expect(t, "a call", call(filter.Accepted, out, rules.TCP, 443))
	connect(w.Filter, in, 50_000, 22)
	w.repeat(connect(w.Filter, in, 50_000, 22))
	w.expect(t, "the peer's call, with copies", call(filter.Accepted, in, rules.TCP, 22))
	for _, way := range []filter.Direction{out, in} {
		w.repeat(packet{way: way, kind: "tcp", from: 50_000, to: 80, flags: syn})
		w.repeat(packet{way: way, kind: "udp", from: 50_000, to: 80})
		w.expect(t, "forbidden calls", call(filter.Refused, way, rules.TCP, 80), call(filter.Refused, way, rules.UDP, 80))
	}
	question := packet{way: in, kind: "udp", from: 50_000, to: 53}
	w.repeat(question)
	w.repeat(question.reversed())
	w.expect(t, "datagrams", call(filter.Accepted, in, rules.UDP, 53))
	w.SetAccess(access([]string{"tcp:443"}, nil), addresses[out], addresses[in], 0)
	w.repeat(packet{way: in, kind: "tcp", from: 50_000, to: 22, flags: ack})
	w.expect(t, "a change", call(filter.Ended, in, rules.TCP, 22))
}

func TestA4RulesThatOnlyReportBlockNothingAndTellWhatTheyWould(t *testing.T) {
	w, tried := newWitness(), access(nil, []string{"tcp:443", "udp:53"})
	tried.ReportOnly = true
	quiet := connect(w.Filter, in, 50_000, 22)
	connect(w.Filter, in, 50_000, 443)
	w.told = nil
	if resets := w.SetAccess(tried, addresses[out], addresses[in], 0); len(resets[in])+len(resets[out]) > 0 || !w.repeat(quiet) {
		t.Error("an open connection is disturbed")
	}
	w.expect(t, "the first rules", call(filter.WouldRefuse, in, rules.TCP, 22))
	allowed, forbidden := packet{way: in, kind: "udp", from: 50_000, to: 53}, packet{way: in, kind: "udp", from: 50_000, to: 54}
	for _, p := range []packet{allowed, allowed.reversed(), forbidden, forbidden.reversed(), connect(w.Filter, out, 50_000, 80)} {
		if !w.repeat(p) {
			t.Errorf("%+v is refused", p)
		}
	}
	w.expect(t, "new calls", call(filter.WouldRefuse, out, rules.TCP, 80), call(filter.Accepted, in, rules.UDP, 53), call(filter.WouldRefuse, in, rules.UDP, 54))
	if resets := w.SetAccess(access(nil, []string{"tcp:443", "udp:53"}), addresses[out], addresses[in], 0); len(resets[in]) != 2 || w.repeat(forbidden) {
		t.Errorf("enforcing resets %d connections, or the forbidden datagrams go on", len(resets[in]))
	}
}

func TestAnAnswerPassesAfterARestartOnlyWhileItsCallIsAllowed(t *testing.T) {
	before, question := filterWith([]string{"udp:53"}, nil), packet{way: out, kind: "udp", from: 50_000, to: 53}
	before.Pass(out, question.bytes(), 0)
	answers := func(allowed string, after time.Duration) bool {
		f := filterWith([]string{allowed}, nil)
		for _, s := range before.Streams(time.Minute) {
			f.Resume(s, 0)
		}
		return f.Pass(in, question.reversed().bytes(), after)
	}
	if !answers("udp:53", 0) || answers("udp:54", 0) || answers("udp:53", time.Minute) {
		t.Error("the flow is lost, or outlasts its rule or its two minutes")
	}
}

func TestPeersThatFloodCannotFillTheMachinesMemoryOrCostAnotherItsFlows(t *testing.T) {
	machine, kept := newMachine(), 0
	quiet, question := filter.New(machine, func(filter.Call) {}), packet{way: out, kind: "udp", from: 50_000, to: 53}
	quiet.SetAccess(access([]string{"udp:53"}, nil), addresses[out], addresses[in], 0)
	quiet.Pass(out, question.bytes(), 0)
	datagrams := make([][]byte, 1<<14)
	for port := range datagrams {
		datagrams[port] = packet{way: in, kind: "udp", from: uint16(port), to: 7}.bytes()
	}
	const floods = 80
	for range floods {
		f := filter.New(machine, func(filter.Call) {})
		for _, datagram := range datagrams {
			f.Pass(in, datagram, 0)
		}
		kept += len(f.Streams(0))
	}
	if kept < 1<<19 || kept > 1<<20+64*floods || !quiet.Pass(in, question.reversed().bytes(), 0) {
		t.Errorf("the filters keep %d flows, or the quiet peer has lost its own", kept)
	}
}
