package kernel

import (
	"maps"
	"path/filepath"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/tunnel/filter"
)

func TestA3ARestartedAgentKnowsWhoOpenedEachConnection(t *testing.T) {
	const syn, ack = header.TCPFlagSyn, header.TCPFlagAck
	const called, simultaneous, accepted, falselyReset, listening = 1, 2, 3, 4, 5
	path := filepath.Join(t.TempDir(), "flows")
	d := restarted(t, path)
	for port, sent := range map[uint16][]header.TCPFlags{
		called: {syn, ack}, simultaneous: {syn, syn | ack, ack}, accepted: {syn | ack, ack}, falselyReset: {syn | ack, ack}, listening: {syn},
	} {
		for _, flags := range sent {
			d.passes(filter.Segment(flow{port, successors.peer}.own(), successors.peer, flags, 7, 9))
		}
	}
	d.record.watch([][]byte{filter.Segment(successors.peer, flow{falselyReset, successors.peer}.own(), header.TCPFlagRst, 9, 7)}, 0)
	want := filter.Ports{called: {Calls: true}, simultaneous: {Calls: true}, accepted: {Accepts: true}, falselyReset: {Accepts: true}, listening: {Accepts: true}}
	if got := restarted(t, path).record.ports([]uint16{listening}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestARecordWithNoCallerTakesThatFromTheKernel(t *testing.T) {
	const published, called = 1, 2
	d := restarted(t, filepath.Join(t.TempDir(), "flows"))
	for _, port := range []uint16{published, called} {
		for _, flags := range []header.TCPFlags{header.TCPFlagSyn | header.TCPFlagAck, header.TCPFlagAck} {
			d.passes(filter.Segment(flow{port, successors.peer}.own(), successors.peer, flags, 7, 9))
		}
		d.record.flows.entry(flow{port, successors.peer}).caller = 0
	}
	d.record.learnCallers(func() map[flow]bool { return map[flow]bool{{published, successors.peer}: true} })
	if got, want := d.record.ports(nil), (filter.Ports{published: {Accepts: true}, called: {}}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
