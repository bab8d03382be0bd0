// Command thief stands in for a stolen signer on a test network. It offers one node holds on all its tickets and on one
// that it lacks, in turn with denials in the form of 0.9.1, each dated before the last.
//
//	thief SIGNER_DIR ADDRESS PER_SECOND [IDENTITY/SLOT/ADMITTED ...]
//
// It goes round the given machines. With none, it names a machine that does not exist.
package main

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func nth(key stolen.Key, n uint64, target trust.Target) trust.Denial {
	if n%2 == 1 {
		return trust.NewDenialIn(0, key.Network, key.ID, key.Signing, target, 1<<40-n)
	}
	return key.Hold(n/2%(uint64(key.Genesis.Summary.Authority.Policy.Budget)+1), target)
}

func main() {
	key, address, rate := stolen.KeyIn(os.Args[1]), os.Args[2], stolen.Must(strconv.ParseFloat(os.Args[3], 64))
	var targets []trust.Target
	for _, text := range os.Args[4:] {
		targets = append(targets, stolen.Target(text))
	}
	if targets == nil {
		targets = []trust.Target{{Identity: trust.PublicKey{1}, Slot: 999, Admitted: 1 << 40}}
	}
	h := stolen.Host()
	var link node.Link
	events, began, sent := &stolen.Handler{Ended: true}, time.Now(), 0
	for tick := 1; ; tick++ {
		time.Sleep(2 * time.Millisecond)
		stolen.Must(0, h.Do(func() {
			if events.Ended {
				events = new(stolen.Handler)
				link = h.Dial(address, trust.PublicKey{}, events)
			}
			for ; float64(sent) < rate*time.Since(began).Seconds() && link.Backlog() < 1<<20; sent++ {
				node.Send(link, wire.Deny(nth(key, uint64(sent), targets[sent%len(targets)])))
			}
		}))
		if tick%5000 == 0 {
			fmt.Println("sent", sent)
		}
	}
}
