package lab

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"meshlock/internal/edge/home"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

// A signer is what the conductor knows of one signer.
type signer struct {
	index int
	name  string
	// tokens each admit any number of machines.
	tokens map[tokenTerms]string

	// Guarded by the pool's mutex.
	down      int  // faults in force
	leaving   bool // gets no more load
	removed   bool
	admitting int // joins under way
}

func (s *signer) id() servers.ID { return servers.ID{Role: home.Signer, Index: s.index} }

// A signerPool shares the load among the signers.
type signerPool struct {
	all  []*signer
	skew scenario.Zipf
	mu   sync.Mutex
}

func (p *signerPool) filter(keep func(*signer) bool) []*signer {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.all), func(s *signer) bool { return s.leaving || !keep(s) })
}

// current lists the signers that take load, whether or not they are running.
func (p *signerPool) current() []*signer { return p.filter(func(*signer) bool { return true }) }

// running lists the current signers that are up, or all of them if none is.
func (p *signerPool) running() []*signer {
	if up := p.filter(func(s *signer) bool { return s.down == 0 }); len(up) > 0 {
		return up
	}
	return p.current()
}

// inTurn goes round the current signers.
func (p *signerPool) inTurn(turn int) *signer {
	current := p.current()
	return current[turn%len(current)]
}

// admitter picks a running signer by the fleet's skew.
func (p *signerPool) admitter(random *rand.Rand) *signer {
	running := p.running()
	if s := p.all[p.skew.Draw(random)]; slices.Contains(running, s) {
		return s
	}
	return running[random.IntN(len(running))]
}

// standIn returns s, or the signer to which its load has moved.
func (p *signerPool) standIn(s *signer) *signer {
	if slices.Contains(p.current(), s) {
		return s
	}
	return p.inTurn(s.index)
}

// update changes signers under the pool's mutex.
func (p *signerPool) update(change func(*signer), indexes ...int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range indexes {
		change(p.all[i])
	}
}

func (p *signerPool) countDown(indexes []int, by int) {
	p.update(func(s *signer) { s.down += by }, indexes...)
}

// stopAdmitting takes a signer out of the load, and waits for its joins under way. A removal would rightly shut out any that ended later.
func (p *signerPool) stopAdmitting(ctx context.Context, s *signer) {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	for busy := true; busy && remote.Sleep(ctx, retryPause); {
		p.update(func(s *signer) { s.leaving, busy = true, s.admitting > 0 }, s.index)
	}
}

func (p *signerPool) isRemoved(index int) (removed bool) {
	p.update(func(s *signer) { removed = s.removed }, index)
	return removed
}

func (c *conductor) signerIDs() (ids []servers.ID) {
	for _, s := range c.signers.all {
		ids = append(ids, s.id())
	}
	return ids
}

func (c *conductor) replicaIDs() (ids []servers.ID) {
	for i := range scenario.Replicas {
		ids = append(ids, servers.ID{Role: home.Replica, Index: i})
	}
	return ids
}

// hostsOf lists each host of the servers once.
func (c *conductor) hostsOf(ids []servers.ID) (hosts []*remote.Peer) {
	for _, id := range ids {
		if host := c.hostOf(id); !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (c *conductor) hostOf(id servers.ID) *remote.Peer {
	if id.Role == home.Replica {
		return c.hosts[c.layout.Replicas[id.Index].Host]
	}
	return c.hosts[c.layout.Signers[id.Index]]
}
