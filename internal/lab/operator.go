package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
	"meshlock/internal/operator/control"
)

// The conductor works the servers as an operator's commands do: through their control sockets.

const (
	// retryPause follows a server that is away, and refusalPause one that said no.
	retryPause   = 20 * time.Millisecond
	refusalPause = 200 * time.Millisecond
	// askTimeout is how long a call waits before it is repeated, perhaps at another signer.
	askTimeout = 5 * time.Second
	// longAway is when a server's absence becomes worth a line of progress.
	longAway = 20 * time.Second
	// statusTimeout is short because the server may be frozen.
	statusTimeout = 250 * time.Millisecond
)

// ask makes one call. A *control.Error is the server's answer, and any other error the lab's own.
func ask[Q, R any](ctx context.Context, c *conductor, id servers.ID, route control.Route[Q, R], request Q) (reply R, err error) {
	question := servers.Question{Server: id, Route: route.Path, Timeout: askTimeout}
	if route.Path == control.StatusRoute.Path {
		question.Timeout = statusTimeout
	}
	if question.Request, err = json.Marshal(request); err != nil {
		return reply, err
	}
	answer, err := servers.Ask.Call(ctx, c.hostOf(id), question)
	switch {
	case err != nil:
		return reply, err
	case answer.Error != nil:
		return reply, answer.Error
	}
	return reply, json.Unmarshal(answer.Reply, &reply)
}

// insist repeats an attempt for as long as a server turns it down or is away.
func (c *conductor) insist(ctx context.Context, what string, attempt func() error) error {
	for said, began := "", c.clock.Now(); ; {
		var answer *control.Error
		if err := attempt(); !errors.As(err, &answer) {
			return err
		}
		pause := refusalPause
		if answer.Code == control.Unavailable {
			pause = retryPause
		}
		if answer.Message != said && (pause == refusalPause || c.clock.Since(began) > longAway) {
			said = answer.Message
			c.logf("%s will be tried again: %s", what, said)
		}
		if !remote.Sleep(ctx, pause) {
			return fmt.Errorf("%s: %w", what, answer)
		}
	}
}

// A petition is one update that needs approvals, through all the attempts at it.
type petition struct {
	*conductor
	// drafted are the proposals of the attempts so far. One that timed out may be sealed after all.
	drafted []string
	// lastAsked is when signers were last asked to approve.
	lastAsked record.Time
}

// attempt drafts a proposal at one signer, takes it to the running ones
// until it has its approvals, and waits for the seal.
func (p *petition) attempt(ctx context.Context, proposer *signer, draft control.Draft) (control.Receipt, error) {
	c := p.conductor
	review, err := ask(ctx, c, proposer.id(), control.ProposeRoute, draft)
	if err != nil {
		return control.Receipt{}, err
	}
	if review.Proposal == "" { // nothing is left to do
		return p.earlierReceipt(ctx, proposer)
	}
	if !slices.Contains(p.drafted, review.Proposal) {
		p.drafted = append(p.drafted, review.Proposal)
	}
	others := slices.DeleteFunc(c.signers.running(), func(s *signer) bool { return s == proposer })
	for len(others) > 0 && review.Missing > 0 && !review.Done {
		asked := others[:min(len(others), review.Missing)]
		others, p.lastAsked = others[len(asked):], c.clock.Now()
		if review, err = p.gather(ctx, proposer, asked, review); err != nil {
			return control.Receipt{}, err
		}
	}
	return ask(ctx, c, proposer.id(), control.SubmitRoute, review.Proposal)
}

