package relay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

const slowSeeds = 2

// behindALine runs a test on lone depots of several sizes, on lines that have room for two downloads and that have not.
func behindALine(t *testing.T, sizes []int, test func(*fleet)) {
	for _, size := range sizes {
		for _, bytesPerSecond := range []int{15_000, 60_000, 2_000_000} {
			t.Run(fmt.Sprint(size, " behind ", bytesPerSecond), func(t *testing.T) {
				t.Parallel()
				simtest.Sample{Holding: []uint64{0, 1}}.Run(t, func(t *simtest.Trial) {
					f, line := layOut(t.T, t.Seed, []depot{{size: size}}, false), &sim.Uplink{BytesPerSecond: bytesPerSecond}
					for _, m := range f.machines {
						m.Uplink = line
					}
					f.Run(10*time.Second + time.Duration(f.Rand().Int64N(int64(10*time.Second))))
					test(f)
				})
			})
		}
	}
}

// admitElsewhere seals a large block.
func (f *fleet) admitElsewhere(count int) {
	f.network.Enrol(0, "elsewhere", count)
	f.seal(f.replicas)
}

func (f *fleet) replicaOf(machine int) *feedtest.Node {
	for _, r := range f.replicas {
		if r.Address().String() == f.relays[machine].Status().Source {
			return r
		}
	}
	f.t.Fatalf("machine %d follows no replica", machine)
	return nil
}

func TestASlowReplicaKeepsNoDepotFromItsHeads(t *testing.T) {
	t.Parallel()
	for _, drip := range []int{300, 1500} {
		t.Run(fmt.Sprint(drip), func(t *testing.T) {
			behindALine(t, []int{1, 2, 6}, func(f *fleet) {
				f.replicaOf(0).Uplink = &sim.Uplink{BytesPerSecond: drip}
				for range 2 {
					f.admitElsewhere(800)
					f.expectHead("beside a slow replica", f.machines, time.Minute)
				}
			})
		})
	}
}

// A claimer passes nothing on to those that follow it, and keeps saying that it is fetching something.
type claimer struct {
	env   node.Env
	claim func(node.Env) wire.Message
	mark  wire.SyncSummary
}

func (c *claimer) Opened(link node.Link) {
	node.Every(c.env, 500*time.Millisecond, 700*time.Millisecond, func() {
		node.Send(link, &wire.Have{SyncSummary: c.mark})
		node.Send(link, c.claim(c.env))
	})
}

func (*claimer) Received(node.Link, wire.Message) {}

func (*claimer) Closed(node.Link, error) {}

func TestFalseWordKeepsNoDepotFromItsHeads(t *testing.T) {
	t.Parallel()
	for name, claim := range map[string]func(node.Env) wire.Message{
		"of a head": func(node.Env) wire.Message { return &wire.Coming{Height: 1000} },
		"of denials": func(env node.Env) wire.Message {
			return &wire.Announcement{Stage: wire.AnnouncementHeld, Denial: trust.Hash{byte(env.Rand().Uint32()), byte(env.Rand().Uint32())}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			behindALine(t, []int{2, 6}, func(f *fleet) {
				first := f.machines[0]
				address, mark := first.Address(), first.Feed.SyncSummary()
				first.Move(netip.MustParseAddrPort("127.8.0.1:1"))
				first.Pause()
				f.Add("claimer", address, trust.PublicKey{2}, func(env node.Env) error {
					env.Accept(&claimer{env, claim, mark})
					return nil
				}).Uplink = first.Uplink
				f.Run(time.Minute)
				for range 2 {
					f.admitElsewhere(800)
					f.expectHead("below a liar", f.machines, time.Minute)
				}
			})
		})
	}
}

func TestALongRoundTripAloneStopsNoDownload(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for seed := range uint64(slowSeeds) {
			t.Run(fmt.Sprint(roundTrip, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				f, line := layOut(t, seed, []depot{{size: 1 + int(seed%3)}}, false), &sim.Uplink{BytesPerSecond: 2_000_000}
				for _, m := range f.machines {
					m.Uplink = line
				}
				f.Run(time.Duration(seed%2) * 10 * time.Second) // so that some have known a short path
				f.Network.Delay = roundTrip / 2
				f.Run(30 * time.Second)
				f.admitElsewhere(2000)
				f.expectHead("on a long line", f.machines, time.Minute)
			})
		}
	}
}

// The next replica has just announced a large block, and so turns the first pull away as one that has crossed that word.
func TestASlowReplicaKeepsNoDepotFromALogThatRunsOn(t *testing.T) {
	behindALine(t, []int{1}, func(f *fleet) {
		f.replicaOf(0).Uplink = &sim.Uplink{BytesPerSecond: 1500}
		f.admitElsewhere(400)
		wanted := f.network.State.Height()
		for range 3 {
			f.Run(15 * time.Second)
			f.admitElsewhere(400)
		}
		if f.Run(14 * time.Second); f.machines[0].Height() < wanted {
			f.t.Errorf("it is at height %d, and %d is a minute old", f.machines[0].Height(), wanted)
		}
	})
}

func TestASlowReplicaKeepsNoDepotFromAJump(t *testing.T) {
	behindALine(t, []int{1, 3}, func(f *fleet) {
		f.replicaOf(0).Uplink = &sim.Uplink{BytesPerSecond: 700}
		f.network.Enrol(0, "elsewhere", 2500)
		for range 270 {
			f.seal(nil)
		}
		f.seal(f.replicas)
		f.expectHead("far behind", f.machines, time.Minute)
	})
}

func TestASlowSecondSourceHidesNoQuickOne(t *testing.T) {
	t.Parallel()
	for quick := range 2 {
		t.Run(fmt.Sprint(quick), func(t *testing.T) {
			behindALine(t, []int{1}, func(f *fleet) {
				first := slices.Index(f.replicas, f.replicaOf(0))
				f.replicas[first].Uplink = &sim.Uplink{BytesPerSecond: 1500}
				f.replicas[(first+2-quick)%3].Uplink = &sim.Uplink{BytesPerSecond: 1500}
				f.admitElsewhere(800)
				f.expectHead("beside two slow replicas", f.machines, time.Minute)
			})
		})
	}
}
