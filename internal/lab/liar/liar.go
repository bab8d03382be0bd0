// Package liar is the lab's hijacked coordinator. No shipped program imports it.
//
// A liar holds the replicas' keys. It stands at each replica's front, where
// chosen machines of the lab's own fleet reach it and take it for the replica.
// It passes their requests on to the real one, so what they submit is still
// sealed, and it lies about everything else.
package liar

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// repeat is how often each victim is lied to, beside once for every new head.
const repeat = 500 * time.Millisecond

// Config describes one lie, at the replicas of one host.
type Config struct {
	// Mode is one of the scenario's modes of lying.
	Mode     string
	Genesis  trust.Checkpoint
	Replicas []Replica
	// Victim and Signer tell the clients of a front apart.
	Victim, Signer func(source netip.Addr) bool
}

// Replica is one hijacked replica.
type Replica struct {
	Key   trust.PrivateKey
	Front *netem.Front
	// Hidden is where the real replica listens.
	Hidden netip.AddrPort
	// Splits gives the liar this replica's links to the signers, in a split
	// view. Set it on one replica that does not lead.
	Splits bool
}

// Result is what a lie amounted to.
type Result struct {
	// Lies counts the false messages sent and the true ones held back.
	Lies int
	// RivalVotes counts the signers' valid votes for rival blocks.
	RivalVotes int
}

// A Liar is a lie under way.
type Liar struct {
	config Config
	undo   []func()

	mu     sync.Mutex
	result Result
	// votes are those for the newest rival, which every impostor shows.
	rival trust.Head
	votes []trust.Vote
}

// Start begins to lie.
func Start(config Config) (*Liar, error) {
	if deceits[config.Mode] == nil {
		return nil, fmt.Errorf("unknown way to lie: %q", config.Mode)
	}
	l := &Liar{config: config}
	for _, replica := range config.Replicas {
		if err := l.impersonate(replica); err != nil {
			l.Stop()
			return nil, fmt.Errorf("lie at %s: %w", replica.Front.Address(), err)
		}
	}
	return l, nil
}

func (l *Liar) impersonate(replica Replica) error {
	first, err := trust.Begin(l.config.Genesis.Header.Hash(), l.config.Genesis, nil)
	if err != nil {
		return err
	}
	h, err := host.New(host.Config{Key: replica.Key, Listen: netip.AddrPortFrom(replica.Hidden.Addr(), 0).String()})
	if err != nil {
		return err
	}
	splits := replica.Splits && l.config.Mode == scenario.SplitView
	diverted := func(source netip.Addr) bool { return l.config.Victim(source) || splits && l.config.Signer(source) }
	p := &impostor{liar: l, env: h, replica: replica, address: h.Address(), store: newStore(first), clients: map[node.Link]*client{}}
	err = h.Do(p.start)
	l.undo = append(l.undo, replica.Front.Divert(diverted, h.Address().String()), h.Stop)
	return errors.Join(err, h.Err())
}

// Stop gives every client back to the real replicas.
func (l *Liar) Stop() Result {
	for _, undo := range l.undo {
		undo()
	}
	return l.Result()
}

// Result returns the counts so far.
func (l *Liar) Result() Result {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.result
}

// An impostor is the liar at one replica.
type impostor struct {
	liar    *Liar
	env     node.Env
	replica Replica
	address netip.AddrPort

	// feed follows the real replica, so the liar knows the truth.
	feed     *feed.Feed
	verifier trust.Verifier
	store    *store
	source   node.Link
	clients  map[node.Link]*client
	// opened counts the clients so far, and rosters the rosters that they were offered.
	opened, rosters int
}

// A client is a machine or a signer that takes the impostor for the replica.
type client struct {
	link node.Link
	// behind is its own link to the real replica, once it has made a request.
	behind node.Link
	signer *trust.SignerID
	// mark is what it last claimed to hold.
	mark          wire.SyncSummary
	listened      bool
	pulls, pushes int
	// number is where it starts among the forgeries, so that a short lie to many victims tells them all.
	number int
	// shown is the true head for which it was last sent checkpoints.
	shown   *trust.State
	offered offer
}

