package kernel

import (
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
)

func (f flow) own() netip.AddrPort { return netip.AddrPortFrom(trust.HostAddress(1), f.port) }

func (h *flowRecord) sends(f flow, flags header.TCPFlags) bool {
	passed, _ := h.sift([][]byte{filter.Segment(f.own(), f.peer, flags, 1, 2)})
	return len(passed) == 1
}

func (h *flowRecord) gets(f flow, flags header.TCPFlags) {
	h.watch([][]byte{filter.Segment(f.peer, f.own(), flags, 2, 1)}, 0)
}

func TestAConnectionIsRefusedOnlyIfItWasOpenAtACutWhateverRestarts(t *testing.T) {
	for seed := range uint64(40) {
		random, path, h := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "flows"), new(flowRecord)
		h.flows.load(path)
		cutAt, begunAt := map[netip.Prefix]int{}, map[flow]int{}
		for step := 1; step < 400; step++ {
			f := flow{4000 + uint16(random.IntN(3)), netip.AddrPortFrom(trust.HostAddress(roster.Host(2+random.Uint32N(3))), 80)}
			gone := netip.PrefixFrom(f.peer.Addr(), 32)
			refused := begunAt[f] > 0 && begunAt[f] < max(cutAt[gone], cutAt[trust.MeshPrefix])
			switch n := random.IntN(100); {
			case n < 5:
				if n == 0 {
					gone = trust.MeshPrefix
				}
				h.cut(gone)
				cutAt[gone] = step
			case n < 15:
				h.close()
				h = new(flowRecord)
				h.flows.load(path)
			case n < 30:
				begunAt[f] = step
				if !h.sends(f, header.TCPFlagSyn|header.TCPFlagAck*header.TCPFlags(n%2)) || !h.sends(f, header.TCPFlagAck) {
					t.Fatalf("seed %d, step %d: a new connection is held up", seed, step)
				}
			case n < 50 && refused:
				h.gets(f, header.TCPFlags(random.Uint32()))
			default:
				if h.sends(f, header.TCPFlagAck) == refused {
					t.Fatalf("seed %d, step %d: %v should be refused: %t", seed, step, f, refused)
				}
			}
		}
		h.close()
	}
}

// afterCut returns a record in which one connection has been ended.
func afterCut() (*flowRecord, flow) {
	h, f := new(flowRecord), flow{4000, netip.AddrPortFrom(trust.HostAddress(2), 80)}
	h.flows.load("")
	h.sends(f, header.TCPFlagSyn)
	h.sends(f, header.TCPFlagAck)
	h.cut(netip.PrefixFrom(f.peer.Addr(), 32))
	return h, f
}

func TestAnOlderConnectionIsResetAndAClosedPortStillRefuses(t *testing.T) {
	h, f := afterCut()
	other := netip.AddrPortFrom(trust.HostAddress(3), 80)
	passed, resets := h.sift([][]byte{filter.Segment(f.own(), f.peer, header.TCPFlagAck, 1, 77), filter.Segment(f.own(), other, header.TCPFlagAck, 1, 2)})
	if len(passed) != 1 || len(resets) != 1 || string(resets[0]) != string(filter.Segment(f.peer, f.own(), header.TCPFlagRst, 77, 0)) {
		t.Fatalf("%x passed, and the resets are %x", passed, resets)
	}
	if !h.sends(f, header.TCPFlagRst|header.TCPFlagAck) {
		t.Error("a refusal is held up")
	}
}

func TestConnectionsThatAreOverOrUnansweredPushOutNoIdleOne(t *testing.T) {
	h, idle := afterCut()
	h.sends(idle, header.TCPFlagSyn|header.TCPFlagAck)
	h.gets(idle, header.TCPFlagAck|header.TCPFlagFin)
	for n := range mostBrief + 100 {
		f := flow{uint16(n), netip.AddrPortFrom(idle.peer.Addr(), 81+uint16(n>>16))}
		switch h.sends(f, header.TCPFlagSyn); n % 3 {
		case 0:
			h.sends(f, header.TCPFlagAck)
			h.gets(f, header.TCPFlagRst)
		case 1:
			h.sends(f, header.TCPFlagAck|header.TCPFlagFin)
			h.gets(f, header.TCPFlagAck|header.TCPFlagFin)
			h.sends(f, header.TCPFlagAck)
		}
	}
	if !h.sends(idle, header.TCPFlagAck) || h.flows.opened.Len() != 1 || h.flows.records > mostBrief+3 {
		t.Errorf("%d connections count as open, in %d records", h.flows.opened.Len(), h.flows.records)
	}
}

func TestAnUnansweredAttemptOnTheSamePortsLeavesAnEndedConnectionEnded(t *testing.T) {
	h, f := afterCut()
	const number = 1 << 30
	passes := func(flags header.TCPFlags, number uint32) bool {
		passed, _ := h.sift([][]byte{filter.Segment(f.own(), f.peer, flags, number, 2)})
		return len(passed) == 1
	}
	if !passes(header.TCPFlagSyn, number) || passes(header.TCPFlagAck, 1) || !passes(header.TCPFlagAck, number+1) || !passes(header.TCPFlagAck, number+1<<20) {
		t.Error("the older connection passes, or the newer does not")
	}
}
