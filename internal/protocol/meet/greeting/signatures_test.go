package greeting

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"meshlock/internal/protocol/circuit/lane"
)

// This is a prototype of the other design: three datagrams with signatures and no key exchange. All three are encrypted
// under the key that comes from the callee's fingerprint. The callee's nonce is a MAC, so a call leaves no state.

func sealFor(p *Party, plain []byte) []byte {
	aead, _ := chacha20poly1305.NewX(p.keyFor("call key", calleePrint)[:])
	nonce := make([]byte, aead.NonceSize())
	_, _ = io.ReadFull(p.Entropy, nonce)
	return aead.Seal(nonce, nonce, plain, nil)
}

func openFor(p *Party, datagram []byte) []byte {
	aead, _ := chacha20poly1305.NewX(p.keyFor("call key", calleePrint)[:])
	plain, _ := aead.Open(nil, datagram[:aead.NonceSize()], datagram[aead.NonceSize():], nil)
	return plain
}

func signaturesOnly(t testing.TB, h *handshake) (recorded [][]byte) {
	const nonceSize = 16
	secret, padded := new([32]byte), make([]byte, CallSize-40)
	_, _ = io.ReadFull(h.caller.Entropy, padded[:nonceSize])
	call := sealFor(h.caller, padded)

	theirs := openFor(h.callee, call)[:nonceSize]
	nonces := slices.Concat(theirs, lane.Sum(secret, theirs)[:nonceSize])
	answer := sealFor(h.callee, slices.Concat(nonces, h.callee.sign("answer", nonces, h.callees)))

	plain, g := openFor(h.caller, answer), new(Greeting)
	nonces = plain[:2*nonceSize]
	if !bytes.HasPrefix(nonces, padded[:nonceSize]) || !h.caller.verify("answer", nonces, plain[2*nonceSize:], g, &g.Credential.Identity) {
		t.Fatal("the answer fails")
	}
	confirm := sealFor(h.caller, slices.Concat(nonces, h.caller.sign("confirm", nonces, h.callers)))

	plain = openFor(h.callee, confirm)
	if !bytes.HasPrefix(plain[nonceSize:], lane.Sum(secret, plain[:nonceSize])[:nonceSize]) ||
		!h.callee.verify("confirm", plain[:2*nonceSize], plain[2*nonceSize:], g, &g.Credential.Identity) {
		t.Fatal("the confirmation fails")
	}
	return [][]byte{answer, confirm}
}

func TestWithSignaturesOnlyAFormerMemberReadsARecordedContact(t *testing.T) {
	h := shake(t)
	former, _ := newParty(3)
	for _, datagram := range signaturesOnly(t, &h) {
		if !bytes.Contains(openFor(former, datagram), []byte("till-seven")) {
			t.Error("the weakness that rules this design out does not show")
		}
	}
}

func BenchmarkSignaturesOnly(b *testing.B) {
	h := shake(b)
	for b.Loop() {
		signaturesOnly(b, &h)
	}
}