// nextTurn picks among the lies. Answers have their own count, because a victim
// that was just lied to ignores pushes for a while, but reads all that it asks for.
func (c *client) nextTurn(pulled bool) int {
	turn := &c.pushes
	if pulled {
		turn = &c.pulls
	}
	*turn++
	return *turn
}

func (p *impostor) start() {
	p.feed = feed.New(p.env, &p.verifier, p.store, feed.Config{Advanced: func(*trust.State, []trust.Applied) { p.deceiveAll() }})
	p.env.Accept(p)
	p.tick()
}

func (p *impostor) tick() {
	if p.source == nil {
		p.source = p.dialReplica(truth{p})
		p.feed.Attach(p.source, feed.Upstream)
	}
	p.deceiveAll()
	p.env.After(repeat, p.tick)
}

func (p *impostor) dialReplica(h node.Handler) node.Link {
	return p.env.Dial(p.replica.Hidden.String(), p.replica.Key.Public(), h)
}

func (p *impostor) deceiveAll() {
	for _, c := range p.clients {
		if c.signer != nil {
			p.courtSigner(c)
		} else if c.listened {
			p.deceive(c, nil)
		}
	}
}

// tell sends lies.
func (p *impostor) tell(c *client, lies ...wire.Message) {
	for _, lie := range lies {
		node.Send(c.link, lie)
	}
	p.liar.mu.Lock()
	defer p.liar.mu.Unlock()
	p.liar.result.Lies += len(lies)
}

// Opened implements node.Handler.
func (p *impostor) Opened(link node.Link) {
	c := &client{link: link, number: p.opened}
	p.opened++
	// Signers added since the genesis pass for machines, and are lied to as such.
	if id, found := p.liar.config.Genesis.Summary.Authority.Find(link.Peer()); found {
		c.signer = &id
	}
	p.clients[link] = c
}

// Received implements node.Handler.
func (p *impostor) Received(link node.Link, message wire.Message) {
	c := p.clients[link]
	switch m := message.(type) {
	case *wire.Submit, *wire.Join, *wire.Lookup, *wire.GetGenesis, *wire.Ping:
		if c.behind == nil {
			c.behind = p.dialReplica(replies{p, c})
		}
		node.Send(c.behind, message)
		return
	case *wire.SealReply:
		p.takeVote(c, &m.Reply)
		return
	case *wire.Have:
		c.mark, c.listened = m.SyncSummary, true
	}
	if c.signer != nil {
		p.feed.Handle(link, message)
	} else {
		p.deceive(c, message)
	}
}

// Closed implements node.Handler.
func (p *impostor) Closed(link node.Link, _ error) {
	if c := p.clients[link]; c != nil && c.behind != nil {
		c.behind.Close()
	}
	p.feed.Detach(link)
	delete(p.clients, link)
}

// truth handles the link on which the impostor follows the real replica.
type truth struct{ *impostor }

func (truth) Opened(node.Link) {}

func (t truth) Received(link node.Link, message wire.Message) { t.feed.Handle(link, message) }

func (t truth) Closed(link node.Link, _ error) {
	t.feed.Detach(link)
	t.source = nil
}

// replies carries the real replica's answers back to one client.
type replies struct {
	*impostor
	client *client
}

func (replies) Opened(node.Link) {}

func (r replies) Received(_ node.Link, message wire.Message) {
	if r.liar.config.Mode == scenario.Forge {
		r.forgeReply(r.client, message)
	}
	if _, announces := message.(*wire.Have); !announces {
		node.Send(r.client.link, message)
	}
}

func (r replies) Closed(_ node.Link, cause error) {
	r.client.link.Close()
	r.impostor.Closed(r.client.link, cause)
}
