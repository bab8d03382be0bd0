// Package audit verifies an exported log offline, from its genesis hash alone,
// and says who was trusted at a chosen point.
//
// One pass goes through the log in order, for the state and the rules that need
// the directory. It checks no signature, and cuts the log into segments. Each
// segment is then replayed in full, on any free core, from the state that the
// pass found at its start. The first starts at the genesis and each must end
// where the next begins, so together they verify the whole log.
package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notes"
	"meshlock/internal/operator/query"
)

// A Point chooses the last head at or below a height.
type Point struct {
	Height uint64
	// Machine picks the credentials and stand-ins that are asked about, and may be nil.
	Machine func(*trust.Credential) bool
}

func (p Point) excludes(h *trust.Header) bool { return h.Height > p.Height }

// A Result is what a sound log says.
type Result struct {
	// Head is the state at the end of the log.
	Head *trust.State
	// Bookkeeping counts the updates in which release 0.8.0 logged only its own marks. Updates leaves them out.
	Bookkeeping int
	// Updates counts them by kind, and Seals those that the file holds.
	Updates map[trust.Kind]int
	Seals   int
	// Machines counts them by what the file's blocks did to them.
	Machines MachineCounts
	// Gaps are the runs of blocks that the file lacks, and Recoveries the heights at which the log was recovered.
	Gaps       []Gap
	Recoveries []uint64
	// Stamps say which height the log had at a time.
	Stamps   *stamp.Evidence
	branches []branch

	// At is the chosen head, with the authority and the roster's credentials then.
	At          trust.Header
	Authority   *trust.Authority
	Credentials []*trust.Credential
	stateAt     *trust.State
	// Earlier has, by slot, the last credential that the file gives for each of those that is a stand-in, if any.
	Earlier map[uint32]*trust.Credential
	// Picked has, by slot, what the Point picked among all the credentials that each of those machines has anywhere in the log.
	Picked map[uint32][]*trust.Credential
	// Endings are those of the Point's machines up to that head, in the log's order.
	Endings []Ending
	// Suspended has the latest suspension of each machine that was suspended at that head, by slot.
	Suspended map[uint32]Suspension
	// Interruptions counts the suspensions and amendments of the Point's machines up to that head.
	Interruptions int
	// These have what explains decisions, from the whole log.
	reasons      map[trust.Hash]*trust.Reason
	permitLabels map[trust.PublicKey]string
	notes        map[notes.Subject][]*trust.Logged
	discards     []*trust.Logged
}

// MachineCounts go by machines, of which one update may name many or none.
type MachineCounts struct {
	Admitted   int `json:"admitted"`
	Revoked    int `json:"revoked"`
	Left       int `json:"left"`
	Suspended  int `json:"suspended,omitempty"`
	Resumed    int `json:"resumed,omitempty"`
	Reinstated int `json:"reinstated,omitempty"`
	// Amended counts those that were retagged, renamed or moved.
	Amended int `json:"amended,omitempty"`
}

func (c *MachineCounts) add(e trust.Effect) {
	counts := map[trust.Kind]*int{trust.KindAdmit: &c.Admitted, trust.KindRevoke: &c.Revoked, trust.KindLeave: &c.Left,
		trust.KindSuspend: &c.Suspended, trust.KindResume: &c.Resumed, trust.KindReinstate: &c.Reinstated, trust.KindAmend: &c.Amended}
	if count := counts[e.Kind]; count != nil {
		*count++
	}
}

type pass struct {
	Result
	withdrawals oldWithdrawals
	point       Point
	directory   *trust.Directory
	// runs are all that the log has had so far, after the one that stands for the blocks before the first.
	runs []lineage.Run
	// hashes are those of the heads from the height base on.
	hashes  []trust.Hash
	base    uint64
	inGap   *GapError
	stamped stampedHeads
	// verified says that the signatures need no checking, since the same log has passed Verify.
	verified bool
	passed   bool
	// passedOn has the slots that another machine may have taken since the Point.
	passedOn map[uint32]bool
	// namesAt has, by slot, the name at the Point of each machine that has been amended since.
	namesAt map[uint32]string
	// earlier is Earlier for the head that the pass has reached.
	earlier map[uint32]*trust.Credential
}

// Verify checks every seal, signature, hash and rule of an exported log.
// It returns a *GapError for a point among lost blocks.
func Verify(ctx context.Context, in io.Reader, network trust.Hash, point Point) (*Result, error) {
	return read(ctx, in, network, point, false)
}

