package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. Until the search ends the depot cannot be called, and a first exchange may take 5 s.
func TestTheFirstSearchForADepotsOnlyWayOutIsQuick(t *testing.T) {
	t.Parallel()
	const size, rank = 140, 135
	w := newWAN(t, 36, 1)
	york := w.hidden("york", size)
	office := york[rank].m.node
	_, relayed := w.deputies()
	w.shutIn(slices.Delete(york, rank, rank+1))
	began := w.world.Elapsed()
	w.await(90*time.Second, "the search", func() bool { return relayed[office] })
	took := w.world.Elapsed() - began
	simtest.ExpectFault(t, took > 5*time.Second, fmt.Sprint("the search took ", took))
}

// This is an expected failure. Nothing on its disk says that it is a relay.
func TestARelayThatHasLostItsHeadsAndItsPortsListensWithoutAReplica(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 58, 1)
	hub := w.relays[0]
	w.replica.PowerOff()
	w.world.Isolate(hub.m.node)
	hub.m.flush()
	hub.m.node.Crash()
	losses["heads and height lost"](hub.m)
	must(hub.m.disk.Remove("relay-ports"))
	hub.m.reported, hub.m.config.Volatile, hub.listening = 0, disktest.NewMemory(), nil
	hub.m.node.Restart()
	w.world.Run(time.Minute)
	simtest.ExpectFault(t, len(hub.listening) == 0, "it listens at no relay's port")
	w.world.Heal()
	w.replica.Restart()
	w.await(time.Minute, "its ports", func() bool { return len(hub.listening) > 0 })
}
