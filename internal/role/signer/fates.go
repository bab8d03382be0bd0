package signer

import (
	"meshlock/internal/core/trust"
)

// An Issued is a token's grant, and the height of the head that the token pins.
type Issued struct {
	trust.Grant
	Height uint64
}

// JudgeTokens says what became of tokens of this network, listed or not, whoever issued them. Of another signer's
// it knows only what the log says. The result reads blocks, so it is for another goroutine to call.
//
// It counts the uses from before a recovery too, as far as the ledger has their blocks.
func (book *tokenBook) JudgeTokens(tokens []Issued) func() ([]TokenInfo, error) {
	head, log, now, swept := book.state(), book.ledger.Ledger, book.tokenTime(), book.sweeps()
	f := fates{recovered: head.Summary.Recovered(), ended: map[trust.PublicKey][]int{}, closedBy: map[trust.PublicKey][]int{}}
	own, isSigner := head.Authority().Find(book.cfg.Signing.Public())
	from, upTo := head.Height(), f.recovered // the blocks that have to be read
	for i := range tokens {
		t, isOwn := &tokens[i], isSigner && tokens[i].Issuer == own || book.tokens[tokens[i].Key] != nil
		info := book.describe(&t.Grant, t.Height < f.recovered || book.withdrawnByKey(t.Key) || isOwn && book.withdrawnAmid(swept, &t.Grant), now)
		if info.Issued = t.Height; info.Refusal == 0 && head.Authority().Active(t.Issuer) == nil {
			info.Refusal = trust.ErrNotSigner
		}
		if f.list = append(f.list, info); t.Height < f.recovered {
			from, f.ended[t.Key] = min(from, t.Height), append(f.ended[t.Key], i)
		} else if info.Refusal == 0 && !isOwn {
			for _, mark := range book.lastMarks(t.Depot) {
				from, upTo, f.closedBy[mark] = min(from, t.Height), head.Height(), append(f.closedBy[mark], i)
			}
		}
	}
	return func() (_ []TokenInfo, err error) {
		for from < upTo && err == nil {
			from, err = log.Walk(from, f.read)
		}
		return f.list, err
	}
}

// fates are tokens of which the blocks may say more than the directory does.
type fates struct {
	list      []TokenInfo
	recovered uint64
	// ended gives the places in the list of those that the recovery ended, by their keys, and closedBy of those that a depot's mark may have.
	ended, closedBy map[trust.PublicKey][]int
}

func (f *fates) read(height uint64, e *trust.Entry) {
	for _, key := range e.Update.Tokens {
		for _, i := range f.closedBy[key] {
			if height > f.list[i].Issued {
				f.list[i].Refusal = trust.ErrTokenWithdrawn
			}
		}
	}
	for item := range e.Update.Admissions {
		for _, i := range f.ended[e.Update.Admissions[item].Token] {
			if e.Outcomes[item].Refusal == 0 && height < f.recovered {
				f.list[i].Used++
			}
		}
	}
}
