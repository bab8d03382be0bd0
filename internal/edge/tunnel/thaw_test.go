package tunnel

import (
	"net"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/conn"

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
