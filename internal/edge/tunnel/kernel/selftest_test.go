package kernel

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestAHostIsDeafOnlyIfPeersHaveKnockedAndNothingOfTheirsGotIn(t *testing.T) {
	const syn, ack, rst = header.TCPFlagSyn, header.TCPFlagAck, header.TCPFlagRst
	open, fresh := heirs, flow{4001, heirs.peer}
	send := func(f flow, flags header.TCPFlags, number, acknowledged uint32) []byte {
		return segment(f.own(), f.peer, flags, number, acknowledged)
	}
	for name, c := range map[string]struct {
		knock header.TCPFlags
		sent  [][]byte
		deaf  bool
	}{
		"idle":                         {},
		"its call finds nobody":        {0, [][]byte{send(fresh, syn, 5, 0)}, false},
		"a call is dropped":            {syn, nil, true},
		"an answer is dropped":         {syn | ack, [][]byte{send(fresh, syn, 5, 0), send(fresh, syn, 5, 0)}, true},
		"it sends again, and gives up": {syn, [][]byte{send(open, ack, 6, 9), send(open, rst|ack, 7, 9)}, true},
		"it answers a call":            {syn, [][]byte{send(fresh, syn|ack, 5, 9)}, false},
		"it refuses a call":            {syn, [][]byte{send(fresh, rst|ack, 0, 9)}, false},
		"its call gets through":        {syn | ack, [][]byte{send(fresh, syn, 5, 0), send(fresh, ack, 6, 9)}, false},
		"an open connection receives":  {syn, [][]byte{send(open, ack, 6, 10)}, false},
	} {
		h := &restarted(t, "").handovers
		h.sift([][]byte{send(open, syn, 5, 0), send(open, ack, 6, 9)})
		first := h.count()
		h.gets(fresh, c.knock)
		if h.sift(c.sent); nothingGetsIn(first, h.count(), h.count()) != c.deaf {
			t.Errorf("%s: it should be deaf: %t", name, c.deaf)
		}
	}
}

func TestAFirewallsResetsDoNotHideThatAnswersAreKeptOut(t *testing.T) {
	h, called, calling := &restarted(t, "").handovers, heirs, flow{4001, heirs.peer}
	first := h.count()
	for range 3 {
		h.gets(called, header.TCPFlagSyn)
		h.sift([][]byte{segment(called.own(), called.peer, header.TCPFlagRst|header.TCPFlagAck, 0, 9)})
	}
	h.sift([][]byte{segment(calling.own(), calling.peer, header.TCPFlagSyn, 5, 0)})
	h.gets(calling, header.TCPFlagSyn|header.TCPFlagAck)
	h.sift([][]byte{segment(calling.own(), calling.peer, header.TCPFlagRst, 6, 0)})
	if !nothingGetsIn(first, h.count(), h.count()) {
		t.Error("a reset was taken for a sign that something got in")
	}
}
