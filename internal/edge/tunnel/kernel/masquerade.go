package kernel

import (
	"encoding/binary"
	"errors"
	"net/netip"

	nl "github.com/mdlayher/netlink"
	ct "github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Linux forgets the connections that it masquerades when their interface goes, and then takes what the peer
// sends for the host's own. So the agent notes where each came from as it begins, and tells the kernel again.

// An origin is the two ends of a connection as its guest sees them. It is zero for the host's own.
type origin struct {
	From, To         [4]byte
	FromPort, ToPort uint16
}

func originOf(from, to netip.AddrPort) origin {
	return origin{from.Addr().As4(), to.Addr().As4(), from.Port(), to.Port()}
}

func (o origin) reversed() origin { return origin{o.To, o.From, o.ToPort, o.FromPort} }

func (k socketKey) encode(e *nl.AttributeEncoder) error {
	o := k.ends
	e.Nested(ct.CTA_TUPLE_IP, func(e *nl.AttributeEncoder) error {
		e.Bytes(ct.CTA_IP_V4_SRC, o.From[:])
		e.Bytes(ct.CTA_IP_V4_DST, o.To[:])
		return nil
	})
	e.Nested(ct.CTA_TUPLE_PROTO, func(e *nl.AttributeEncoder) error {
		e.Uint8(ct.CTA_PROTO_NUM, k.protocol)
		e.Uint16(ct.CTA_PROTO_SRC_PORT, o.FromPort)
		e.Uint16(ct.CTA_PROTO_DST_PORT, o.ToPort)
		return nil
	})
	return nil
}

// What package netlink lacks of the kernel's nfnetlink_conntrack.h.
const (
	ctNew, ctGet, ctDelete              = 0, 1, 2
	ctNATSource, ctNATEnd               = 6, 13
	ctNATAddress, ctNATPorts, ctNATPort = 1, 3, 1
	ctEstablished, ctCloseWait          = 3, 5
	// ctSettled is "seen a reply", "assured" and "confirmed".
	ctSettled = 1<<1 | 1<<2 | 1<<3
	// ctLiberal lets segments pass whose window the kernel no longer knows.
	ctLiberal = 1 << 3
)

// A tracker talks to the kernel's connection tracking, if it has any.
type tracker struct {
	socket *nl.Conn
	absent bool
}

func (t *tracker) execute(kind nl.HeaderType, flags nl.HeaderFlags, fill func(*nl.AttributeEncoder)) (answers []nl.Message, err error) {
	if t.socket == nil {
		if t.socket, err = nl.Dial(unix.NETLINK_NETFILTER, nil); err != nil {
			return nil, err
		}
	}
	e := nl.NewAttributeEncoder()
	e.ByteOrder = binary.BigEndian
	fill(e)
	attributes, _ := e.Encode() // numbers always can be
	return t.socket.Execute(nl.Message{
		Header: nl.Header{Type: unix.NFNL_SUBSYS_CTNETLINK<<8 | kind, Flags: nl.Request | nl.Acknowledge | flags}, // nothing else ends an answer
		Data:   append([]byte{unix.AF_INET, unix.NFNETLINK_V0, 0, 0}, attributes...),
	})
}

func (t *tracker) close() {
	if t.absent = true; t.socket != nil {
		t.socket.Close()
	}
}

// origin is zero unless the host has translated the TCP connection that a guest has begun, and that leaves it with these ends.
func (t *tracker) origin(leaving origin) origin {
	if o := t.sender(unix.IPPROTO_TCP, leaving); o != leaving {
		return o
	}
	return origin{}
}

// sender returns the ends that a packet had before the host translated it, or zero if the kernel does not track it.
func (t *tracker) sender(protocol uint8, leaving origin) origin {
	if t.absent || setting("netfilter/nf_conntrack_count") == 0 { // asking would load the module
		return origin{}
	}
	arriving := socketKey{protocol, leaving.reversed()}
	answers, err := t.execute(ctGet, 0, func(e *nl.AttributeEncoder) { e.Nested(ct.CTA_TUPLE_REPLY, arriving.encode) }) // it finds either direction
	t.absent = errors.Is(err, unix.EINVAL)
	if len(answers) == 0 {
		return origin{}
	}
	tracked := answers[0].Data[min(4, len(answers[0].Data)):]
	if first := decodeOrigin(attribute(tracked, ct.CTA_TUPLE_ORIG)); first != arriving.ends {
		return first
	}
	return decodeOrigin(attribute(tracked, ct.CTA_TUPLE_REPLY)) // the peer has begun it
}

func decodeOrigin(tuple []byte) (o origin) {
	var fields []byte
	for _, path := range [][]uint16{
		{ct.CTA_TUPLE_IP, ct.CTA_IP_V4_SRC}, {ct.CTA_TUPLE_IP, ct.CTA_IP_V4_DST}, {ct.CTA_TUPLE_PROTO, ct.CTA_PROTO_SRC_PORT}, {ct.CTA_TUPLE_PROTO, ct.CTA_PROTO_DST_PORT},
	} {
		fields = append(fields, attribute(tuple, path...)...)
	}
	_, _ = binary.Decode(fields, binary.BigEndian, &o) // it stays zero if a field is missing
	return o
}

// restore has the kernel translate a connection again, for some seconds of silence. If it fails, the connection goes on only if its guest sends first.
// Linux forgets masqueraded connections in the background, at no set time. So restore replaces an entry that is still there: Linux spares the new one.
func (t *tracker) restore(o, leaving origin, seconds int) {
	arriving := socketKey{unix.IPPROTO_TCP, leaving.reversed()} // which also names an entry that has taken the connection for the host's own
	_, _ = t.execute(ctDelete, 0, func(e *nl.AttributeEncoder) { e.Nested(ct.CTA_TUPLE_REPLY, arriving.encode) })
	_, _ = t.execute(ctNew, nl.Create|nl.Excl, func(e *nl.AttributeEncoder) {
		translate := func(end uint16, address [4]byte, port uint16) {
			e.Nested(end, func(e *nl.AttributeEncoder) error {
				e.Bytes(ctNATAddress, address[:])
				e.Nested(ctNATPorts, func(e *nl.AttributeEncoder) error { e.Uint16(ctNATPort, port); return nil })
				return nil
			})
		}
		e.Nested(ct.CTA_TUPLE_ORIG, socketKey{unix.IPPROTO_TCP, o}.encode)
		e.Nested(ct.CTA_TUPLE_REPLY, socketKey{unix.IPPROTO_TCP, o.reversed()}.encode)
		translate(ctNATSource, leaving.From, leaving.FromPort)
		if o.To != leaving.To || o.ToPort != leaving.ToPort {
			translate(ctNATEnd, leaving.To, leaving.ToPort)
		}
		e.Uint32(ct.CTA_TIMEOUT, uint32(seconds))
		e.Uint32(ct.CTA_STATUS, ctSettled)
		e.Nested(ct.CTA_PROTOINFO, func(e *nl.AttributeEncoder) error {
			e.Nested(ct.CTA_PROTOINFO_TCP, func(e *nl.AttributeEncoder) error {
				e.Uint8(ct.CTA_PROTOINFO_TCP_STATE, ctEstablished)
				e.Bytes(ct.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, []byte{ctLiberal, ctLiberal})
				e.Bytes(ct.CTA_PROTOINFO_TCP_FLAGS_REPLY, []byte{ctLiberal, ctLiberal})
				return nil
			})
			return nil
		})
	})
}

// masqueradeAgain restores the guests' open connections. It must come before the interface is in service, when the host would reset them.
func (h *flowRecord) masqueradeAgain(own netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	seconds := setting("netfilter/nf_conntrack_tcp_timeout_established")
	for e := range h.flows.open() {
		if e.origin != (origin{}) {
			h.tracker.restore(e.origin, originOf(netip.AddrPortFrom(own, e.port), e.peer), seconds)
		}
	}
}
