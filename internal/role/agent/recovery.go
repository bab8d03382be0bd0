package agent

import (
	"errors"
	"slices"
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
	// reclaiming is set while a reclaim is being stored or submitted.
	reclaiming bool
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

// reclaim is for a machine with an old disk, when a recovery has lost its current credential too. Its old credential
// still proves whose the slot is, so it takes the slot back with a new key. The key is durable before it is submitted.
func (a *Agent) reclaim() {
	own, recovered := a.self.credential, a.head.Summary.Recovered()
	if recovered == 0 || a.offer.reclaiming || a.keys.yielded || a.keys.credential == nil || a.located() || !own.Owns(a.older.Entry(own.Slot)) {
		return
	}
	a.rotation.displaced(own)
	// The disk cannot tell how often it has been restored. Each recovery begins an epoch, so the epoch gives a generation that no earlier reclaim has used.
	generation := a.head.Authority().Epoch * trust.ReclaimLeap
	if !slices.ContainsFunc(a.keys.nodeKeys, func(key nodeKey) bool { return key.claim.Generation == generation }) {
		secret, address := randomSecret(a.env.Entropy()), a.moving.address()
		if trust.CheckAddress(address) != nil {
			address = own.Address
		}
		claim := trust.NewRotation(a.keys.network, a.identity, own.Target(), generation, PublicNodeKey(secret), address).Claim
		a.keys.nodeKeys = append(a.keys.nodeKeys[max(0, len(a.keys.nodeKeys)+1-maxNodeKeys):], nodeKey{secret, claim})
	}
	key := a.keys.nodeKeys[len(a.keys.nodeKeys)-1]
	reclaimed := *own
	reclaimed.Claim, a.offer.reclaiming = key.claim, true
	a.keys.save(func(err error) {
		if err != nil {
			a.offer.reclaiming = false
			return
		}
		a.client.Submit(new(trust.NewReclaim(a.keys.network, a.identity, recovered, &reclaimed)), func(receipt client.Receipt, err error) {
			if a.offer.reclaiming = false; err == nil {
				a.await.receipt(receipt)
			}
		})
	})
}

// showCredential answers a signer, which needs it to know whose word it has.
func (a *Agent) showCredential(link node.Link) {
	if a.self.inRoster && a.head.Authority().Lists(link.Peer()) {
		node.Send(link, &wire.Found{Credential: a.self.credential})
	}
}
