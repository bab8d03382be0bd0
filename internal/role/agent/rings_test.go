package agent_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A lineCount is what the relays' rings have put on a depot's line.
type lineCount struct{ frames, bytes int }

func (w *wan) countRings() *lineCount {
	line, others := new(lineCount), w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, signed := m.(*wire.SignedRing); signed && slices.Contains(nodesOf(w.relays...), from) {
			line.frames, line.bytes = line.frames+1, line.bytes+len(wire.Encode(m))
		}
		return others(from, to, m)
	}
	return line
}

func TestACallCrossesItsDepotsLineOnce(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 81, 6)
	a, b := w.inner("leeds", "easy"), w.inner("york", "easy")
	line := w.countRings()
	if w.flows(a, b, 6*roundTrip, "direct"); line.frames != 1 || line.bytes > 200 {
		t.Errorf("%d rings had %d bytes", line.frames, line.bytes)
	}
}

func TestCallsToMachinesThatAreOffDoNotFillTheLine(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 82, 3)
	callers, york := w.hidden("leeds", 40), w.hidden("york", 20)
	for _, off := range york[10:] {
		off.m.node.PowerOff()
	}
	w.stream(york[9], callers[0], time.Second)
	line := w.countRings()
	requests := func() (n int) {
		for _, relay := range w.relays {
			n += int(relay.m.Relaying().Calls)
		}
		return n
	}
	before := requests()
	for range 10 {
		for i, caller := range callers {
			caller.sendPacket(york[10+i%10])
		}
		w.world.Run(time.Second)
	}
	asked := requests() - before
	if t.Logf("%d requests made %d rings", asked, line.frames); line.frames > 4*asked {
		t.Errorf("%d requests made %d rings", asked, line.frames)
	}
	// The repeats are used up, and a door that dies is still passed at once.
	for _, door := range york[:6] {
		door.m.node.Pause()
	}
	w.flows(callers[1], york[8], 10*roundTrip, "direct")
}

func TestDoorsThatAcknowledgeRingsAndDropThemAreBypassed(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 83, 1)
	callers, york := w.hidden("leeds", 60), w.hidden("york", 12)
	liars, others := nodesOf(york[:wire.MaxDoors-1]...), w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if ring, is := m.(*wire.DatagramRing); is && slices.Contains(liars, to) {
			ring.Relay = math.MaxUint32 // so it goes no further
		}
		return others(from, to, m)
	}
	for _, caller := range callers {
		if gap := w.stream(caller, york[11], 8*roundTrip); gap >= 8*roundTrip {
			t.Fatalf("no reply for %v", gap)
		}
	}
}

func TestAServersCallersSpreadOverAllRelays(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 84, 6)
	callers, server := w.hidden("leeds", 24), w.inner("york", "random")
	for _, caller := range callers {
		w.flows(caller, server, 8*roundTrip, "relayed")
		w.world.Run(roundTrip) // or the server would take the last packet for the next caller's
	}
	for i, relay := range w.relays {
		if circuits := relay.m.Relaying().Circuits; circuits != len(callers)/len(w.relays) {
			t.Errorf("relay %d has %d of the %d circuits", i, circuits, len(callers))
		}
	}
}

func TestASlowCalleeDoesNotTakeTheRingsThatWaitedForALackOfUDP(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 85, 6)
	a, b := w.inner("leeds", "easy"), w.inner("york", "easy")
	w.stream(w.inner("hull", "easy"), b, time.Second)
	b.m.node.Pause()
	w.stream(a, b, 1200*time.Millisecond)
	b.m.node.Resume()
	if w.flows(a, b, 4*roundTrip, "direct"); w.linksToRelays(b) > 0 {
		t.Error("the callee has dialled a relay")
	}
}
