package access

import "meshlock/internal/protocol/wire"

// An audience is who may be sent a kind of message. The zero value, of every kind that is not listed here, is the readers alone.
type audience uint8

const (
	// callees are also those that this node has dialled. These kinds say nothing of any other machine's name or address.
	callees audience = iota + 1
	// authors are also those that have submitted no update but their own.
	authors
	everyone
)

var kindHave, kindPull, kindAskFront = new(wire.Have).Kind(), new(wire.Pull).Kind(), new(wire.AskFront).Kind()

var audiences = func() (table [256]audience) {
	for who, kinds := range [][]wire.Message{
		callees: {&wire.Have{}, &wire.Spare{}, &wire.Door{}, &wire.Pulse{}, &wire.DialBack{}, &wire.Reports{}, &wire.AskSources{}, &wire.WhereIs{}, &wire.WhoIs{}, &wire.Whereabouts{}, &wire.AskCredential{}, &wire.AskReinstated{}, &wire.AskWhyOut{}, &wire.AskSigners{}, &wire.SignedQuestion{}, &wire.Call{}, &wire.Compare{}, &wire.Consult{}},
		authors: {&wire.Proof{}},
		everyone: {
			// Requests for what the other end has offered.
			&wire.Pull{}, &wire.PullPages{}, &wire.PullRun{}, &wire.AskFront{}, &wire.AskOwn{}, &wire.AskVouches{}, &wire.AskLanding{}, &wire.AskLandingPages{}, &wire.AskBranch{},
			&wire.PullManifest{}, &wire.Get{}, &wire.AskEpochs{}, &wire.AskDescent{}, &wire.AskAncestry{},
			// Sealed headers and authorities, and word of what is large.
			&wire.Genesis{}, &wire.ReplaysRecords{}, &wire.ReplaysTickets{}, &wire.Ahead{}, &wire.Unsure{}, &wire.Coming{}, &wire.Witness{}, &wire.Forked{}, &wire.Branch{}, &wire.Epochs{}, &wire.Descent{}, &wire.Ancestry{}, &wire.Fresh{},
			// Only a reader is told the name by which this is asked for.
			&wire.DenialPiece{},
			// Answers about the asker itself. An answerer sends Hello only to one that has passed its gate.
			&wire.JoinReply{}, &wire.Reinstated{}, &wire.WhyOut{}, &wire.BulletinKept{}, &wire.Ended{}, &wire.EndVote{}, &wire.Receipt{}, &wire.Saved{}, &wire.Refusal{}, &wire.Pushback{}, &wire.Hello{}, &wire.TurnedAway{}, &wire.Ping{}, &wire.Crowd{}, &wire.Declined{},
			// Datagrams, which their makers have sealed.
			&wire.Carried{},
		},
	} {
		for _, m := range kinds {
			table[m.Kind()] = audience(who)
		}
	}
	return table
}()

// isRequest reports whether a message asks for what only readers get. The answer would be held
// back in any case, but holding the request spares the work, and gets an answer from a later head.
func isRequest(m wire.Message) bool {
	switch m.(type) {
	case *wire.Pull, *wire.PullPages, *wire.PullRun, *wire.PullManifest, *wire.AskOwn, *wire.AskVouches, *wire.AskSources, *wire.Spare, *wire.Door, *wire.Pulse, *wire.DialBack,
		*wire.WhereIs, *wire.WhoIs, *wire.AskLanding, *wire.AskLandingPages, *wire.AskBranch, *wire.AskSigners, *wire.SignedQuestion:
		return true
	}
	return false
}