// Revisit answers for another point of the log that gave a Result. It checks no signature
// again, since a chain of hashes that ends at the same head is the same log.
func (r *Result) Revisit(ctx context.Context, in io.Reader, point Point) (*Result, error) {
	again, err := read(ctx, in, r.Head.Network, point, true)
	if err != nil {
		return nil, err
	} else if again.Head.Head() != r.Head.Head() {
		return nil, errors.New("the file changed while it was read")
	}
	return again, nil
}

func read(ctx context.Context, in io.Reader, network trust.Hash, point Point, verified bool) (*Result, error) {
	r, err := newReader(in)
	if err != nil {
		return nil, err
	}
	var genesis trust.Checkpoint
	if _, err := r.next(&genesis); err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	state, err := trust.Begin(network, genesis, nil)
	if err == nil && !bytes.Equal(codec.Encode(&genesis), codec.Encode(&state.Checkpoint)) {
		err = trust.ErrWrongState // Begin rebuilds the fields that follow from the others
	}
	if err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	stamps, err := r.stamps()
	if err != nil {
		return nil, err
	}
	p := &pass{point: point, directory: trust.NewDirectory(state, nil), hashes: []trust.Hash{network}, verified: verified,
		stamped: newStampedHeads(stamps), passedOn: map[uint32]bool{}, namesAt: map[uint32]string{}, runs: []lineage.Run{{}}}
	p.Result = Result{Head: state, Updates: map[trust.Kind]int{}, At: state.Header, Authority: state.Authority(),
		Picked: map[uint32][]*trust.Credential{}, Suspended: map[uint32]Suspension{},
		reasons: map[trust.Hash]*trust.Reason{}, permitLabels: map[trust.PublicKey]string{}, notes: map[notes.Subject][]*trust.Logged{}}
	p.stamped.reach(state.Head())

	replays, ctx := errgroup.WithContext(ctx)
	replays.SetLimit(runtime.GOMAXPROCS(0) + 1)
	replays.Go(func() error { return p.run(ctx, r, replays) })
	if err := replays.Wait(); err != nil {
		return nil, err
	}
	if p.inGap != nil {
		return nil, p.inGap
	}
	p.Stamps = stamp.NewEvidence(&p.Head.Trail, p.stamped.holds, stamps)
	p.pass()
	p.withdrawals.recount(&p.Result)
	return &p.Result, nil
}

func (p *pass) run(ctx context.Context, r reader, replays *errgroup.Group) error {
	for last := false; !last; {
		if err := ctx.Err(); err != nil {
			return err
		}
		start := p.Head
		if x, err := r.crossing(); x != nil || err != nil {
			if err == nil {
				err = p.cross(x)
			}
			if err != nil {
				return fmt.Errorf("the gap after block %d: %w", start.Height(), err)
			}
			continue
		}
		blocks, end, err := r.segment()
		if err != nil {
			return fmt.Errorf("after block %d: %w", start.Height()+uint64(len(blocks)), err)
		}
		next, applied, err := start.Rehearse(blocks)
		if err == nil {
			err = cmp.Or(p.noteBranches(applied, next), p.keepStateAt(start, blocks))
		}
		if err != nil {
			return err
		}
		for i := range applied {
			if err := p.record(&applied[i], next); err != nil {
				return fmt.Errorf("block %d: %w", applied[i].Header.Height, err)
			}
			if !blocks[i].Seal.Empty() {
				p.Seals++
			}
		}
		p.Head, last = next, end
		if !p.verified {
			replays.Go(func() error { return replay(start, blocks) })
		}
	}
	return nil
}

// pass takes the answer, the first time that it is called.
func (p *pass) pass() {
	if !p.passed {
		p.passed, p.Credentials, p.Earlier = true, slices.Collect(p.directory.Credentials()), maps.Clone(p.earlier)
		p.stateAt = cmp.Or(p.stateAt, p.Head)
	}
}

