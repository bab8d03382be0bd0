package kernel

import (
	"net/netip"
	"path/filepath"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
)

// The attempt is refused, answered with the old connection's numbers, repeated, or ignored. The agent may restart after it.
func TestAnEndedConnectionDoesNotPassUnderTheRecordOfAnAttemptOnItsPorts(t *testing.T) {
	const syn, ack, rst = header.TCPFlagSyn, header.TCPFlagAck, header.TCPFlagRst
	for seed := range uint32(64) {
		path, f, own, theirs := filepath.Join(t.TempDir(), "flows"), successors, seed<<26-5, seed*77777777
		d := restarted(t, path)
		send := func(flags header.TCPFlags, n uint32) bool {
			return d.passes(filter.Segment(f.own(), f.peer, flags, own+n, theirs))
		}
		get := func(flags header.TCPFlags, n uint32) {
			d.record.watch([][]byte{filter.Segment(f.peer, f.own(), flags, theirs, own+n)}, 0)
		}
		send(syn, 1<<30-1)
		send(ack, 1<<30)
		d.record.cut(netip.PrefixFrom(f.peer.Addr(), 32))
		switch send(syn, 0); seed % 4 {
		case 0:
			get(rst|ack, 1)
		case 1:
			get(ack, 1<<30) // the successor's guess
		case 2:
			send(syn, 0)
		}
		if seed%8 < 4 {
			d = restarted(t, path)
		}
		if send(ack, 1<<30) || !send(ack, 1) {
			t.Errorf("seed %d: the older connection passes, or the newer does not", seed)
		}
	}
}

func TestAnUpgradeKeepsEndedWhatTheOldAgentCut(t *testing.T) {
	ended, fresh, other := successors, flow{4001, successors.peer}, flow{4000, netip.AddrPortFrom(trust.HostAddress(3), 80)}
	for _, cut := range []netip.Prefix{netip.PrefixFrom(ended.peer.Addr(), 32), trust.MeshPrefix} {
		path := filepath.Join(t.TempDir(), "flows")
		restarted(t, path).record.flows.write(0, record{Address: cut.Addr().As4(), Bits: uint8(cut.Bits())})
		restarted(t, path).record.sends(fresh, header.TCPFlagSyn)
		d := restarted(t, path)
		for f, wanted := range map[flow]bool{ended: false, fresh: true, other: cut.IsSingleIP()} {
			if d.record.sends(f, header.TCPFlagAck) != wanted {
				t.Errorf("after a cut of %v, %v should pass: %t", cut, f, wanted)
			}
		}
	}
}
