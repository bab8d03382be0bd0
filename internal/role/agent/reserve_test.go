package agent_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

func (f *fleet) fillDisks(machines ...*machine) {
	for _, m := range machines {
		m.disk.SetCapacity(m.disk.Size())
	}
}

// fillWithoutAReserve leaves a disk that can store no head, as one does that was full before its first start.
func (m *machine) fillWithoutAReserve() {
	must(store.Remove(m.disk, store.ReserveFile))
	m.fleet.fillDisks(m)
}

// Each of these shuts out a machine that signer 1 vouched for, as it did for a neighbour.
var exclusions = map[string]func(f *fleet, out, neighbour *machine){
	"revoked": func(f *fleet, out, _ *machine) { f.commit(f.net.Revoke(0, out.keys)) },
	"left":    func(f *fleet, out, _ *machine) { f.commit(f.net.Leave(out.keys)) },
	"cut off": func(f *fleet, _, neighbour *machine) {
		f.commit(f.net.Remove(1, 0, 1, true, f.net.Revouch(0, neighbour.keys)))
	},
}

func TestFullDiskAndARestartLetNoExcludedMachineBackIn(t *testing.T) {
	t.Parallel()
	for name, exclude := range exclusions {
		for how, further := range map[string]int{"blocks": 1, "jump": 300} {
			t.Run(name+"/"+how, func(t *testing.T) {
				f := newFleet(t, 8, 1)
				m, vouched := f.machines[0], f.enrol(1, "north", 2)
				out, neighbour := vouched[0], vouched[1]
				f.awaitHead(f.machines...)
				f.talk(m, out)
				out.node.PowerOff()
				f.fillDisks(m, neighbour)
				exclude(f, out, neighbour)
				f.churn(further)
				f.world.Run(10 * time.Second)
				for _, s := range []agent.Status{m.Status(), neighbour.Status()} {
					if s.Head != f.net.State.Head() || !errors.Is(s.DiskError, syscall.ENOSPC) {
						t.Fatalf("status: %+v", s)
					}
				}

				f.replica.PowerOff()
				neighbour.node.PowerOff()
				for range 2 {
					out.node.PowerOff()
					m.powerCycle()
					neighbour.powerCycle()
					out.node.Restart()
					f.mute(m, out)
					f.mute(neighbour, out)
					f.talk(m, neighbour)
					neighbour.node.PowerOff()
				}

				m.disk.SetCapacity(-1)
				f.replica.Restart()
				f.awaitHead(m)
				f.mute(m, out)
			})
		}
	}
}

func TestCorrectedCutOffLocksNobodyOutAfterARestartOnAFullDisk(t *testing.T) {
	f := newFleet(t, 9, 1)
	m, good := f.machines[0], f.enrol(1, "north", 1)[0]
	f.awaitHead(m, good)
	good.node.PowerOff()
	f.fillDisks(m)
	for _, cutOff := range []uint64{1, 2} {
		f.commit(f.net.Remove(1, 0, cutOff, true))
		f.world.Run(5 * time.Second)
	}
	f.replica.PowerOff()
	m.powerCycle()
	good.node.Restart()
	f.talk(m, good)
}

func TestRoomIsSetAsideOnceTheDiskHasSome(t *testing.T) {
	f := newFleet(t, 10, 3)
	good, m, thief := f.machines[0], f.machines[1], f.machines[2]
	m.node.Crash()
	m.beforeTheJournal()
	f.fillDisks(m)
	m.node.Restart()
	f.talk(m, good)
	m.disk.SetCapacity(-1)
	f.await(5*time.Second, "a sound disk", func() bool { return m.Status().DiskError == nil })

	thief.node.PowerOff()
	f.fillDisks(m)
	f.commit(f.net.Revoke(0, thief.keys))
	f.world.Run(5 * time.Second)
	f.world.Isolate(m.node, thief.node)
	m.powerCycle()
	thief.node.Restart()
	if f.mute(m, thief); !m.is(agent.StandingMember) {
		t.Fatalf("status: %+v", m.Status())
	}
}

// The excluded machine itself brings the block that admitted it.
func TestFullDiskAndARestartLetNoExcludedNewcomerIn(t *testing.T) {
	t.Parallel()
	for name, exclude := range exclusions {
		for how, further := range map[string]int{"blocks": 1, "then a jump": 300} {
			t.Run(name+"/"+how, func(t *testing.T) {
				f := newFleet(t, 8, 1)
				m := f.machines[0]
				f.world.Run(5 * time.Second)
				f.fillDisks(m)
				newcomers := f.enrol(1, "south", 2)
				out, neighbour := newcomers[0], newcomers[1]
				f.world.Run(5 * time.Second)
				out.node.PowerOff()
				neighbour.node.PowerOff()
				exclude(f, out, neighbour)
				f.world.Run(10 * time.Second)
				f.churn(further)
				f.world.Run(10 * time.Second)
				f.replica.PowerOff()
				m.powerCycle()
				out.node.Restart()
				neighbour.node.Restart()
				f.mute(m, out)
				f.talk(m, neighbour)
			})
		}
	}
}

// newcomerAfterAFullDisk returns a machine, and a stopped one whose admission it could not store.
func newcomerAfterAFullDisk(t *testing.T) (*fleet, *machine, *machine) {
	t.Helper()
	f := newFleet(t, 8, 1)
	m := f.machines[0]
	f.world.Run(5 * time.Second)
	f.fillDisks(m)
	kept := f.enrol(1, "south", 1)[0]
	f.world.Run(5 * time.Second)
	kept.node.PowerOff()
	return f, m, kept
}

// talkAfterAJumpAndARestart has m jump, and then restart with no replica to ask.
func (f *fleet) talkAfterAJumpAndARestart(m, kept *machine) {
	f.churn(300)
	f.world.Run(10 * time.Second)
	f.replica.PowerOff()
	m.powerCycle()
	kept.node.Restart()
	f.talk(m, kept)
}

func TestACutOffThatCameByAJumpLocksNoRevouchedNewcomerOut(t *testing.T) {
	f, m, kept := newcomerAfterAFullDisk(t)
	f.net.Commit(f.net.Remove(1, 0, 1, true, f.net.Revouch(0, kept.keys)))
	f.talkAfterAJumpAndARestart(m, kept)
}

func TestAReadOnlyDiskKeepsSayingThatARestartWouldForget(t *testing.T) {
	f := newFleet(t, 8, 2)
	m := f.machines[0]
	m.disk.SetReadOnly(true)
	f.commit(f.net.Revoke(0, f.machines[1].keys))
	for range 10 {
		if f.world.Run(700 * time.Millisecond); !strings.Contains(fmt.Sprint(m.Status().DiskError), "a restart would forget") {
			t.Fatalf("status: %+v", m.Status())
		}
	}
}

func TestARevouchThatCameByAJumpLiftsAnEarlierCutOff(t *testing.T) {
	f, m, kept := newcomerAfterAFullDisk(t)
	f.commit(f.net.Remove(1, 0, 1, true))
	f.world.Run(10 * time.Second)
	f.net.Commit(f.net.Change(func(c *trust.Change) { c.Revouches = append(c.Revouches, f.net.Revouch(0, kept.keys)) }))
	f.talkAfterAJumpAndARestart(m, kept)
}
