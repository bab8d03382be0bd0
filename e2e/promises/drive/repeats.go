package drive

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/e2e/promises/record"
)

// The first bytes of a contact's datagrams, from a Call to a relay's Reply: see docs/formats.md.
const firstContactType, confirmType, lastContactType = 0xf2, 0xf6, 0xf9

// The offsets in an IPv4 packet that has no options and carries UDP.
const protocolAt, destinationAt, udpChecksumAt, payloadAt = 9, 16, 26, 28

// repeatDatagrams is a router that keeps the datagrams of contacts for some seconds, and then delivers them all again.
func (w *world) repeatDatagrams(ctx context.Context, r *rand.Rand) error {
	var tap, sender int
	err := w.internet.inside(func() (err error) {
		ip := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
		tap, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(ip))
		if err == nil {
			sender, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer unix.Close(sender)
	kept := keepContacts(ctx, os.NewFile(uintptr(tap), "tap"), 4*time.Second+upTo(r, 6*time.Second))
	for _, packet := range kept {
		clear(packet[udpChecksumAt:payloadAt]) // the sender left it to the device, and UDP needs none
		unsent := unix.Sendto(sender, packet, 0, &unix.SockaddrInet4{Addr: [4]byte(packet[destinationAt:])})
		if unsent == nil && packet[payloadAt] == confirmType { // a private address, or a site that is cut off, takes none
			w.out.Add(record.Event{Kind: record.Repeated, Node: "internet"})
		}
	}
	return nil
}

func keepContacts(ctx context.Context, tap *os.File, d time.Duration) (kept [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	context.AfterFunc(ctx, func() { tap.Close() })
	for {
		packet := make([]byte, 1500)
		n, err := tap.Read(packet)
		if err != nil {
			return kept
		}
		if n > payloadAt && packet[protocolAt] == unix.IPPROTO_UDP && firstContactType <= packet[payloadAt] && packet[payloadAt] <= lastContactType {
			kept = append(kept, packet[:n])
		}
	}
}
