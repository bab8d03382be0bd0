package host

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// nest joins two nodes with a nested link. Each piece from the client passes through carry, in a callback of the client's.
func nest(client, server *testNode, want trust.PublicKey, carry func(*wire.Spliced)) (link node.Link, inlet node.Inlet) {
	address := netip.MustParseAddrPort("192.0.2.1:7413")
	var serverInlet node.Inlet
	server.do(func() {
		_, serverInlet = server.Nest(node.Nesting{Local: address, Remote: address, Send: func(piece *wire.Spliced) {
			client.Post(func() { inlet.Take(piece) })
		}}, trust.PublicKey{}, nil)
	})
	client.do(func() {
		link, inlet = client.Nest(node.Nesting{Local: address, Remote: address, Send: func(piece *wire.Spliced) {
			carry(piece)
			server.Post(func() { serverInlet.Take(piece) })
		}}, want, client)
	})
	return link, inlet
}

func TestANestedLinkProvesBothKeysAndHidesItsFrames(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	payload := bytes.Repeat([]byte("secret"), 4*nestWindow/6)
	link, _ := nest(client, server, server.key(), func(piece *wire.Spliced) {
		if bytes.Contains(piece.Data, []byte("secretsecret")) {
			t.Error("the carrier can read a frame")
		}
	})
	client.do(func() { link.Send(frameOf(payload)) })
	if accepted := edgetest.Next(t, server.opened); accepted.Peer() != client.key() {
		t.Errorf("the server sees %s", accepted.Peer())
	}
	if !bytes.Equal(edgetest.Next(t, server.received), payload) {
		t.Error("the frame was changed")
	}
	client.do(link.Close)
	_ = edgetest.Next(t, server.closed)
	edgetest.Eventually(t, "both have no link", func() bool { return client.Stats().Links+server.Stats().Links == 0 })

	nest(client, server, client.key(), func(*wire.Spliced) {})
	if cause := edgetest.Next(t, client.closed); !errors.Is(cause, ErrWrongKey) {
		t.Errorf("with another key at the far end: %v", cause)
	}
}

func TestAChangedPieceClosesANestedLink(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	lies := false
	link, _ := nest(client, server, server.key(), func(piece *wire.Spliced) {
		if lies && len(piece.Data) > 0 {
			piece.Data[len(piece.Data)-1] ^= 1
		}
	})
	edgetest.Next(t, server.opened)
	client.do(func() { lies = true; link.Send(frameOf([]byte("word"))) })
	if cause := edgetest.Next(t, server.closed); len(server.received) > 0 || cause == nil {
		t.Error("the changed frame arrived")
	}
}

func TestACutNestedLinkTellsTheCause(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	_, inlet := nest(client, server, server.key(), func(*wire.Spliced) {})
	edgetest.Next(t, client.opened)
	edgetest.Next(t, server.opened)
	cause := errors.New("the relay has gone")
	client.do(func() { inlet.Cut(cause) })
	if got := edgetest.Next(t, client.closed); !errors.Is(got, cause) {
		t.Errorf("got %v", got)
	}
}

func TestAPipeHoldsNoMoreThanItsWindow(t *testing.T) {
	p := new(pipe)
	p.changed.L = &p.mu
	for range 2 * nestWindow / wire.MaxSpliced {
		p.Take(&wire.Spliced{Data: make([]byte, wire.MaxSpliced)})
	}
	if !errors.Is(p.cause, errWindow) || len(p.pieces) > 0 {
		t.Errorf("it holds %d pieces, and its cause is %v", len(p.pieces), p.cause)
	}
}
