package query

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// Unsure lists the machines that Machines leaves out although they may match: what
// would tell is in lost blocks, or is the label of a token that an earlier release never logged.
func (v View) Unsure(q control.Query) (Answer[control.Machines], error) {
	gaps, earlier := v.Ledger.Gaps(), v.Ledger.Earlier()
	labelsMissing := q.ByLabel && !v.head.Epochs[0].Summary.Authority.HasRecords()
	if len(gaps) == 0 && len(earlier) == 0 && !labelsMissing {
		return func() (control.Machines, error) { return nil, nil }, nil
	}
	filter, err := v.plan(q)
	if err != nil {
		return nil, err
	}
	unused := func(token trust.PublicKey) bool { return v.Ledger.Directory().Token(token).Uses == 0 }
	if q.ByLabel || q.ByOwner {
		q.Issued = 0
	} else if !slices.ContainsFunc(q.Tokens, unused) { // uses are counted from the last recovery, which ended every earlier token
		q.Issued = v.head.Height()
	}
	q.Page = control.Page{}
	findSure, _ := v.Machines(q) // it has the same plan
	findPossible := v.Ledger.Search(ledger.Filter{Depot: q.Depot, Former: filter.Former, Also: v.mayMatch(q, earlier)})
	return func() (control.Machines, error) {
		sure, err := findSure()
		oneHolder := q.Key != "" || q.Name != "" && !isPattern(q.Name)
		if err != nil || oneHolder && slices.ContainsFunc(sure, func(m control.Machine) bool { return q.Key != "" || !m.Gone() }) {
			return nil, err
		}
		listed := make(map[trust.PublicKey]bool, len(sure))
		for i := range sure {
			listed[sure[i].Identity] = true
		}
		possible, err := findPossible()
		var unsure, withKnownToken []ledger.Machine
		for _, m := range slices.DeleteFunc(possible, func(m ledger.Machine) bool { return listed[m.Identity] }) {
			k := earlierOf(earlier, m)
			if len(q.Tokens) == 0 || admittedInGap(gaps, m, k, q.Issued) || m.StandsIn() && k == nil && q.Issued < v.head.Summary.Recovered() {
				unsure = append(unsure, m)
			} else {
				withKnownToken = append(withKnownToken, m)
			}
		}
		if err == nil && labelsMissing {
			labelled := v.labelledTokens()
			withKnownToken, err = v.Ledger.AdmittedBy(func(token trust.PublicKey) bool { return !labelled[token] }, withKnownToken, earlier)
			unsure = append(unsure, withKnownToken...)
		}
		return v.describeAll(unsure, control.StateAny), err
	}, nil
}

// mayMatch leaves out the query's depot and tokens.
func (v View) mayMatch(q control.Query, earlier map[uint32]*trust.Credential) func(ledger.Machine) bool {
	signer, _ := proposal.FindSigner(v.head.Authority(), q.Signer) // plan has checked it
	hasTags, _ := v.tagFilter(q)
	return func(m ledger.Machine) bool {
		k := earlierOf(earlier, m)
		rests, known := v.restsOn(signer, m, k)
		return (q.Name == "" || mayHaveName(m, q.Name)) && (q.Key == "" || m.StandsIn()) &&
			(q.Signer == "" || !known || rests) && v.mayBeIn(q.State, m, k) && (hasTags(m) || m.End != nil && m.End.Kind == ledger.EndLost)
	}
}

func mayHaveName(m ledger.Machine, name string) bool {
	return mayHaveAnyName(m) || m.Nameless() && isPattern(name) || m.HasName(name) || matchName(namePattern(name), m.Name)
}

// mayBeIn reports whether a machine has a state, or might be found to if no block were lost. Earlier is as for restsOn.
func (v View) mayBeIn(state string, m ledger.Machine, earlier *trust.Credential) bool {
	switch {
	case state == "" || state == control.StateAny:
		return true
	case m.End != nil:
		return state == control.StateLeft && (m.End.Kind == trust.KindLeave || m.End.Kind == ledger.EndLost) ||
			state == control.StateRevoked && m.End.Kind != trust.KindLeave
	}
	if listed := v.Describe(m).State; listed != control.StateUnknown || listed == state {
		return listed == state
	}
	return slices.ContainsFunc(v.possibleVouches(m, earlier), func(k *trust.Credential) bool { return v.Describe(ledger.Machine{Credential: k}).State == state })
}

// possibleVouches returns credentials that a stand-in's machine may have, as far as they differ in what a removal does to them.
func (v View) possibleVouches(m ledger.Machine, earlier *trust.Credential) (possible []*trust.Credential) {
	if earlier != nil {
		if possible = append(possible, earlier); v.head.Authority().Honours(earlier) == nil {
			return possible
		}
	}
	for _, gap := range v.Ledger.Gaps() {
		before := v.head.Back(gap.After)
		for id := range trust.SignerID(len(gap.Landing.Summary.Authority.Signers)) {
			if int(id) < len(before.Authority().Signers) && before.Authority().Active(id) == nil {
				continue
			}
			for _, height := range []uint64{gap.After + 1, gap.End()} {
				claimed := trust.Claim{Signature: trust.Signature{1}} // or it would read as awaiting a key
				possible = append(possible, &trust.Credential{Claim: claimed, Slot: m.Slot, Voucher: id, Admitted: height, Vouched: height})
			}
		}
	}
	return possible
}

// labelledTokens returns the tokens whose labels this server knows.
func (v View) labelledTokens() map[trust.PublicKey]bool {
	known := map[trust.PublicKey]bool{}
	for _, t := range v.OldTokens {
		known[t.Grant.Key] = t.Label != trust.LabelLost
	}
	for _, logged := range v.records {
		if batch, isBatch := logged.Record.(*trust.TokenBatch); isBatch {
			for i := range batch.Tokens {
				known[batch.Tokens[i].Key] = batch.Tokens[i].Label != trust.LabelLost
			}
		}
	}
	return known
}
