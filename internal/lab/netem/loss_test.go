package netem

import (
	"bytes"
	"math"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

// losing returns a sender that loses the packets with these numbers, counting repeats.
func losing(roundTrip time.Duration, numbers ...int) *sender {
	s, sent := newSender(path{0.5, roundTrip}), 0
	s.random = func() float64 {
		if sent++; slices.Contains(numbers, sent) {
			return 0
		}
		return 1
	}
	return s
}

func TestALostPacketCostsARoundTripOrATimeout(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		packets int
		lost    []int
		want    repair
	}{
		"none":              {3, nil, repair{}},
		"one of several":    {3, []int{2}, repair{50 * ms, 50 * ms}},
		"the last":          {3, []int{3}, repair{50 * ms, 250 * ms}},
		"its repeat too":    {1, []int{1, 2}, repair{550 * ms, 750 * ms}},
		"two in one flight": {5, []int{1, 3}, repair{50 * ms, 50 * ms}},
	} {
		if _, cost := losing(50*ms, c.lost...).send(time.Now(), c.packets*packetBytes); cost != c.want {
			t.Errorf("%s: it cost %+v, want %+v", name, cost, c.want)
		}
	}
}

func TestLossLimitsAStreamAsItLimitsTCP(t *testing.T) {
	const roundTrip, chunks = 80 * time.Millisecond, 20_000
	for _, loss := range []float64{0.001, 0.004, 0.02} {
		s, began := newSender(path{loss, roundTrip}), time.Now()
		s.random = scenario.Rand(1, "loss").Float64
		now := began
		for range chunks {
			now, _ = s.send(now, largeChunk)
		}
		// The formula of Mathis and others for Reno.
		got, want := chunks*largeChunk/now.Sub(began).Seconds(), 1.22*packetBytes/roundTrip.Seconds()/math.Sqrt(loss)
		if got < 0.75*want || got > 1.33*want {
			t.Errorf("at a loss of %v a stream carries %.0f bytes a second, want about %.0f", loss, got, want)
		}
	}
}

func TestDataBehindALostPacketWaitsButCutsItsTimeoutShort(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	var l lane
	writer, reader := net.Pipe()
	defer writer.Close()
	flight := make(chan chunk, window)
	go (&loader{lane: &l, flight: flight, tcp: losing(roundTrip, 1, 4)}).load(reader, make(chan struct{}))
	must(writer.Write([]byte("lost")))
	must(writer.Write([]byte("next")))
	lost, next := <-flight, <-flight
	if wait := lost.arrival(nil).Sub(next.due); wait > roundTrip || wait < roundTrip && lost.due.After(next.due.Add(roundTrip)) {
		t.Errorf("a lost packet came %v after the one that showed the gap", wait)
	}
	began := time.Now()
	must(writer.Write([]byte("lost, with nothing behind it")))
	if took := (<-flight).arrival(nil).Sub(began); took < firstResend+roundTrip {
		t.Errorf("a last packet that was lost came after %v", took)
	}
}

func TestALossyStreamIsSlowButWhole(t *testing.T) {
	site := twoDepots(&scenario.Network{RTT: []float64{5, 5}, DepotMbit: 1000, Loss: 0.02})
	conn := dial(t, site.Network(0), inDepot0, serve(t, site.Network(1), inDepot1, ""))
	began, bulk := time.Now(), bytes.Repeat([]byte("0123456789"), 100_000)
	go func() { _, _ = conn.Write(bulk) }()
	// Without loss this takes 20 ms.
	if expect(t, conn, string(bulk)); time.Since(began) < 200*time.Millisecond {
		t.Errorf("1 MB crossed and came back in %v", time.Since(began))
	}
}

func TestDatagramsAreLostOnceBetweenSitesAndNeverInsideOne(t *testing.T) {
	const rounds, each = 40, 50 // a round fits the socket's buffer
	site := twoDepots(&scenario.Network{RTT: []float64{0, 0}, DepotMbit: 10_000, Loss: 0.3})
	to := must(site.Network(0).ListenPacket(netip.AddrPortFrom(inDepot0, 0)))
	neighbour := must(site.Network(0).ListenPacket(netip.AddrPortFrom(alsoInDepot0, 0)))
	stranger := must(site.Network(1).ListenPacket(netip.AddrPortFrom(inDepot1, 0)))
	defer func() { _, _, _ = to.Close(), neighbour.Close(), stranger.Close() }()
	arrived, packet := map[netip.Addr]int{}, make([]byte, 1)
	for round := 1; round <= rounds; round++ {
		for _, from := range slices.Repeat([]sockets.PacketConn{stranger, neighbour}, each) {
			must(from.WriteToUDPAddrPort(packet, sockets.AddrPort(to.LocalAddr())))
		}
		for arrived[alsoInDepot0] < round*each {
			_, from, err := to.ReadFromUDPAddrPort(packet)
			if err != nil {
				t.Fatal(err)
			}
			arrived[from.Addr()]++
		}
	}
	if share := float64(arrived[inDepot1]) / (rounds * each); share < 0.6 || share > 0.8 {
		t.Errorf("%.2f of the datagrams crossed a loss of 0.3", share)
	}
}

func TestTheSitesBeyondTheDepotsHaveNoCapAndTheLowestDelay(t *testing.T) {
	config := Config{Seed: 3, Depots: 5, Network: &scenario.Network{RTT: []float64{8, 80}, DepotMbit: 10}}
	depots := config.Delays()
	config.Uncapped = 2
	if want := append(depots, 4*time.Millisecond, 4*time.Millisecond); !slices.Equal(config.Delays(), want) {
		t.Errorf("the delays are %v, want %v", config.Delays(), want)
	}
	for index, d := range NewSite(config).depots {
		if capped := d.line.up.bytesPerSecond+d.line.down.bytesPerSecond > 0; capped != (index < 5) || d.line.down.delay != config.Delays()[index] {
			t.Errorf("site %d has a delay of %v, and a cap: %v", index, d.line.down.delay, capped)
		}
	}
}
