package greeting

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
)

var callerPrint, calleePrint = [16]byte{1}, [16]byte{2}

func newParty(seed byte) (*Party, *Greeting) {
	p := &Party{Network: trust.Hash{9}, Identity: trust.NewKey([32]byte{seed}), Verifier: new(trust.Verifier), Entropy: rand.NewChaCha8([32]byte{seed})}
	g := &Greeting{TunnelPort: 7411}
	g.Credential.Identity, g.Credential.Name, g.Credential.Depot, g.Credential.Slot = p.Identity.Public(), "till-seven", "leeds", uint32(seed)
	return p, g
}

// A handshake is one whole contact, with all that was sent.
type handshake struct {
	caller, callee   *Party
	callers, callees *Greeting
	outgoing         *Outgoing
	near, far        *Channel
	answer, confirm  []byte
}

func shake(t testing.TB) (h handshake) {
	h.caller, h.callers = newParty(1)
	h.callee, h.callees = newParty(2)
	h.run(t)
	return h
}

func (h *handshake) run(t testing.TB) {
	h.outgoing = h.caller.Call(Caller{1, callerPrint, 7}, calleePrint)
	in := h.callee.ReadCall(h.outgoing.Call, calleePrint)
	h.answer, h.far = in.Prepare(h.callees)()
	var answered *Greeting
	answered, h.near = h.outgoing.ReadAnswer(h.answer)
	h.confirm = h.near.Confirm(h.callers)
	if in.Caller != (Caller{1, callerPrint, 7}) || *answered != *h.callees || *h.far.ReadConfirm(h.confirm) != *h.callers {
		t.Fatal("an end read something that the other did not say")
	}
}

func TestNoByteOfAHandshakeCanChange(t *testing.T) {
	h := shake(t)
	decline := h.callee.ReadCall(h.outgoing.Call, calleePrint).Decline(Busy)
	h.caller.CallsOldAgents = true
	old := h.caller.Call(Caller{}, calleePrint)
	if len(Unpadded(old.Call)) != CallSize || len(Unpadded(h.outgoing.Call)) != unpaddedSize {
		t.Error("a ring must carry the padding only if it is encrypted")
	}
	opensCall := func(d []byte) bool { return h.callee.ReadCall(d, calleePrint) != nil }
	for name, c := range map[string]struct {
		datagram []byte
		from     int // the bytes before it only say where the datagram goes
		opens    func([]byte) bool
	}{
		"call":                {h.outgoing.Call, headerSize, func(d []byte) bool { return len(d) != unpaddedSize && opensCall(d) }},
		"call in a ring":      {Unpadded(h.outgoing.Call), headerSize, opensCall},
		"call for old agents": {old.Call, headerSize, opensCall},
		"decline":             {decline, 0, func(d []byte) bool { return h.outgoing.ReadDecline(d) != 0 }},
		"answer":              {h.answer, headerSize + idSize, func(d []byte) bool { g, _ := h.outgoing.ReadAnswer(d); return g != nil }},
		"confirm":             {h.confirm, headerSize + idSize, func(d []byte) bool { return h.far.ReadConfirm(d) != nil }},
	} {
		for i := c.from; i < len(c.datagram); i++ {
			changed := slices.Clone(c.datagram)
			changed[i] ^= 1
			if c.opens(changed) || c.opens(c.datagram[:i]) {
				t.Fatalf("the %s opens when it is changed or cut at byte %d", name, i)
			}
		}
		if !c.opens(c.datagram) {
			t.Errorf("the false copies have spoilt the real %s", name)
		}
	}
}

func TestEachEndProvesItsIdentityKeyAfresh(t *testing.T) {
	old := shake(t)
	h := old
	h.run(t)
	thief, _ := newParty(3)
	if g, _ := h.outgoing.ReadAnswer(old.answer); g != nil || h.far.ReadConfirm(old.confirm) != nil {
		t.Error("a message of an earlier contact was taken")
	}
	stolen, _ := thief.ReadCall(h.outgoing.Call, calleePrint).Prepare(h.callees)()
	if g, _ := h.outgoing.ReadAnswer(stolen); g != nil {
		t.Error("a member answered with the callee's credential")
	}
	call := thief.Call(Caller{1, callerPrint, 7}, calleePrint)
	answer, far := h.callee.ReadCall(call.Call, calleePrint).Prepare(h.callees)()
	_, near := call.ReadAnswer(answer)
	_, signed, _ := old.far.open(lane.Confirm, old.confirm)
	if far.ReadConfirm(near.Confirm(h.callers)) != nil || far.ReadConfirm(near.seal(lane.Confirm, ConfirmNumber, signed)) != nil {
		t.Error("a member confirmed with the caller's credential, or with a signature that it had been sent")
	}
}

func TestAStrangerCannotCallOrRead(t *testing.T) {
	h := shake(t)
	if h.callee.ReadCall(h.caller.Call(Caller{}, [16]byte{3}).Call, calleePrint) != nil {
		t.Error("a call was opened without the callee's fingerprint")
	}
	request := h.caller.SealRequest(&Request{Credential: h.callers.Credential, Datagram: h.outgoing.Call}, h.callee.Identity.Public())
	reply := h.callee.SealReply(&Reply{Name: "till-seven", Datagram: h.answer}, ID{}, new([32]byte))
	all := slices.Concat(h.outgoing.Call, h.answer, h.confirm, request, reply)
	for _, secret := range [][]byte{[]byte("till-seven"), h.callers.Credential.Identity[:], h.callees.Credential.Identity[:], callerPrint[:], calleePrint[:]} {
		if bytes.Contains(all, secret) {
			t.Errorf("%q is sent in the clear", secret)
		}
	}
}

