package kernel

import (
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

func (f flow) own() netip.AddrPort { return netip.AddrPortFrom(trust.MeshAddress(0), f.port) }

func (h *handovers) sends(f flow, flags header.TCPFlags) bool {
	passed, _ := h.sift([][]byte{segment(f.own(), f.peer, flags, 1, 2)})
	return len(passed) == 1
}

func (h *handovers) gets(f flow, flags header.TCPFlags) {
	h.watch([][]byte{segment(f.peer, f.own(), flags, 2, 1)}, 0)
}

func TestOnlyConnectionsThatBeganSinceACutPassWhateverRestarts(t *testing.T) {
	for seed := range uint64(40) {
		random, path, h := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "flows"), new(handovers)
		h.flows.load(path)
		cutAt, begunAt := map[netip.Prefix]int{}, map[flow]int{}
		for step := 1; step < 400; step++ {
			f := flow{4000 + uint16(random.IntN(3)), netip.AddrPortFrom(trust.MeshAddress(1+random.Uint32N(3)), 80)}
			gone := netip.PrefixFrom(f.peer.Addr(), 32)
			switch n := random.IntN(100); {
			case n < 5:
				if n == 0 {
					gone = trust.MeshPrefix
				}
				h.cut(gone)
				cutAt[gone] = step
			case n < 15:
				h.close()
				h = new(handovers)
				h.flows.load(path)
			case n < 30:
				if begunAt[f] = step; !h.sends(f, header.TCPFlagSyn|header.TCPFlagAck*header.TCPFlags(n%2)) {
					t.Fatalf("seed %d, step %d: a new connection is held up", seed, step)
				}
			case n < 50:
				h.gets(f, header.TCPFlags(random.Uint32()))
			default:
				if wanted := begunAt[f] >= max(cutAt[gone], cutAt[trust.MeshPrefix]); h.sends(f, header.TCPFlagAck) != wanted {
					t.Fatalf("seed %d, step %d: %v should pass: %t", seed, step, f, wanted)
				}
			}
		}
		h.close()
	}
}

func afterCut() (*handovers, flow) {
	h := new(handovers)
	h.flows.load("")
	h.cut(netip.PrefixFrom(trust.MeshAddress(1), 32))
	return h, flow{4000, netip.AddrPortFrom(trust.MeshAddress(1), 80)}
}

func TestAnOlderConnectionIsResetAndAClosedPortStillRefuses(t *testing.T) {
	h, f := afterCut()
	other := netip.AddrPortFrom(trust.MeshAddress(2), 80)
	passed, resets := h.sift([][]byte{segment(f.own(), f.peer, header.TCPFlagAck, 1, 77), segment(f.own(), other, header.TCPFlagAck, 1, 2)})
	if len(passed) != 1 || len(resets) != 1 || string(resets[0]) != string(segment(f.peer, f.own(), header.TCPFlagRst, 77, 0)) {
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
