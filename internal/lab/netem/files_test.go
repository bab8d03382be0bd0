package netem

import (
	"net"
	"testing"

	"meshlock/internal/edge/sockets"
)

func TestStreamsLeaveTheLastFilesFree(t *testing.T) {
	defer func(last int64) { lastStreamFile = last }(lastStreamFile)
	lastStreamFile = filesToBoot * (unpowered.Load() + 1000)
	for range 1000 { // none is left beside what these will need
		defer twoDepots(nil).Machine(0).PowerOn()
	}
	network, before := twoDepots(nil).Network(0), TurnedAway()
	listener := must(network.Listen("127.0.0.1:0"))
	accepted := make(chan net.Conn)
	go func() {
		conn, _ := listener.Accept()
		accepted <- conn
	}()
	expectEnd(t, dial(t, sockets.OS{}, inDepot0, listener.Addr().String()))
	expectUnanswered(t, network, inDepot0, listener.Addr().String())
	listener.Close()
	if conn := <-accepted; conn != nil || TurnedAway() == before {
		t.Errorf("accepted %v, and counted %d streams", conn, TurnedAway()-before)
	}
}