func TestTheLargestAnswersAreNoLargerThanTheirQuestions(t *testing.T) {
	const narrowest = 1280 - 40 - 8
	h := shake(t)
	g, long, far := h.callees, strings.Repeat("n", trust.MaxName), netip.MustParseAddrPort("[2001:db8::1]:65535")
	k := &g.Credential
	k.Name, k.Depot, k.Address, k.Generation, k.Slot, k.Fresh, k.Admitted, k.Vouched, k.Voucher = long, long, far, math.MaxUint32, 1<<22-3, 1<<22-2, math.MaxUint64, math.MaxUint64, 255
	g.Address, g.Summary.Height, g.Denials = far, math.MaxUint64, math.MaxUint32
	answer, _ := h.callee.ReadCall(h.outgoing.Call, calleePrint).Prepare(g)()
	relay := h.callee.Identity.Public()
	smallest := h.caller.SealRequest(&Request{Datagram: h.outgoing.Call}, relay)
	largest := h.caller.SealRequest(&Request{Credential: *k, Callee: math.MaxUint32, Ticket: math.MaxUint64, Datagram: h.outgoing.Call}, relay)
	reply := h.callee.SealReply(&Reply{long, lane.MaxTag, far, answer}, ID{}, new([32]byte))
	if len(answer) > CallSize || len(reply) > len(smallest) || len(largest) > narrowest {
		t.Errorf("an answer has %d bytes, a reply %d, and a request from %d to %d", len(answer), len(reply), len(smallest), len(largest))
	}
}

func TestEachNoteIsReadOnceInAnyOrder(t *testing.T) {
	h := shake(t)
	var notes [][]byte
	for range 100 {
		notes = append(notes, h.near.Note(Note{Kind: Probe}))
	}
	for _, step := range []struct {
		note  int
		fresh bool
	}{{2, true}, {0, true}, {2, false}, {0, false}, {1, true}, {99, true}, {2, false}, {3, false}, {98, true}, {99, false}} {
		if _, _, fresh := h.far.ReadNote(notes[step.note]); fresh != step.fresh {
			t.Errorf("%+v failed", step)
		}
	}
	if _, _, fresh := h.near.ReadNote(notes[50]); fresh {
		t.Error("an end took its own note")
	}
}

func TestARequestProvesItsSenderToOneRelay(t *testing.T) {
	h := shake(t)
	relay, _ := newParty(3)
	request := &Request{Credential: h.callers.Credential, Callee: 2, Datagram: h.outgoing.Call}
	sealed := h.caller.SealRequest(request, relay.Identity.Public())
	forged := h.callee.SealRequest(request, relay.Identity.Public())
	opened := relay.Opener().Open(nil, forged, sealed, forged)
	if opened[2] == nil || !bytes.Equal(codec.Encode(opened[2]), codec.Encode(request)) {
		t.Errorf("the relay read %+v", opened)
	}
	if h.callee.Opener().Open(sealed)[0] != nil || opened[0] != nil || opened[1] != nil || opened[3] != nil {
		t.Error("another relay read the request, or another machine made it")
	}
}

// The fuzzer cannot forge a datagram, so its bytes are also sealed as a hostile member would seal them.
func FuzzReaders(f *testing.F) {
	h := shake(f)
	opener, key := h.callee.Opener(), new([32]byte)
	request := &Request{Credential: h.callers.Credential, Datagram: h.outgoing.Call}
	for _, seed := range [][]byte{h.outgoing.Call, h.answer, h.confirm, h.near.Note(Note{}), h.caller.SealRequest(request, h.callee.Identity.Public()),
		h.callee.SealReply(&Reply{}, ID{}, key), codec.Encode(request), codec.Encode(h.callers)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		h.callee.ReadCall(data, calleePrint)
		h.outgoing.ReadDecline(data)
		h.far.ReadNote(data)
		h.far.ReadNote(h.near.seal(lane.Note, uint64(len(data)), data))
		opener.Open(data)
		if lane.TypeOf(data) != 0 && (!IsReceipt(Receipt(data)) || IDOf(Receipt(data)) != IDOf(data)) {
			t.Errorf("%x gets no receipt", data)
		}
		OpenReply(data, key)
		for _, value := range []codec.Value{new(Greeting), new(Request), new(Reply), new(Note)} {
			if codec.Decode(data, value) == nil && !bytes.Equal(codec.Encode(value), data) {
				t.Errorf("%x is a second encoding of a %T", data, value)
			}
		}
		if g, _ := h.outgoing.ReadAnswer(data); g != nil && *g != *h.callees || h.far.ReadConfirm(h.near.seal(lane.Confirm, ConfirmNumber, data)) != nil {
			t.Errorf("%x passes for a signed greeting", data)
		}
	})
}

// BenchmarkHandshake times both ends, without the gate.
func BenchmarkHandshake(b *testing.B) {
	h := shake(b)
	for b.Loop() {
		h.run(b)
	}
}

// BenchmarkRequest times the sender and the relay.
func BenchmarkRequest(b *testing.B) {
	h := shake(b)
	opener := h.callee.Opener()
	for b.Loop() {
		opener.Open(h.caller.SealRequest(&Request{Credential: h.callers.Credential, Datagram: h.outgoing.Call}, h.callee.Identity.Public()))
	}
}
