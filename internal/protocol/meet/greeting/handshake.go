package greeting

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"github.com/flynn/noise"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
)

// CallSize is the length of a Call with its padding of zeros. No Answer is longer, so a forged source gains nothing.
// A ring comes from a relay, and leaves the padding out.
const CallSize, unpaddedSize = 640, headerSize + keySize + callerSize + 8 + macSize

// Unpadded returns a Call as a ring brings it.
func Unpadded(call []byte) []byte {
	var zeros [CallSize - unpaddedSize]byte
	if len(call) == CallSize && bytes.HasSuffix(call, zeros[:]) {
		return call[:unpaddedSize]
	}
	return call
}

// IsCall reports whether a datagram has the form of a Call, with or without its padding.
func IsCall(datagram []byte) bool {
	return lane.TypeOf(datagram) == lane.Call && (len(datagram) == CallSize || len(datagram) == unpaddedSize)
}

const callerSize, declineSize = 4 + 16, headerSize + idSize + 1 + macSize

// A Caller is who a Call claims to be from. Nothing proves that until the Confirm.
type Caller struct {
	Slot        uint32
	Fingerprint [16]byte
	// Since is a height at which the roster has that fingerprint. It is zero from an agent of 0.9.1, which waits for no end that is behind.
	Since uint64
}

// A Reason is why a callee sends no Answer. Any member could forge one, so a reason only hastens or delays a link.
type Reason byte

// The reasons.
const (
	// UseLink says that the two need more than datagrams settle, such as a proof or a refusal.
	UseLink Reason = iota + 1
	// Busy says that the caller should call again later.
	Busy
	// Behind says that the callee will answer once it has caught up with the caller.
	Behind
)

func (p *Party) keyFor(purpose string, callee [16]byte) *[keySize]byte {
	return new([keySize]byte(trust.HashOf(purpose, codec.Func(func(c *codec.Coder) {
		c.Fixed(p.Network[:])
		c.Fixed(callee[:])
	}))))
}

// Decline returns the datagram with which the holder of a fingerprint declines a Call, which need not have been opened.
func (p *Party) Decline(callee [16]byte, id ID, reason Reason) []byte {
	datagram := append(append(header(lane.Decline, declineSize), id[:]...), byte(reason))
	return append(datagram, lane.Sum(p.keyFor("decline key", callee), datagram)[:macSize]...)
}

// ReasonIn returns the reason that a Decline claims, or zero for any other datagram.
func ReasonIn(datagram []byte) Reason {
	if len(datagram) != declineSize || lane.TypeOf(datagram) != lane.Decline {
		return 0
	}
	return Reason(datagram[headerSize+idSize])
}

// An Outgoing is the caller's side of a handshake.
type Outgoing struct {
	// Call is the first datagram. It may be sent any number of times, and by any number of ways.
	Call []byte

	party  *Party
	own    ephemeral
	caller Caller
	callee [16]byte
	// size is that of the Call without the padding that lies outside its encryption.
	size int
}

// Call begins a handshake with the machine whose credential has a fingerprint.
func (p *Party) Call(caller Caller, callee [16]byte) *Outgoing {
	o := &Outgoing{party: p, own: p.newEphemeral(), caller: caller, callee: callee, size: unpaddedSize}
	if p.CallsOldAgents {
		o.size = CallSize
	}
	_, call := o.write()
	o.Call = append(call, make([]byte, CallSize-o.size)...)
	return o
}

// write gives the same Call each time. Each Answer is read in a state of its own, so a false one spoils nothing.
func (o *Outgoing) write() (*noise.HandshakeState, []byte) {
	state := o.party.begin(&o.own, noise.Config{Pattern: noise.HandshakeNN, Initiator: true, PresharedKey: o.party.keyFor("call key", o.callee)[:]})
	payload := make([]byte, o.size-headerSize-keySize-macSize)
	binary.BigEndian.PutUint32(payload, o.caller.Slot)
	copy(payload[4:], o.caller.Fingerprint[:])
	binary.BigEndian.PutUint64(payload[callerSize:], o.caller.Since)
	call, _, _, _ := state.WriteMessage(header(lane.Call, CallSize), payload) // a first message cannot fail
	return state, call
}

// ReadAnswer opens an Answer or a Punch. The channel is nil unless the holder of the Greeting's identity key made it for this Call.
func (o *Outgoing) ReadAnswer(datagram []byte) (*Greeting, *Channel) {
	const start = headerSize + idSize
	if len(datagram) < start+keySize {
		return nil, nil
	}
	state, _ := o.write()
	transcript := slices.Concat(state.ChannelBinding(), datagram[start:][:keySize])
	signed, out, in, err := state.ReadMessage(nil, datagram[start:])
	theirs := new(Greeting)
	if err != nil || !o.party.verify("answer", transcript, signed, theirs, &theirs.Credential.Identity) {
		return nil, nil
	}
	return theirs, newChannel(o.party, IDOf(o.Call), state, out, in)
}

// ReadDecline returns the reason in a Decline of this Call, or zero.
func (o *Outgoing) ReadDecline(datagram []byte) Reason {
	reason := ReasonIn(datagram)
	if !hmac.Equal(datagram, o.party.Decline(o.callee, IDOf(o.Call), reason)) {
		return 0
	}
	return reason
}

// An Incoming is a Call that has been opened. That takes no arithmetic on the curve.
type Incoming struct {
	ID     ID
	Caller Caller

	party  *Party
	own    ephemeral
	callee [16]byte
	state  *noise.HandshakeState
}

// ReadCall returns nil unless a datagram is a Call for the credential that has a fingerprint.
func (p *Party) ReadCall(datagram []byte, own [16]byte) *Incoming {
	if !IsCall(datagram) {
		return nil
	}
	in := &Incoming{ID: IDOf(datagram), party: p, callee: own}
	in.state = p.begin(&in.own, noise.Config{Pattern: noise.HandshakeNN, PresharedKey: p.keyFor("call key", own)[:]})
	payload, _, _, err := in.state.ReadMessage(nil, Unpadded(datagram)[headerSize:])
	if err != nil {
		return nil
	}
	in.Caller = Caller{binary.BigEndian.Uint32(payload), [16]byte(payload[4:callerSize]), binary.BigEndian.Uint64(payload[callerSize:])}
	return in
}

// Decline returns the datagram that declines the Call.
func (in *Incoming) Decline(reason Reason) []byte { return in.party.Decline(in.callee, in.ID, reason) }

// Prepare draws the Answer's key, and returns what does its arithmetic. Any goroutine may call that, once.
// The channel is nil if the caller's ephemeral key is a weak one.
func (in *Incoming) Prepare(own *Greeting) func() ([]byte, *Channel) {
	private := in.party.drawKey()
	return func() ([]byte, *Channel) {
		in.own = ephemeralOf(private)
		return in.answer(own)
	}
}

func (in *Incoming) answer(own *Greeting) ([]byte, *Channel) {
	signed := in.party.sign("answer", slices.Concat(in.state.ChannelBinding(), in.own.Public), own)
	answer, theirs, ours, err := in.state.WriteMessage(append(header(lane.Answer, CallSize), in.ID[:]...), signed)
	if err != nil {
		return nil, nil
	}
	return answer, newChannel(in.party, in.ID, in.state, ours, theirs)
}

// AsPunch returns a copy of an Answer with the type of a Punch.
func AsPunch(answer []byte) []byte { return append([]byte{byte(lane.Punch)}, answer[1:]...) }