// record applies the rules that machines leave to the signers.
func (p *pass) record(block *trust.Applied, later *trust.State) error {
	if p.point.excludes(&block.Header) {
		p.pass()
	}
	effects, authority := block.Effects, &later.OpeningOf(block.Header.Epoch).Summary.Authority
	epoch := later.Back(block.Header.Height - 1)
	for i := range block.Entries {
		u := &block.Entries[i].Update
		p.Updates[query.KindOf(u)]++
		p.keepReason(&block.Entries[i])
		if u.Warrant != nil {
			if err := p.directory.Registry.CheckCancels(authority, u); err != nil {
				return err
			}
		}
		p.withdrawals.note(authority, &block.Entries[i])
		if u.Kind == trust.KindChange {
			if err := p.checkCutOffs(authority, &u.Change.Authority); err != nil {
				return err
			}
			authority = &u.Change.Authority
		}
		for item, outcome := range block.Entries[i].Outcomes {
			if outcome.Refusal != 0 {
				continue
			}
			if err := p.checkItem(&epoch, u, item); err != nil {
				return err
			}
			p.Machines.add(effects[0])
			p.keepRecord(effects[0].Logged)
			p.noteEffect(effects[0], block.Header.Height, &block.Entries[i])
			p.directory.Record(effects[:1])
			effects = effects[1:]
		}
	}
	if block.Recovery != nil {
		p.Recoveries = append(p.Recoveries, block.Header.Height)
		p.beginAgain(block.Recovery)
		p.hashes = nil // from here on, a lower cut-off is taken by its height alone
	}
	p.reach(&block.Header, authority)
	return nil
}

// reach notes the next head that the file has.
func (p *pass) reach(header *trust.Header, authority *trust.Authority) {
	if header.Height != p.base+uint64(len(p.hashes)) || p.hashes == nil {
		p.base, p.hashes = header.Height, nil
	}
	p.hashes = append(p.hashes, header.Hash())
	p.stamped.reach(header.Head())
	if !p.passed {
		p.At, p.Authority = *header, authority
	}
}

func (p *pass) checkCutOffs(before, after *trust.Authority) error {
	for _, id := range before.NewHandOvers(after) {
		cutOff := after.Signers[id].HandOver.CutOff
		if i := cutOff.Height - p.base; cutOff.Height >= p.base && (i >= uint64(len(p.hashes)) || p.hashes[i] != cutOff.Hash) {
			return trust.ErrUnknownCutOff
		}
	}
	return nil
}

func (p *pass) checkItem(epoch *trust.Trail, u *trust.Update, item int) error {
	if u.Kind == trust.KindAdmit {
		a := &u.Admissions[item]
		if err := p.directory.CheckAdmission(a); err != nil || a.Token == (trust.PublicKey{}) || !epoch.Authority().HasRecords() {
			return err
		}
		return p.directory.Registry.CheckToken(epoch, u.Signer, a)
	}
	if u.Kind == trust.KindReinstate {
		return p.directory.CheckReturning(&u.Reinstatement.Machines[item])
	}
	if u.Amendment != nil {
		return p.checkRename(&u.Amendment.Machines[item])
	}
	if u.Kind == trust.KindRestore {
		return p.directory.CheckRestoration(u.Credential)
	}
	if u.Kind == trust.KindReclaim {
		return p.directory.CheckReclaim(u.Credential)
	}
	if u.Kind == trust.KindRotate && p.directory.ByNodeKey(u.Claim.NodeKey) != nil {
		return trust.ErrNodeKeyTaken
	}
	return nil
}

// replay verifies a segment from seal to seal, and each vouch that it logs.
func replay(state *trust.State, blocks []trust.SealedBlock) error {
	v := new(trust.Verifier)
	for len(blocks) > 0 {
		sealed := slices.IndexFunc(blocks, func(b trust.SealedBlock) bool { return !b.Seal.Empty() })
		next, applied, err := state.Replay(v, blocks[:sealed+1])
		if err != nil {
			return err
		}
		for i := range applied {
			for _, e := range applied[i].Effects {
				if err := checkVouch(v, next, e); err != nil {
					return fmt.Errorf("block %d: the credential of %q: %w", applied[i].Header.Height, e.New.Name, err)
				}
			}
		}
		state, blocks = next, blocks[sealed+1:]
	}
	return nil
}

// checkVouch verifies a credential that an effect logs, if it does. A reinstated machine has no claim until it has made a new key.
func checkVouch(v *trust.Verifier, head *trust.State, e trust.Effect) error {
	switch k := e.New; {
	case !slices.Contains([]trust.Kind{trust.KindAdmit, trust.KindReinstate, trust.KindRevouch, trust.KindRestore}, e.Kind):
		return nil
	case e.Kind == trust.KindAdmit || !k.AwaitsKey():
		return head.CheckSignatures(v, k)
	case int(k.Voucher) >= len(head.Authority().Signers) || !v.Verify(head.Authority().Signers[k.Voucher].SigningKey, k.VouchStatement(head.Network), k.Vouch):
		return trust.ErrBadSignature
	}
	return nil
}
