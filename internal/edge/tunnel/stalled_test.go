package tunnel_test

import (
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func TestAQuickHandshakeCorrectsASlowContact(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	b.Peer.RoundTrip = time.Minute
	began := time.Now()
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	if took, believed := time.Since(began), a.RoundTripTo(b.Peer.Address); believed > took {
		t.Errorf("after a first exchange of %v it takes the round trip for %v", took, believed)
	}
	b.Close()
	a.send(b, "unanswered")
	edgetest.Next(t, a.silent)
}
