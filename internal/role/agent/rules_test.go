package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// Each of these ends the access between two machines that have a tag.
var restrictions = map[string]func(f *fleet, own, peer *machine){
	"rules":      func(f *fleet, _, _ *machine) { f.setRules() },
	"own tag":    func(f *fleet, own, _ *machine) { f.commit(f.net.Amend(0, f.net.Retag(own.keys, ""))) },
	"peer's tag": func(f *fleet, _, peer *machine) { f.commit(f.net.Amend(0, f.net.Retag(peer.keys, ""))) },
}

func (f *fleet) setRules(list ...rules.Rule) {
	f.commit(f.net.SetRules([]trust.Tag{{Name: "till", Granters: []trust.SignerID{0}}}, string((&rules.Set{Mode: rules.Enforce, Rules: list}).Encode())))
}

func (m *machine) takesCallsFrom(peer *machine) bool {
	access := m.tunnel.peers[peer.tunnel.address].Terms.Access()
	return access == nil || len(access.In) > 0
}

func TestP7ARebootOnAFullDiskBringsNoAccessBack(t *testing.T) {
	t.Parallel()
	for name, restrict := range restrictions {
		for _, outgrown := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/outgrown %v", name, outgrown), func(t *testing.T) {
				f := newFleet(t, 8, 2)
				m, peer := f.machines[0], f.machines[1]
				f.setRules(rules.Rule{Name: "all", To: rules.Selector{Tags: []roster.Tags{trust.TagSet(0)}}, Ports: rules.Everything()})
				f.commit(f.net.Amend(0, f.net.Retag(m.keys, trust.TagSet(0)), f.net.Retag(peer.keys, trust.TagSet(0))))
				f.awaitHead(m, peer)
				f.talk(m, peer)
				if !m.takesCallsFrom(peer) {
					t.Fatal("the peer never had access")
				}
				peer.node.PowerOff()
				f.fillDisks(m)
				for i := 0; outgrown && i < 30; i++ { // then the reserve has no room for the head
					f.net.Enrol(2, "elsewhere", 100)
					f.publish()
					f.world.Run(100 * time.Millisecond)
				}
				restrict(f, m, peer)
				f.world.Run(5 * time.Second)

				f.replica.PowerOff()
				m.powerCycle()
				peer.node.Restart()
				if outgrown && name != "rules" { // it has lost the tags, and waits
					f.mute(m, peer)
					f.replica.Restart()
					f.await(time.Minute, "traffic once a node has the head", func() bool { return f.send(m, peer) })
				}
				f.talk(m, peer)
				if m.takesCallsFrom(peer) {
					t.Error("the peer has its access back")
				}
			})
		}
	}
}

// Each history ends with the port 443 open from the peer to the machine, and nothing else. It begins with the port 80.
var changesOfAccess = map[string]func(f *fleet, own, peer *machine){
	"rules": func(f *fleet, _, _ *machine) { f.setRules(tillsMayCall(443)) },
	"the peer's move": func(f *fleet, _, peer *machine) {
		f.setRules(inDepots(tillsMayCall(443), []string{"moved"}, nil))
		f.commit(f.net.Amendment(f.net.Relabel(peer.keys, "", "moved")))
	},
	"its own move": func(f *fleet, own, _ *machine) {
		f.setRules(inDepots(tillsMayCall(443), nil, []string{"moved"}))
		f.commit(f.net.Amendment(f.net.Relabel(own.keys, "", "moved")))
	},
	"a tag that goes and comes back": func(f *fleet, _, peer *machine) {
		f.commit(f.net.Amendment(f.net.Retag(peer.keys, "")))
		f.setRules(tillsMayCall(443))
		f.commit(f.net.Amendment(f.net.Retag(peer.keys, trust.TagSet(0))))
	},
}

func tillsMayCall(port uint16) rules.Rule {
	return rules.Rule{Name: "tills", Ports: rules.Range(rules.TCP, port, port)}
}

func inDepots(r rules.Rule, from, to []string) rules.Rule {
	r.From.Depots, r.To.Depots = from, to
	return r
}

func TestP6AMachineThatMissedAChangeOfAccessLearnsItFromAPeerAlone(t *testing.T) {
	t.Parallel()
	for name, change := range changesOfAccess {
		for _, missed := range []int{2, 300} {
			for _, calls := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d blocks/calls %v", name, missed, calls), func(t *testing.T) {
					f := newFleet(t, 8, 0)
					m := f.enrol(0, "far", 1)[0]
					f.net.Enrol(0, "absent", 3*roster.PageSlots)
					peer := f.enrol(0, "office", 1)[0]
					f.setRules(tillsMayCall(80))
					f.commit(f.net.Amendment(f.net.Retag(peer.keys, trust.TagSet(0))))
					f.awaitHead(m, peer)
					m.flush()
					m.node.PowerOff()
					change(f, m, peer)
					f.churn(missed)
					f.awaitHead(peer)
					f.replica.PowerOff()
					m.node.Restart()
					if calls {
						f.talk(m, peer)
					} else {
						f.talk(peer, m)
					}
					f.await(time.Minute, "the new access", func() bool {
						f.send(m, peer)
						live, found := m.tunnel.peers[peer.tunnel.address]
						return found && slices.Equal(live.Terms.Access().In, tillsMayCall(443).Ports)
					})
				})
			}
		}
	}
}
