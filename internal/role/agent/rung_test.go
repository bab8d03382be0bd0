package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestACalleeGoesToTheRelayOnceHoweverOftenItIsRung(t *testing.T) {
	f := newRelayedFleet(t, 4, 1)
	caller, callee := f.hidden("leeds", 1)[0], f.hidden("york", 1)[0]
	callee.node.Distance = 300 * time.Millisecond
	rings, visits := 0, map[uint64]int{}
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if _, is := message.(*wire.Ring); is && to == callee.node {
			rings++
		}
		if call, is := message.(*wire.Call); is && from == callee.node {
			visits[call.Ticket]++
		}
		return true
	}
	f.converse(caller, callee, 10*time.Second)
	f.world.Run(5 * time.Second)
	if len(visits) == 0 || rings <= len(visits) {
		t.Fatalf("%d rings for %d calls: none was repeated", rings, len(visits))
	}
	for _, count := range visits {
		if count > 1 {
			t.Errorf("the callee came %d times for one call", count)
		}
	}
}
