package upgrade

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const pingEvery = 250 * time.Millisecond

var depots = []string{"leeds", "york"}

// A fleet is founded on 0.9.1. Its residents ping each other through their tunnels for as long as it lasts.
type fleet struct {
	*site
	residents []*machine
	off       map[*machine]bool
	guests    int
	// tokens were issued by 0.9.1, until renewTokens replaces them.
	tokens map[tokenKey]control.Token

	mu sync.Mutex
	// heard is when each resident last had an answer from each other, or else when both were started.
	heard   map[[2]*machine]time.Time
	longest time.Duration
}

type tokenKey struct {
	issuer *localnet.Node
	depot  string
}

type machine struct {
	*localnet.Node
	address netip.Addr
}

// newFleet has two depots of four, which rank by name. The last signer vouches for the third of each.
func newFleet(t *testing.T) *fleet { return fleetAt(foundPrevious(t)) }

func fleetAt(s *site) *fleet {
	f := &fleet{site: s, tokens: map[tokenKey]control.Token{}, off: map[*machine]bool{}, heard: map[[2]*machine]time.Time{}}
	f.renewTokens(f.Signers...)
	for _, depot := range depots {
		for rank, voucher := range []int{0, 1, 4, 2} {
			f.residents = append(f.residents, f.join(f.NewNode(home.Agent, fmt.Sprint(depot, rank)), depot, f.Signers[voucher]))
		}
		if depot == "leeds" {
			f.growRoster() // so that the depots are on different pages
		}
	}
	f.expectHead(f.admit(f.Signers[0], 1))
	f.startTraffic()
	return f
}

func (f *fleet) join(node *localnet.Node, depot string, voucher *localnet.Node) *machine {
	f.t.Helper()
	return &machine{node, harness.Must(node.Join(f.ctx, f.tokens[tokenKey{voucher, depot}].Secret))(f.t).MeshIP}
}

func (f *fleet) renewTokens(issuers ...*localnet.Node) {
	f.t.Helper()
	for _, issuer := range issuers {
		for _, depot := range depots {
			f.tokens[tokenKey{issuer, depot}] = harness.Must(localnet.Ask[control.Token](f.ctx, issuer, "token", "create", "--depot", depot, "--uses", "100"))(f.t)
		}
	}
}

func (f *fleet) named(names ...string) (machines []*machine) {
	for _, name := range names {
		machines = append(machines, f.residents[slices.IndexFunc(f.residents, func(m *machine) bool { return m.Name == name })])
	}
	return machines
}

func (f *fleet) startTraffic() {
	ctx, stop := context.WithCancel(f.ctx)
	var pings sync.WaitGroup
	f.t.Cleanup(func() {
		stop()
		pings.Wait()
		f.t.Logf("the longest silence was %v", f.longest.Round(time.Millisecond))
	})
	f.countFromNow(f.residents, f.residents)
	for _, from := range f.residents {
		for _, to := range f.residents {
			if from != to {
				pings.Go(func() { f.keepPinging(ctx, from, to) })
			}
		}
	}
}

func (f *fleet) countFromNow(some, others []*machine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, a := range some {
		for _, b := range others {
			if a != b {
				f.heard[[2]*machine{a, b}], f.heard[[2]*machine{b, a}] = time.Now(), time.Now()
			}
		}
	}
}

// keepPinging holds a pair to P6 whenever both run.
func (f *fleet) keepPinging(ctx context.Context, from, to *machine) {
	client, pair := from.Client(), [2]*machine{from, to}
	for ; ; time.Sleep(pingEvery) {
		patience, cancel := context.WithTimeout(ctx, time.Second)
		_, err := control.PingRoute.Call(patience, client, to.address.String())
		if cancel(); ctx.Err() != nil {
			return
		}
		f.mu.Lock()
		if last, running := f.heard[pair]; running {
			silence := time.Since(last)
			if f.longest = max(f.longest, silence); silence > check.Silence {
				f.t.Errorf("%s has heard nothing from %s since %s: %v", from.Name, to.Name, last.Format(time.StampMilli), err)
				delete(f.heard, pair)
			} else if err == nil {
				f.heard[pair] = time.Now()
			}
		}
		f.mu.Unlock()
	}
}

// expectTalk waits until each pair that runs has had a new answer, or has broken P6.
func (f *fleet) expectTalk() {
	f.t.Helper()
	for since, waiting := time.Now(), true; waiting && f.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		f.mu.Lock()
		waiting = slices.ContainsFunc(slices.Collect(maps.Values(f.heard)), since.After)
		f.mu.Unlock()
	}
	if f.must(f.ctx.Err()); f.t.Failed() {
		f.t.FailNow()
	}
}

func (f *fleet) stop(machines ...*machine) {
	f.excuse(machines...)
	for _, m := range machines {
		m.Kill()
	}
}

// excuse expects nothing more of some machines, until they are started again.
func (f *fleet) excuse(machines ...*machine) {
	f.mu.Lock()
	maps.DeleteFunc(f.heard, func(pair [2]*machine, _ time.Time) bool {
		return slices.Contains(machines, pair[0]) || slices.Contains(machines, pair[1])
	})
	f.mu.Unlock()
	for _, m := range machines {
		f.off[m] = true
	}
}

func (f *fleet) start(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		f.must(m.Start())
		delete(f.off, m)
	}
	f.countFromNow(machines, f.running())
}

func (f *fleet) running() []*machine {
	return slices.DeleteFunc(slices.Clone(f.residents), func(m *machine) bool { return f.off[m] })
}

func nodesOf(machines []*machine) (nodes []*localnet.Node) {
	for _, m := range machines {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// expectHead holds the residents that run, and some other nodes, to P2.
func (f *fleet) expectHead(height uint64, others ...*localnet.Node) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(localnet.Each(append(nodesOf(f.running()), others...), func(node *localnet.Node) error { return node.AwaitHeight(ctx, height) }))
}

func (f *fleet) expectRefused(machines ...*machine) {
	f.t.Helper()
	var asking errgroup.Group
	for _, resident := range f.running() {
		for _, m := range machines {
			asking.Go(func() error { return f.refuses(resident.Node, m.address) })
		}
	}
	f.must(asking.Wait())
}

// invite joins an old and an upgraded guest in each depot.
func (f *fleet) invite(voucher *localnet.Node) (guests []*machine) {
	f.t.Helper()
	for i := range 4 {
		guests = append(guests, f.guest(voucher, depots[i/2], i%2 == 1, guests...))
	}
	return guests
}

// guest joins a machine, and has it talk to every resident and some other guests.
func (f *fleet) guest(voucher *localnet.Node, depot string, upgraded bool, others ...*machine) *machine {
	f.t.Helper()
	f.guests++
	node := f.NewNode(home.Agent, fmt.Sprint("guest", f.guests, map[bool]string{false: "-old", true: "-new"}[upgraded]))
	if upgraded {
		f.markUpgraded(node)
	}
	guest := f.join(node, depot, voucher)
	f.must(localnet.Each(nodesOf(append(f.running(), others...)), func(peer *localnet.Node) error {
		_, err := guest.Run(f.ctx, "", "ping", peer.Name)
		return err
	}))
	return guest
}
