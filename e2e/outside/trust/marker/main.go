// Command marker stands in for a stolen signer on a test network, which has yet to revoke or withdraw anything.
//
//	marker SIGNER_DIR ADDRESS DEPOT THOUSANDS OWN [OTHER]
//
// It withdraws that many of the depot's closure marks, and revokes the machine OWN. If OTHER is given, the same block
// gets a revocation of both that only this key approves, and that the log refuses. Machines are IDENTITY/SLOT/ADMITTED.
package main

import (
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
	// The last goes first, so that they come to be in one block.
	submit := func(updates ...trust.Update) {
		for i := range updates {
			updates[i].Sign(key.Network, key.ID, after, key.Signing)
			after = updates[i].Position()
		}
		for _, u := range slices.Backward(updates) {
			stolen.Must(0, h.Do(func() { node.Send(link, &wire.Submit{Tag: u.After.Number + 1, Update: u}) }))
			time.Sleep(200 * time.Millisecond)
		}
	}
	for thousand := range stolen.Number(os.Args[4]) {
		marks := make([]trust.PublicKey, 1000)
		for i := range marks {
			marks[i] = trust.PublicKey(trust.HashOf("withdrawn depot", codec.Func(func(c *codec.Coder) {
				codec.Uint(c, new(1000*thousand+uint64(i)))
				c.String(&depot, trust.MaxName)
			})))
		}
		submit(trust.Update{Kind: trust.KindWithdraw, Tokens: marks})
	}
	last := []trust.Update{{Kind: trust.KindRevoke, Targets: []trust.Target{own}}}
	if len(os.Args) > 6 {
		targets := append(slices.Repeat([]trust.Target{own}, trust.MaxItems-1), stolen.Target(os.Args[6]))
		closes := trust.HashOf("revocation closes depots", codec.Func(func(c *codec.Coder) { codec.List(c, &targets, trust.MaxItems) }))
		submit(trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{trust.PublicKey(closes)}})
		approval := trust.Vote{Signer: key.ID, Signature: key.Signing.Sign(trust.RevokeStatement(key.Network, targets))}
		last = append(last, trust.Update{Kind: trust.KindRevoke, Targets: targets, Approvals: []trust.Vote{approval}})
	}
	time.Sleep(3 * time.Second)
	submit(last...)
	time.Sleep(2 * time.Second)
}
