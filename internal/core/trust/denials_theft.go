package trust

import "meshlock/internal/core/codec"

// A node counts each signer's single-signer denials in a few accounts, and takes no more into one that is overrun. Those that it
// then holds are the proof: it passes them on and enforces none, and every node that gets them does the same.
//
// The limits are in budgets.
const (
	// stolenBudgets limits those of one epoch, settled or not. More prove a theft, and end all of that signer's.
	stolenBudgets = 4
	// pastBudgets limits the unsettled ones from before the whole head's epoch, and aheadBudgets all from after the newest.
	// More prove nothing, for the signer may have lost many disks, or the node be far behind. They end only each other.
	pastBudgets, aheadBudgets = stolenBudgets, 2
)

type account struct {
	signer SignerID
	epoch  int64
}

// These stand for an account's epoch.
const pastEpochs, epochsAhead, everyEpoch = -1, -2, -3

// A count is what a set has counted, at its head.
type count struct {
	// unit is the largest budget of any epoch, since an open denial may be from any.
	unit     int
	accounts map[account]int
	// overrun has the account of everyEpoch for a signer that is proved stolen.
	overrun map[account]bool
	// watched are the slots whose settlement takes a denial out of an overrun account.
	watched map[uint32]bool
	// takenPast counts all that entered each account of the past in this epoch. It stops a thief who makes room by such settlements.
	takenPast map[SignerID]int
}

func newCount(head *Sight, takenPast map[SignerID]int) count {
	c := count{accounts: map[account]int{}, overrun: map[account]bool{}, watched: map[uint32]bool{}, takenPast: takenPast}
	for i := range head.Epochs {
		c.unit = max(c.unit, int(head.Epochs[i].Summary.Authority.Policy.Budget))
	}
	for signer := range takenPast {
		c.judge(account{signer, pastEpochs})
	}
	return c
}

func (set *Denials) accountOf(d *Denial) account {
	switch {
	case d.Epoch < set.whole.Authority().Epoch:
		return account{d.Signer, pastEpochs}
	case d.Epoch > set.head.Authority().Epoch:
		return account{d.Signer, epochsAhead}
	}
	return account{d.Signer, int64(d.Epoch)}
}

// countsSettled reports whether a denial stays in its account once it is settled. One of a machine that came in this
// epoch does whatever it is dated, or a thief could name machines that each new block shows not to exist.
func (set *Denials) countsSettled(d *Denial) bool {
	epoch := set.whole.Authority().Epoch
	return d.Kind == DenySingleSigner && (d.Epoch >= epoch || d.Targets[0].Since() >= set.whole.Epochs[epoch].Header.Height)
}

// charge enters a single-signer denial in its account, and reports whether that is overrun.
func (set *Denials) charge(d *Denial) bool {
	a := set.accountOf(d)
	set.accounts[a]++
	return set.judge(a)
}

func (c *count) judge(a account) (overrun bool) {
	switch held := c.accounts[a]; a.epoch {
	case pastEpochs:
		overrun = held > pastBudgets*c.unit || c.takenPast[a.signer] > 2*pastBudgets*c.unit
	case epochsAhead:
		overrun = held > aheadBudgets*c.unit
	default:
		overrun, a.epoch = held > stolenBudgets*c.unit, everyEpoch
	}
	if overrun {
		c.overrun[a] = true
	}
	return overrun
}

// silenced reports whether an overrun account ends a denial.
func (set *Denials) silenced(d *Denial) bool {
	return d.singleSigner() && set.Stolen(d.Signer) || d.Kind == DenySingleSigner && set.overrun[set.accountOf(d)]
}

// proves reports whether a denial is passed on to show that its account is overrun. Of a stolen signer's, only the proof of that is.
func (set *Denials) proves(d *Denial) bool {
	return d.Kind == DenySingleSigner && set.silenced(d) && (!set.Stolen(d.Signer) || set.accounts[set.accountOf(d)] > stolenBudgets*set.unit && set.accountOf(d).epoch >= 0)
}

// weighProofs has the digest name what is proved, since two nodes may hold different proofs of it.
func (set *Denials) weighProofs() {
	for a := range set.overrun {
		if a.epoch == everyEpoch || !set.Stolen(a.signer) {
			set.addToSum(HashOf("overrun account", codec.Func(func(c *codec.Coder) {
				codec.Uint(c, &a.signer)
				codec.Uint(c, new(uint64(-a.epoch)))
			})), 1)
		}
	}
}

// Stolen reports whether a signer has signed more single-signer denials in one epoch than an honest one does.
func (set *Denials) Stolen(id SignerID) bool { return set.overrun[account{id, everyEpoch}] }

func (set *Denials) overran(id SignerID) bool {
	return set.overrun[account{id, pastEpochs}] || set.overrun[account{id, epochsAhead}]
}

// MaySign returns how many more single-signer denials an honest signer signs in this epoch, of a budget and a half. That is less than its
// budget only after many that cost it nothing, because their machines went in another way. The rest is room for those that it forgets.
func (set *Denials) MaySign(id SignerID) int {
	return max(0, set.unit+set.unit/2-set.accounts[account{id, int64(set.head.Authority().Epoch)}])
}
