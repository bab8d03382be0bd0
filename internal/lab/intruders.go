package lab

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/worker"
	"meshlock/internal/role/agent"
)

// What an intruder's key is.
const (
	unsigned   = "unsigned"
	revoked    = "revoked"
	rotatedOut = "rotated_out"
)

// A spoil is a key that has stopped being good, and the machine most likely to still take it.
type spoil struct {
	keys worker.Keys
	peer *machine // nil if it had none
}

// spoils are the keys revoked and rotated out during the run, by kind.
type spoils struct {
	mu     sync.Mutex
	byKind map[string][]spoil
}

func (s *spoils) add(kind string, found spoil) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byKind == nil {
		s.byKind = map[string][]spoil{}
	}
	s.byKind[kind] = append(s.byKind[kind], found)
}

// take returns the freshest one that no intruder has used.
func (s *spoils) take(kind string) (taken spoil, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.byKind[kind])
	if n > 0 {
		taken, s.byKind[kind] = s.byKind[kind][n-1], s.byKind[kind][:n-1]
	}
	return taken, n > 0
}

// planIntruders goes round the three kinds of key. Each is tried in turn by a
// contact followed by WireGuard, and by WireGuard alone.
func (c *conductor) planIntruders(o occasion) error {
	intruders := make([]*machine, o.Count)
	for i := range intruders {
		var err error
		if intruders[i], err = c.newcomerAnywhere(o.random); err != nil {
			return err
		}
	}
	c.planOnce(o, func(ctx context.Context, _ *record.Fault) error {
		for i, m := range intruders {
			target := c.fleet.target(o.random, m)
			if target == nil {
				target = c.fleet.partner(o.random, m)
			}
			kind, loot := c.loot([]string{unsigned, revoked, rotatedOut}[i%3], m, o.random)
			if loot.peer != nil && c.fleet.canDial(m, loot.peer) {
				target = loot.peer
			}
			c.launch(ctx, func() error {
				return c.intrude(ctx, m, target, worker.Intrusion{Keys: loot.keys, Kind: kind, Bare: i%2 == 1})
			})
		}
		return nil
	})
	return nil
}

// loot finds a key of the wanted kind: one from this run, else from the history,
// else an unsigned one after all.
func (c *conductor) loot(kind string, m *machine, random *rand.Rand) (string, spoil) {
	if fresh, found := c.spoils.take(kind); found {
		return kind, fresh
	}
	if old := map[string][]history.Machine{revoked: c.history.Revoked, rotatedOut: c.history.RotatedOut}[kind]; len(old) > 0 {
		return kind, spoil{keys: keysOf(&old[random.IntN(len(old))])}
	}
	// An unsigned machine borrows the slot and the vouch of a member.
	member := c.history.Machines[random.IntN(c.fleet.founders)].Credential
	keys := c.inventKeys(fmt.Sprint("intruder ", m.id), member.Name, m.address)
	own := keys.Credential
	keys.Credential = member
	keys.Credential.Subject, keys.Credential.Claim = own.Subject, own.Claim
	return unsigned, spoil{keys: keys}
}

func (c *conductor) intrude(ctx context.Context, m, target *machine, attempt worker.Intrusion) (err error) {
	attempt.ID, attempt.Place = c.nextID(), m.place()
	if c.fleet.peer(target).Host == attempt.Credential.Host() { // it could not even address that one
		target = c.fleet.partner(c.randomFor("other target", m), target)
	}
	if attempt.Target, err = worker.Describe.Call(ctx, c.workers[target.worker], target.id); err != nil {
		return err
	}
	return worker.Intrude.Do(ctx, c.workers[m.worker], attempt)
}

func (c *conductor) inventSecret(purpose string) (secret [32]byte) {
	return sha256.Sum256(fmt.Appendf(nil, "meshlab %d %s", c.scenario.Seed, purpose))
}

// inventKeys makes a machine that has signed its own application, and has no vouch yet.
func (c *conductor) inventKeys(purpose, name string, address netip.AddrPort) worker.Keys {
	keys := worker.Keys{Identity: c.inventSecret(purpose + " identity"), Node: c.inventSecret(purpose + " node")}
	application := trust.NewApplication(c.history.Head.Network, trust.NewKey(keys.Identity), name, "elsewhere", agent.PublicNodeKey(keys.Node), address)
	keys.Credential = trust.Credential{Subject: application.Subject, Claim: application.Claim}
	return keys
}