// gather has some signers approve a proposal at the same time, and brings each approval back to the proposer.
func (p *petition) gather(ctx context.Context, proposer *signer, asked []*signer, review control.Review) (control.Review, error) {
	var mu sync.Mutex
	furthest := review
	err := each(asked, func(s *signer) error {
		approved, err := ask(ctx, p.conductor, s.id(), control.ApproveRoute, review.Proposal)
		if err == nil && approved.Missing > 0 && !approved.Done {
			approved, err = ask(ctx, p.conductor, proposer.id(), control.ImportRoute, approved.Proposal)
		}
		mu.Lock()
		defer mu.Unlock()
		if err == nil && (approved.Done || approved.Missing < furthest.Missing) {
			furthest = approved
		}
		return err
	})
	return furthest, err
}

func (p *petition) earlierReceipt(ctx context.Context, s *signer) (receipt control.Receipt, err error) {
	err = errors.New("the log already holds a change that the lab has not proposed")
	for _, text := range p.drafted {
		if receipt, err = ask(ctx, p.conductor, s.id(), control.SubmitRoute, text); err == nil {
			break
		}
	}
	return receipt, err
}

// statuses asks the replicas how they are. One that does not answer has the zero status.
func (c *conductor) statuses(ctx context.Context) (all [scenario.Replicas]control.Status) {
	_ = each(c.replicaIDs(), func(id servers.ID) (err error) {
		all[id.Index], err = ask(ctx, c, id, control.StatusRoute, control.None{})
		return err
	})
	return all
}

// findLeader returns the replica that leads, or the one that last did if none does.
func (c *conductor) findLeader(ctx context.Context) int {
	statuses := c.statuses(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	var highest uint64
	for i, status := range statuses {
		if status.Replica != nil && status.Replica.Leader && status.Height >= highest {
			c.leader, highest = i, status.Height // a deposed leader may not know yet
		}
	}
	return c.leader
}

// sealedHeight is the highest head of any replica.
func (c *conductor) sealedHeight(ctx context.Context) (height uint64) {
	for _, status := range c.statuses(ctx) {
		height = max(height, status.Height)
	}
	return height
}

// recordLog writes down the blocks sealed during the run that a majority of the replicas holds.
func (c *conductor) recordLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	logs := make([][]trust.SealedBlock, scenario.Replicas)
	err := each(c.replicaIDs(), func(id servers.ID) (err error) {
		logs[id.Index], err = c.readLog(ctx, id)
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(logs, func(a, b []trust.SealedBlock) int { return len(b) - len(a) })
	for _, log := range logs {
		if last := len(log) - 1; last >= 0 && log[last].Header != logs[0][last].Header {
			return fmt.Errorf("the replicas hold different blocks at height %d", log[last].Header.Height)
		}
	}
	held := logs[len(logs)/2]
	c.placeReceipts(held)
	return record.WriteLog(filepath.Join(c.options.Out, record.Dir), held)
}

// placeReceipts finds the heights that some receipts lack. One whose update is
// not in the log keeps height 0, and the checker finds it lost.
func (c *conductor) placeReceipts(log []trust.SealedBlock) {
	heights := map[trust.Hash]uint64{}
	for i := range log {
		entries, _ := log[i].Entries() // the checker reads them too
		for _, entry := range entries {
			heights[entry.Update.Hash()] = log[i].Header.Height
		}
	}
	for _, receipt := range c.unplaced {
		receipt.Height = heights[receipt.Update]
		c.record.Add(receipt)
	}
}

func (c *conductor) readLog(ctx context.Context, id servers.ID) (blocks []trust.SealedBlock, err error) {
	for {
		var encoded [][]byte
		err := c.insist(ctx, "reading the log of "+id.String(), func() (err error) {
			encoded, err = ask(ctx, c, id, control.BlocksRoute, c.history.Head.Height()+uint64(len(blocks)))
			return err
		})
		if err != nil || len(encoded) == 0 {
			return blocks, err
		}
		for _, data := range encoded {
			var block trust.SealedBlock
			if err := codec.Decode(data, &block); err != nil {
				return nil, fmt.Errorf("a block of %s: %w", id, err)
			}
			blocks = append(blocks, block)
		}
	}
}
