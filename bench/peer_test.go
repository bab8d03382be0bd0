package bench

import (
	"fmt"
	"testing"

	"tailscale.com/tka"
	"tailscale.com/types/key"

	"meshlock/bench/tkalog"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const signers = 12

func must[T any](value T, err error) T { return trusttest.Must(value, err) }

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkPeerCheck goes from the bytes that a peer shows to the verdict.
func BenchmarkPeerCheck(b *testing.B) {
	for _, rotations := range []int{0, 15, 1000} {
		b.Run(fmt.Sprintf("rotations=%d/tka", rotations), func(b *testing.B) { checkTKAPeer(b, rotations) })
		b.Run(fmt.Sprintf("rotations=%d/meshlock", rotations), func(b *testing.B) { checkPeer(b, rotations, false) })
	}
	b.Run("handed-over/meshlock", func(b *testing.B) { checkPeer(b, 15, true) })
}

func checkTKAPeer(b *testing.B, rotations int) {
	log, own, node := must(tkalog.New(signers)), key.NewNLPrivate(), key.NewNode().Public()
	direct := tka.NodeKeySignature{
		SigKind: tka.SigDirect, KeyID: log.Signers[0].KeyID(), Pubkey: must(node.MarshalBinary()), WrappingPubkey: own.Public().Verifier(),
	}
	direct.Signature = must(log.Signers[0].SignNKS(direct.SigHash()))
	shown := direct.Serialize()
	for range rotations {
		node = key.NewNode().Public()
		shown = must(tka.ResignNKS(own, node, shown))
	}
	for b.Loop() {
		check(b, log.Authority.NodeKeyAuthorized(node, shown))
	}
	b.ReportMetric(float64(len(shown)), "proof-bytes")
}

func checkPeer(b *testing.B, rotations int, handedOver bool) {
	network := trusttest.New(1, signers)
	machine := network.Enrol(0, "depot", 1)[0]
	for range rotations {
		network.Commit(network.Rotate(machine))
	}
	if handedOver {
		network.Commit(network.Remove(0, 1, network.State.Height(), false))
	}
	shown, verifier := codec.Encode(network.Credential(machine)), new(trust.Verifier)
	for b.Loop() {
		var credential trust.Credential
		check(b, codec.Decode(shown, &credential))
		check(b, network.State.Gate(verifier, &credential))
	}
	b.ReportMetric(float64(len(shown)), "proof-bytes")
}
