package host

import (
	"fmt"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
)

func TestAFullHostStillTakesItsFavourites(t *testing.T) {
	server, signer, stranger := newServer(t, Limits{Links: 10}), newClient(t), newClient(t)
	server.Favour(func(key trust.PublicKey) bool { return key == signer.key() })
	for i := range 10 {
		plainClient(t, server, fmt.Sprint("127.0.0.", 10+i))
	}
	edgetest.Eventually(t, "a full host", func() bool { return server.Stats().Links == 10 })
	stranger.dial(server, []byte("stranger"))
	_ = edgetest.Next(t, stranger.closed)
	edgetest.Eventually(t, "a free trial", func() bool { return server.Stats().Links == 10 })
	signer.dial(server, []byte("vote"))
	if got := edgetest.Next(t, server.received); string(got) != "vote" {
		t.Fatalf("got %q", got)
	}
}
