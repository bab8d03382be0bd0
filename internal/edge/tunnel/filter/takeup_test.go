package filter_test

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/tunnel/filter"
)

// Each of these makes a filter forget an open connection, without ending it. The host ignores a reset whose number is wrong.
var waysToForget = map[string]func(f *filter.Filter, segment packet) (now time.Duration){
	"a false reset": func(f *filter.Filter, segment packet) time.Duration {
		segment.flags = rst
		f.Pass(in, segment.bytes(), 0)
		return 3 * time.Minute
	},
	"a flood of connections": func(f *filter.Filter, segment packet) time.Duration {
		f.Pass(in, packet{way: in, kind: "tcp", from: segment.from, to: segment.to, flags: rst}.bytes(), 0)
		for port := range uint16(20_000) {
			connect(f, in, 10_000+port, segment.to)
		}
		return 0
	},
	"a long silence": func(*filter.Filter, packet) time.Duration { return 6 * 24 * time.Hour },
}

func TestA3ACallerCannotPassItsConnectionOffAsOneThatItAccepted(t *testing.T) {
	for name, forget := range waysToForget {
		f := filterWith([]string{"tcp:443"}, []string{"tcp:22"})
		segment := connect(f, in, 443, 22)
		now := forget(f, segment)
		if !f.Pass(in, segment.bytes(), now) {
			t.Errorf("after %s, an allowed connection is refused", name)
		}
		f.SetAccess(access([]string{"tcp:443"}, nil), addresses[out], addresses[in], 0)
		if f.Pass(in, segment.bytes(), now) {
			t.Errorf("after %s, the connection to port 22 outlasts its rule", name)
		}
	}
}

func TestA3ACalleeCannotPassAConnectionOffAsItsOwnCall(t *testing.T) {
	call := packet{way: in, kind: "tcp", from: 443, to: 50_000, flags: syn}
	tricks := maps.Clone(waysToForget)
	tricks["a SYN on the open connection"] = func(f *filter.Filter, _ packet) time.Duration {
		f.Pass(in, call.bytes(), 0)
		return 0
	}
	tricks["a simultaneous open"] = func(f *filter.Filter, segment packet) time.Duration {
		now, repeated := waysToForget["a false reset"](f, segment), call.reversed()
		repeated.flags = syn | ack
		f.Pass(in, call.bytes(), now)
		f.Pass(out, repeated.bytes(), now)
		return now
	}
	for name, trick := range tricks {
		f := filterWith([]string{"tcp:443"}, []string{"tcp:*"})
		answer := connect(f, out, 50_000, 443).reversed()
		answer.flags = ack
		now := trick(f, answer)
		f.SetAccess(access(nil, []string{"tcp:*"}), addresses[out], addresses[in], 0)
		if f.Pass(in, answer.bytes(), now) {
			t.Errorf("after %s, the connection to the peer's port 443 outlasts its rule", name)
		}
		f.SetAccess(access(nil, []string{"tcp:22"}), addresses[out], addresses[in], 0)
		if f.Pass(in, answer.bytes(), now) {
			t.Errorf("after %s, the connection outlasts the rules of both directions", name)
		}
	}
}

func TestClosedConnectionsMakeWayBeforeALiveUDPFlow(t *testing.T) {
	f := filterWith([]string{"udp:53", "tcp:443"}, nil)
	call := packet{way: out, kind: "udp", from: 50_000, to: 53}
	f.Pass(out, call.bytes(), 0)
	for port := range uint16(20_000) {
		last := connect(f, out, 10_000+port, 443)
		last.flags = rst
		f.Pass(out, last.bytes(), time.Second)
	}
	if !f.Pass(in, call.reversed().bytes(), time.Second) {
		t.Error("the answer is dropped")
	}
}

func TestARecalledConnectionAtASharedPortGoesOnWhileItsCallIsAllowed(t *testing.T) {
	machine := newMachine()
	machine.Ports[22] = filter.PortUse{Accepts: true, Calls: true}
	f, segment := filter.New(machine, func(filter.Call) {}), packet{way: in, kind: "tcp", from: 443, to: 22, flags: ack}
	f.Recall(filter.Connection{Peer: netip.AddrPortFrom(addresses[in], 443), Port: 22, Caller: in}, 0)
	if f.SetAccess(access(nil, []string{"tcp:22"}), addresses[out], addresses[in], 0); !f.Pass(in, segment.bytes(), time.Hour) {
		t.Error("an allowed connection is refused")
	}
	if f.SetAccess(access([]string{"tcp:443"}, nil), addresses[out], addresses[in], time.Hour); f.Pass(in, segment.bytes(), time.Hour) {
		t.Error("the connection outlasts its rule")
	}
}

func TestOnlyAnswersComeBackInAnyProtocolThatHasPorts(t *testing.T) {
	for _, protocol := range []byte{33, 132, 136} {
		f := filterWith([]string{"*"}, nil)
		passes := func(way filter.Direction, from, to uint16) bool {
			ip := packet{way: way, kind: "udp", from: from, to: to}.bytes()
			ip[9] = protocol
			return f.Pass(way, ip, 0)
		}
		if !passes(out, 40_000, 2905) || !passes(in, 2905, 40_000) || passes(in, 50_000, 22) {
			t.Errorf("protocol %d: a call or its answer is dropped, or a call back passes", protocol)
		}
	}
}

func TestASegmentForAPortThatWasNeverUsedIsRefusedAndToldAsNoCall(t *testing.T) {
	f := filter.New(newMachine(), func(call filter.Call) { t.Errorf("it tells of %+v", call) })
	f.SetAccess(access(nil, []string{"tcp:443"}), addresses[out], addresses[in], 0)
	if f.Pass(in, packet{way: in, kind: "tcp", from: 50_000, to: 443, flags: ack}.bytes(), 0) {
		t.Error("it passes")
	}
}
