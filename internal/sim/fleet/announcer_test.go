package fleet

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// An announcer has the place and key of a replica or a relay. It says all that might make others wait for it, and gives nothing.
type announcer struct {
	f     *fleet
	says  string
	shows []trust.Credential
	old   wire.SyncSummary
	links []node.Link
}

var announcements = []string{"has it", "has large blocks", "is fetching", "is fetching ever more", "is far ahead", "has a large denial", "drips bytes", "shares no chunk"}

// emptyOffers are manifests whose source then sends nothing. They are expected to miss the limit: see docs/known-issues.md.
var emptyOffers = []string{"offers chunks", "offers a false denial"}

// usurp puts one in a node's place, until everything is repaired.
func (f *fleet) usurp(n *sim.Node, says string, shows ...trust.Credential) *sim.Node {
	address, head := n.Address(), f.network.State.Head()
	n.Crash()
	n.Move(netip.AddrPort{})
	usurper := f.Add("false-"+n.Name, address, n.Key, func(env node.Env) error {
		a := &announcer{f: f, says: says, shows: shows, old: wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}}
		env.Accept(a)
		node.Every(env, poll, 3*poll, a.announce)
		return nil
	})
	if says == "drips bytes" {
		usurper.Uplink = &sim.Uplink{BytesPerSecond: 40_000}
	}
	f.repairs = append(f.repairs, &repair{func() {
		usurper.ResetLinks()
		usurper.Crash()
		usurper.Move(netip.AddrPort{})
		n.Move(address)
		n.Restart()
	}})
	return usurper
}

func (a *announcer) Opened(link node.Link) {
	a.links = append(a.links, link)
	node.Send(link, &wire.Introduce{Credentials: a.shows})
	node.Send(link, &wire.Have{SyncSummary: a.old})
}

func (a *announcer) Received(node.Link, wire.Message) {}

func (a *announcer) Closed(link node.Link, _ error) {
	a.links = slices.DeleteFunc(a.links, func(other node.Link) bool { return other == link })
}

var endless = wire.Encode(&wire.Blocks{Blocks: slices.Repeat([]trust.SealedBlock{{Block: trust.Block{Body: make([]byte, 1<<19)}}}, 6)})

func (a *announcer) announce() {
	head := a.f.network.State.Head()
	old, now := &wire.Have{SyncSummary: a.old}, &wire.Have{SyncSummary: wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}}
	blocks := a.f.network.Blocks
	offered := fetch.OfBlocks(blocks[len(blocks)-1:]).Manifest
	shared := *offered
	shared.Shared = true
	junk := bytes.Repeat([]byte{byte(a.f.Elapsed() / time.Second)}, 9000)
	messages := map[string][]wire.Message{
		"offers chunks":         {now, offered},
		"shares no chunk":       {&shared, old},
		"offers a false denial": {fetch.OfDenial(trust.Hash(junk), junk).Manifest, old},
		"has it":                {now},
		"has large blocks":      {&wire.Coming{Height: head.Height, Bytes: 4 << 20}, now},
		"is fetching":           {&wire.Coming{Height: head.Height}, old},
		"is fetching ever more": {&wire.Coming{Height: head.Height + uint64(a.f.Elapsed()/time.Second), Bytes: 1 << 20}, old},
		"is far ahead":          {&wire.Ahead{Height: head.Height + 1000}, &wire.Have{SyncSummary: wire.SyncSummary{Height: head.Height + 1000}}},
		"has a large denial":    {&wire.Announcement{Denial: trust.Hash{byte(a.f.Elapsed() / time.Second)}}, old},
		"drips bytes":           {&wire.Coming{Height: head.Height, Bytes: 1 << 20}},
	}[a.says]
	if head.Height == a.old.Height {
		messages = []wire.Message{old}
	}
	for _, link := range a.links {
		for _, message := range messages {
			if link.Backlog() == 0 {
				node.Send(link, message)
			}
		}
		if a.says == "drips bytes" && head.Height > a.old.Height && link.Backlog() == 0 {
			link.Send(endless)
		}
	}
}

// commitAdmissions makes a block of about 250 bytes for each.
func (f *fleet) commitAdmissions(count int) {
	var extras []*trusttest.Machine
	for range count {
		extra := f.network.NewMachine("elsewhere")
		extras, f.chronicle.extras[extra.Identity.Public()] = append(extras, extra), extra
	}
	f.commit(f.network.Admit(1, extras...))
}

// trips is the time that a fetch needs once it has begun.
const trips = 100 * time.Millisecond

// mustFetch requires each machine to have the newest head within a limit of hearing of it from an honest node that stays linked.
// It returns the longest wait.
func (f *fleet) mustFetch(limit time.Duration, liars []*sim.Node) time.Duration {
	type word struct {
		from *sim.Node
		at   time.Duration
	}
	height, heard := f.newest().height, map[*machine][]word{}
	end := f.censor(func(from, to *sim.Node, message wire.Message) bool {
		have, is := message.(*wire.Have)
		if m := f.machineAt(to); is && m != nil && have.Height >= height && !slices.Contains(liars, from) {
			heard[m] = append(heard[m], word{from, f.Elapsed()})
		}
		return false
	})
	longest, slowest := time.Duration(0), ""
	behind := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !m.Up() })
	f.RunUntil(deadline, func() bool {
		behind = slices.DeleteFunc(behind, func(m *machine) bool {
			heard[m] = slices.DeleteFunc(heard[m], func(w word) bool { return !w.from.LinkedTo(m.Node) })
			if len(heard[m]) > 0 && f.Elapsed()-heard[m][0].at > longest {
				longest, slowest = f.Elapsed()-heard[m][0].at, m.Name
			}
			return m.tunnel.whole >= height
		})
		return len(behind) == 0
	})
	f.require(longest > 0, "the script: no machine heard of the head")
	f.require(longest <= limit+trips, "W2: %s lacked a head for %v after an honest node told of it", slowest, longest)
	f.require(len(behind) == 0, "P2: the head does not reach %v", nodesOf(behind))
	end()
	return longest
}

func TestW2NoWordKeepsAMachineFromASource(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replicas   bool
		admissions int
	}{"replicas, small block": {true, 1}, "replicas, large block": {true, 40}, "replicas, full block": {true, 1000}, "roots, large block": {false, 40}} {
		t.Run(name, func(t *testing.T) {
			variants(t, crowd, slices.Concat(announcements, emptyOffers), func(f *fleet, says string) {
				f.await("progress", f.recovered)
				var liars []*sim.Node
				if c.replicas {
					for _, r := range f.replicas {
						liars = append(liars, f.usurp(r.Node, says))
					}
				} else {
					for _, m := range f.machines[:6] {
						liars = append(liars, f.usurp(m.Node, says, *m.tunnel.own))
					}
				}
				f.run(10 * time.Second)
				f.extendAtRest(func() { f.commitAdmissions(c.admissions) })
				switch {
				case says == "drips bytes":
					f.mustFetch(20*time.Second, liars)
				case slices.Contains(emptyOffers, says) && !simtest.Strict():
					waited := f.mustFetch(5*time.Second, liars)
					if waited > 2*time.Second+trips {
						simtest.ExpectedFailure(t)("one that %s holds a machine for %v", says, waited)
					}
				default:
					f.mustFetch(2*time.Second, liars)
				}
			})
		})
	}
}
