package admit

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// BatchSize is the most admissions in one update. An admission waits for company only while maxBatches updates or
// maxUnsealed machines are unsealed. Every machine checks each update's signature, so only full ones go beyond maxBatches.
const (
	BatchSize   = 250
	maxBatches  = 2
	maxUnsealed = 1000
)

// FlushSoon follows anything that may let waiting applicants go on, such as a new head.
func (d *Desk) FlushSoon() {
	if len(d.waiting) > 0 && !d.flushing {
		d.flushing = true
		d.cfg.Env.Post(func() {
			d.flushing = false
			d.flush()
		})
	}
}

// flush puts waiting applicants into updates. Those that the log would refuse
// are refused here, so the holder of a token cannot fill the log with refusals.
func (d *Desk) flush() {
	signer := d.cfg.Signer
	stopped := signer.MayVouch()
	if len(d.waiting) == 0 || !signer.Ready() || signer.Recovering() || stopped == nil && !d.roomToVouch() {
		return
	}
	taken := takenBy(signer.Unsealed())
	var batch, later []*applicant
	waiting := d.waiting
	for len(waiting) > 0 && (stopped != nil || len(batch) > 0 || d.roomToVouch()) {
		a := waiting[0]
		waiting = waiting[1:]
		switch {
		case d.answerAtOnce(a, stopped):
		case taken.add(&a.Admission, d.cfg.Ledger.Directory().Token(a.Token).Uses):
			batch = append(batch, a)
		default:
			later = append(later, a)
		}
		if len(batch) == BatchSize {
			d.admitBatch(batch)
			batch = nil
		}
	}
	d.waiting = slices.Concat(later, waiting)
	d.admitBatch(batch)
}

func (d *Desk) roomToVouch() bool {
	unsealed, machines := d.cfg.Signer.Unsealed(), 0
	for _, u := range unsealed {
		machines += u.Items()
	}
	return (len(unsealed) < maxBatches || len(d.waiting) >= BatchSize) && machines < maxUnsealed
}

// answerAtOnce sees to an applicant that is not to be admitted now, and reports whether it did.
func (d *Desk) answerAtOnce(a *applicant, stopped error) bool {
	if k := d.cfg.Ledger.Directory().ByIdentity(a.Identity); k != nil {
		admitted, err := d.admitted(k)
		d.answer(a, admitted, err)
		return true
	}
	err := cmp.Or(stopped, d.checkToken(a), d.cfg.checkNewcomer(a))
	if d.standsInTheWay(a, err) != nil {
		d.cfg.Env.Post(func() { d.replace(a) })
	} else if err != nil {
		d.answer(a, Admitted{}, err)
	}
	return err != nil
}

// checkToken gives an applicant its token's tags, term and backers, and judges the token again, as the voters will.
func (d *Desk) checkToken(a *applicant) error {
	if a.grant == nil {
		return nil
	}
	authority := d.cfg.head().Authority()
	if err := d.book.checkRecord(a.grant); err != nil || !authority.HasRecords() {
		return err
	}
	id, _ := d.cfg.Signer.ID()                  // a signer without a number is refused elsewhere
	token, _ := d.cfg.registry().Token(a.Token) // checkRecord has found it
	if err := d.book.checkAdmitter(id, token); err != nil {
		return err
	}
	a.Tags, a.Term = d.cfg.tagsOf(a.Token), token.TermAt(seconds(d.cfg.now()))
	if a.Backers = d.cfg.registry().Backers(&d.cfg.head().Trail, id, token); a.Backers != 0 {
		a.Proof = a.proof
	}
	return cmp.Or(d.cfg.registry().CheckToken(&d.cfg.head().Trail, id, &a.Admission), d.book.refusesDepot(a.Tags, a.grant.Depot).Err())
}

func (d *Desk) admitBatch(batch []*applicant) {
	if len(batch) == 0 {
		return
	}
	update := trust.Update{Kind: trust.KindAdmit, Admissions: make([]trust.Admission, len(batch))}
	for i, a := range batch {
		a.Vouch = d.cfg.Signer.Vouch(&a.Admission)
		update.Admissions[i] = a.Admission
	}
	d.cfg.Signer.Submit(update, func(receipt ledger.Receipt, err error) {
		for i, a := range batch {
			switch k := d.cfg.Ledger.Directory().ByIdentity(a.Identity); {
			case k != nil && err == nil && receipt.Outcomes[i].Refusal == 0:
				d.answer(a, Admitted{k, receipt.Update, receipt.Head}, nil)
			case d.answerAtOnce(a, err):
			case receipt.Outcomes[i].Refusal == trust.ErrTokenUnrecorded: // the switch came first, and the token's record since
				d.waiting = append(d.waiting, a)
			default:
				d.answer(a, Admitted{}, receipt.Outcomes[i].Refusal)
			}
		}
	})
}

// taken is what unsealed admissions will use up if they succeed. An applicant
// that wants the same waits to see whether they do.
type taken struct {
	names    map[string]bool
	nodeKeys map[trust.NodeKey]bool
	uses     map[trust.PublicKey]uint32
}

func takenBy(unsealed []*trust.Update) taken {
	t := taken{map[string]bool{}, map[trust.NodeKey]bool{}, map[trust.PublicKey]uint32{}}
	for _, u := range unsealed {
		for i := range u.Admissions {
			t.add(&u.Admissions[i], 0)
		}
	}
	return t
}

func (t taken) add(a *trust.Admission, sealedUses uint32) bool {
	name, byToken := trust.FoldName(a.Name), a.Token != trust.PublicKey{}
	if t.names[name] || t.nodeKeys[a.NodeKey] || byToken && uint64(sealedUses)+uint64(t.uses[a.Token]) >= uint64(a.TokenUses) {
		return false
	}
	t.names[name], t.nodeKeys[a.NodeKey] = true, true
	t.uses[a.Token]++
	return true
}
