// Package stolen is what the programs share that stand in for a stolen signer on a test network.
package stolen

import (
	"crypto/rand"
	"log"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Must returns value, or ends the program with err.
func Must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// A Key is a first signer's, from its directory.
type Key struct {
	Network trust.Hash
	ID      trust.SignerID
	Signing trust.PrivateKey
	Genesis trust.Checkpoint
}

// KeyIn reads one that has no passphrase.
func KeyIn(dir string) Key {
	keys, genesis := Must(home.Dir(dir).SignerKeys("")), Must(home.Dir(dir).Genesis())
	id, _ := genesis.Summary.Authority.Find(keys.Signing.Public())
	return Key{genesis.Header.Hash(), id, keys.Signing, genesis}
}

// Hold signs a revocation on a ticket. Its reason is random, so no two are the same.
func (k Key) Hold(ticket uint64, target trust.Target) *trust.Hold {
	h := &trust.Hold{Signer: k.ID, Ticket: trust.Ticket(ticket), Machine: target.Ref()}
	Must(rand.Read(h.Motive.Reason[:]))
	h.Signature = k.Signing.Sign(h.Statement(k.Network))
	return h
}

// Number reads a decimal one.
func Number(text string) uint64 { return Must(strconv.ParseUint(text, 10, 64)) }

// Target reads IDENTITY/SLOT/ADMITTED.
func Target(text string) trust.Target {
	parts := strings.Split(text, "/")
	t := trust.Target{Slot: uint32(Number(parts[1])), Admitted: Number(parts[2])}
	Must(0, t.Identity.UnmarshalText([]byte(parts[0])))
	return t
}

// Host has a key that no log lists.
func Host() *host.Host { return Must(host.New(host.Config{Key: trust.NewKey([32]byte{7})})) }

// A Handler notes only that its link has ended.
type Handler struct{ Ended bool }

// Opened implements node.Handler.
func (*Handler) Opened(node.Link) {}

// Received implements node.Handler.
func (*Handler) Received(node.Link, wire.Message) {}

// Closed implements node.Handler.
func (h *Handler) Closed(node.Link, error) { h.Ended = true }

// Offer sends denials to one node, and gives them time to arrive.
func Offer(address string, denials ...trust.Denial) {
	h := Host()
	Must(0, h.Do(func() {
		link := h.Dial(address, trust.PublicKey{}, new(Handler))
		for _, d := range denials {
			node.Send(link, wire.Deny(d))
		}
	}))
	time.Sleep(2 * time.Second)
}
