package agent

import (
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// offersPerSecond is about how fast a whole fleet offers its credentials.
const offersPerSecond = 500

// After a recovery the servers have only the roster's entry of a machine. It talks
// as before, but can rotate or leave only once its credential is in the log again.
type offer struct {
	// recovered is the height of the recovery that this run has dealt with.
	recovered uint64
	call      *client.Call
}

// offerIfDue follows each write. A machine cannot see whether the log has
// its credential, so it offers that once in each run, until it has rotated.
func (a *Agent) offerIfDue() {
	recovered := a.head.Summary.Recovered()
	if recovered == a.offer.recovered {
		return
	}
	a.offer.recovered = recovered
	for _, epoch := range a.head.Epochs {
		if epoch.Header.Height == recovered && a.keys.rotated.logTime <= epoch.Header.Time && a.self.credential.Vouched < recovered {
			spread := time.Second * time.Duration(a.head.Summary.Machines) / offersPerSecond
			a.env.After(node.Jitter(a.env, 0, spread+1), a.offerCredential)
		}
	}
}

func (a *Agent) offerCredential() {
	if a.offer.call.Cancel(); a.self.inRoster {
		a.offer.call = a.client.Submit(new(trust.NewRestoration(a.head.Summary.Recovered(), a.self.credential)), func(client.Receipt, error) {})
	}
}

// offerIfAsked reports whether the refusal of an update was for want of the credential, which it then offers.
func (a *Agent) offerIfAsked(refusal error) bool {
	asked := errors.Is(refusal, trust.ErrCredentialUnknown)
	if asked {
		a.offerCredential()
	}
	return asked
}

// showCredential answers a signer, which needs it to know whose word it has.
func (a *Agent) showCredential(link node.Link) {
	if a.self.inRoster && a.head.Authority().Lists(link.Peer()) {
		node.Send(link, &wire.Found{Credential: a.self.credential})
	}
}
