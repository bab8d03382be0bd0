package tunnel

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/tun"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
)

func TestPacketsThatWaitedOutAFreezeGiveWayToNews(t *testing.T) {
	var bind systemBind
	receivers, port, err := bind.Open(0)
	if err != nil {
		t.Fatal(err)
	}
	defer bind.Close()
	// The kernel begins to stamp arrivals only a moment after it is asked to.
	edgetest.Eventually(t, "a packet that has waited is held", func() bool {
		_, _ = bind.socket.Load().WriteToUDP([]byte{1}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
		time.Sleep(shortestFreeze + 50*time.Millisecond)
		thawed := time.Now()
		n, _ := receivers[0]([][]byte{{0}}, []int{0}, []conn.Endpoint{nil})
		return n == 1 && time.Since(thawed) >= newsFirst
	})
}

func TestNeitherAnIdleNorABusyReaderIsHeld(t *testing.T) {
	var reader thaw
	now := time.Now()
	if reader.delay(now, now) != 0 {
		t.Error("a fresh packet was held")
	}
	if reader.delay(now.Add(-time.Minute), now.Add(time.Millisecond)) != 0 {
		t.Error("a backlog was held")
	}
}

func TestAPacketFromTheEndOfAFreezeIsHeldButNoneAfterSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reader thaw
		for _, silence := range []time.Duration{0, 3 * time.Second, time.Minute, time.Hour} {
			time.Sleep(silence)
			if now := time.Now(); reader.delay(now, now) != 0 {
				t.Errorf("a silence of %v was taken for a freeze", silence)
			}
		}
		thawed := time.Now().Add(3 * time.Second) // and no timer has run
		if hold := reader.delay(thawed.Add(-time.Millisecond), thawed); hold != newsFirst {
			t.Errorf("the packet was held for %v", hold)
		}
		if hold := reader.delay(thawed, thawed.Add(newsFirst)); hold != 0 {
			t.Errorf("the next was held for another %v", hold)
		}
	})
}

func TestPacketsThatProgramsSentDuringAFreezeGiveWayToNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bind := new(systemBind)
		e := &engine{bind: bind}
		e.outbox.init()
		send := func() (held time.Duration) {
			began := time.Now()
			e.outbox.push([][]byte{echoRequest(trust.HostAddress(1), trust.HostAddress(2), 0)}, 0)
			_, _ = e.Read(make([]byte, 1<<16), make([]tun.ReadPacket, 1))
			return time.Since(began)
		}
		for _, silence := range []time.Duration{0, 3 * time.Second, time.Hour} {
			time.Sleep(silence)
			if send() != 0 {
				t.Errorf("a silence of %v was taken for a freeze", silence)
			}
		}
		bind.thaw.mu.Lock()
		bind.thaw.pulseDue = time.Now().Add(-7 * time.Second) // and neither the pulse nor the socket's reader has run
		bind.thaw.mu.Unlock()
		if first, next := send(), send(); first != newsFirst || next != 0 {
			t.Errorf("the first packet was held for %v, and the next for %v", first, next)
		}
	})
}
