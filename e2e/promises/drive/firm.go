package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// firmSites are the sites of a Firm that have machines. Each is one depot, and each server has a public site of its own.
var firmSites = [][2]string{
	{"york", record.EasyNAT}, {"leeds", record.EasyNAT}, {"hull", record.RandomNAT}, {"bath", record.NoUDP},
	{"office", record.Public}, {"hub1", record.Public}, {"hub2", record.Public}, {yard, record.EasyNAT},
}

// firmDepots has each resident's depot. The third machine in Leeds is no root, so calls reach it down the tree.
var firmDepots = []string{"york", "leeds", "hull", "bath", "office", "leeds", "leeds"}

func (w *world) buildSites() (err error) {
	w.internet, err = newInternet()
	for _, s := range firmSites {
		if err == nil {
			err = w.internet.addSite(s[0], s[1])
		}
	}
	return err
}

// newNode gives a node of a Firm a host in its depot's site. The office takes the machines of other depots.
func (w *world) newNode(role home.Role, name, depot string) (*localnet.Node, error) {
	node := w.network.NewNode(role, name)
	if w.internet == nil {
		return node, nil
	}
	if role != home.Agent {
		depot = name
		if err := w.internet.addSite(name, record.Public); err != nil {
			return nil, err
		}
	}
	h, err := w.internet.addHost(name, cmp.Or(w.internet.sites[depot], w.internet.sites["office"]))
	if err != nil {
		return nil, err
	}
	node.IP = h.ip
	return node, nil
}

// nameRelays joins the two hubs, and has the signers approve them as relays.
func (w *world) nameRelays(ctx context.Context) error {
	for i, name := range []string{"hub1", "hub2"} {
		m, err := w.admit(ctx, name, record.Relay, w.signers[i], name)
		if err != nil {
			return err
		}
		w.relays = append(w.relays, m.client)
		w.watchers.Go(func() { m.watch(ctx) })
		named := await(ctx, check.Reach, func() bool {
			w.signers[i].propose(ctx, "relay", "add", name)
			for _, c := range w.signers {
				c.approveAll(ctx)
			}
			return m.await(ctx, time.Second, func(s *status) bool { return len(s.Authority.Relays) > i })
		})
		if !named {
			return fmt.Errorf("%s was not named as a relay", name)
		}
	}
	return nil
}

// firmDecks adds the faults that need sites. One relay is always left alone.
func (w *world) firmDecks(decks [][]fault) [][]fault {
	resident := func(r *rand.Rand) []*client { return []*client{pick(r, w.residents).client} }
	decks[0] = append(decks[0], w.cut(w.leader), w.cut(all(w.replicas...)))
	decks[1] = append(decks[1], w.cut(one(w.signers...)), w.cut(one(w.signers...)))
	decks[2] = append(decks[2], w.cut(resident), w.cut(resident))
	relay := one(w.relays...)
	return append(decks, []fault{kill(relay), freeze(relay), w.cut(relay), w.repeatDatagrams, w.repeatDatagrams})
}

func (w *world) cut(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		mend, err := w.cutOff(of(r))
		pause(ctx, 4*hold(r))
		return errors.Join(err, mend())
	}
}

// cutOff parts the sites of some nodes from all others.
func (w *world) cutOff(nodes []*client) (mend func() error, err error) {
	sites := map[*site]bool{}
	for _, c := range nodes {
		sites[c.host.site] = true
	}
	nodes = slices.DeleteFunc(slices.Concat(w.everyone(), w.relays), func(c *client) bool { return !sites[c.host.site] })
	for _, c := range nodes {
		c.down(record.Cut)
	}
	for s := range sites {
		err = errors.Join(err, w.internet.cut(s))
	}
	return func() (err error) {
		for s := range sites {
			err = errors.Join(err, w.internet.mend(s))
		}
		for _, c := range nodes {
			c.up()
		}
		return err
	}, err
}

// ping records the path to a peer.
func (m *machine) ping(ctx context.Context, peer string) {
	type pong struct{ Relay *struct{ Name string } }
	_ = command(ctx, m.client, record.Ping, peer, func(pongs []pong) record.Event { // recorded
		if relay := pongs[0].Relay; relay != nil {
			return record.Event{State: record.Relayed, Reason: relay.Name}
		}
		return record.Event{State: record.Direct}
	}, "ping", peer)
}

// surveyPaths has every resident ping every other, once each pair has talked for a while.
func (w *world) surveyPaths(ctx context.Context) {
	w.awaitTalk(ctx)
	pause(ctx, check.Silence)
	var pings sync.WaitGroup
	for _, m := range w.residents {
		pings.Go(func() {
			for _, peer := range m.peers {
				if peer != m.Name {
					m.ping(ctx, peer)
				}
			}
		})
	}
	pings.Wait()
}
