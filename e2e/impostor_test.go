package e2e

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// An impostor is a lying coordinator. It has a replica's key and address, and serves one head, which may be forged.
type impostor struct {
	*host.Host
	feed *feed.Feed
	// lie sees each message before the feed does, and reports whether it has dealt with the message.
	lie func(node.Link, wire.Message) bool
}

// impersonate kills a replica, and puts an impostor in its place.
func impersonate(t *testing.T, replica *localnet.Node, head *trust.State, lie func(node.Link, wire.Message) bool) *impostor {
	replica.Kill()
	h := harness.Must(listenOnceFree(host.Config{Key: harness.Must(replica.Dir.ReplicaKey())(t), Listen: replica.Listen()}))(t)
	t.Cleanup(h.Stop)
	p := &impostor{Host: h, lie: lie}
	harness.Must(0, h.Do(func() {
		p.feed = feed.New(h, new(trust.Verifier), fixedHead{head}, feed.Config{})
		h.Accept(p)
	}))(t)
	return p
}

// listenOnceFree opens a host on ports that this process may have just closed. A child that a
// parallel test has forked holds a copy of every socket until the child starts its program.
func listenOnceFree(config host.Config) (*host.Host, error) {
	deadline := time.Now().Add(5 * time.Second)
	for {
		h, err := host.New(config)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return h, err
		}
		time.Sleep(time.Millisecond)
	}
}

func (*impostor) Opened(link node.Link) { node.Send(link, &wire.Introduce{}) }

func (p *impostor) Received(link node.Link, message wire.Message) {
	if _, isDenial := message.(*wire.Denial); !isDenial && !p.lie(link, message) {
		p.feed.Handle(link, message)
	}
}

func (p *impostor) Closed(link node.Link, _ error) { p.feed.Detach(link) }

// A fixedHead is a feed's store that has no blocks, and takes none.
type fixedHead struct{ head *trust.State }

func (s fixedHead) State() *trust.State                           { return s.head }
func (fixedHead) Blocks(uint64, int) ([]trust.SealedBlock, error) { return nil, nil }
func (fixedHead) Append(*trust.State, []trust.Applied) error      { return trust.ErrBrokenChain }
func (fixedHead) Jump(*trust.State) error                         { return trust.ErrBrokenChain }
func (fixedHead) Denials() []trust.Denial                         { return nil }
func (fixedHead) KeepDenials(trust.Denial, []trust.Hash) error    { return nil }

// stealLog kills a signer, and reads the head and the directory on its disk.
func stealLog(t *testing.T, signer *localnet.Node) (*trust.State, *trust.Directory) {
	signer.Kill()
	db := harness.Must(kv.Open(signer.Dir.Data()))(t)
	defer db.Close()
	log := harness.Must(ledger.Open(db, harness.Must(signer.Dir.Genesis())(t), new(trust.Verifier)))(t)
	return log.State(), log.Directory()
}

// growToFourSigners adds three signers to a network that one has founded, and returns those three.
func growToFourSigners(t *testing.T, ctx context.Context, n *localnet.Network) (added []*localnet.Node) {
	command := []string{"signer", "add", "--yes"}
	for i := 2; i <= 4; i++ {
		signer := n.NewNode(home.Signer, fmt.Sprint("signer", i))
		harness.Must(0, signer.Keygen(ctx))(t)
		harness.Must(0, signer.Start("--genesis", n.Genesis()))(t)
		added, command = append(added, signer), append(command, signer.Dir.Path("card.json"))
	}
	harness.Must(n.Signers[0].Run(ctx, "", command...))(t)
	harness.Must(0, localnet.Each(added, func(signer *localnet.Node) error { return signer.AwaitReady(ctx) }))(t)
	return added
}

// sealAlone has a network's sole founder seal a head at any height, with the roster and the lineage of a state from its own epoch.
func sealAlone(from trust.State, height uint64, key trust.PrivateKey) *trust.State {
	from.Header.Height = height - 1
	block := trust.NewBuilder(&from, trust.NewDirectory(&from, nil), nil).Finish(from.Header.Time)
	forged, _ := block.Adopt(trust.Certificate{Votes: []trust.Vote{{Signature: key.Sign(trust.CommitStatement(from.Network, block.Head(), 0))}}})
	return forged
}
