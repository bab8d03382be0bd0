// Command marker stands in for a stolen signer on a test network, which has yet to revoke or withdraw anything.
//
//	marker SIGNER_DIR ADDRESS DEPOT THOUSANDS OWN [OTHER]
//
// It withdraws that many of the marks by which 0.8.0 closed the depot, and revokes the machine OWN. If OTHER is given, it first submits
// a revocation of both that only this key approves, and that the log refuses. Machines are IDENTITY/SLOT/ADMITTED.
package main

import (
	"cmp"
	"os"
	"slices"
	"time"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func main() {
	key, depot, own := stolen.KeyIn(os.Args[1]), os.Args[3], stolen.Target(os.Args[5])
	h, after := stolen.Host(), trust.Position{}
	var link node.Link
	stolen.Must(0, h.Do(func() { link = h.Dial(os.Args[2], trust.PublicKey{}, new(stolen.Handler)) }))
	submit := func(u trust.Update) {
		stolen.Must(0, h.Do(func() { node.Send(link, &wire.Submit{Tag: u.After.Number + 1, Update: u}) }))
		time.Sleep(200 * time.Millisecond)
	}
	withdraw := func(keys ...trust.PublicKey) {
		u := trust.Update{Kind: trust.KindWithdraw, Tokens: keys, Hashed: true}
		u.Sign(key.Network, key.ID, after, key.Signing)
		after = u.Position()
		submit(u)
	}
	for thousand := range stolen.Number(os.Args[4]) {
		marks := make([]trust.PublicKey, 1000)
		for i := range marks {
			marks[i] = trust.PublicKey(trust.HashOf("withdrawn depot", codec.Func(func(c *codec.Coder) {
				codec.Uint(c, new(1000*thousand+uint64(i)))
				c.String(&depot, trust.MaxName)
			})))
		}
		withdraw(marks...)
	}
	if len(os.Args) > 6 {
		both := []trust.Target{stolen.Target(os.Args[6]), own}
		slices.SortFunc(both, func(a, b trust.Target) int { return cmp.Compare(a.Slot, b.Slot) })
		withdraw(trust.PublicKey(trust.HashOf("revocation closes depots", codec.Func(func(c *codec.Coder) { codec.List(c, &both, trust.MaxItems) }))))
		order := trust.NewRevocation(both)
		warrant := stolen.Must(trust.NewWarrants(&key.Genesis, 0, order))[0]
		submit(trust.NewApproved(warrant, order, []trust.Vote{{Signer: key.ID, Signature: key.Signing.Sign(warrant.Statement(key.Network))}}))
	}
	submit(key.Hold(0, own).Update(nil))
	time.Sleep(2 * time.Second)
}
