package supersede

import (
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// A Parting bounds the height of the last block that two branches share.
type Parting struct {
	// Certain is proved by hashes. Likely is that, or what the runs say if that is more: signers that were restored
	// with their memory begin a run late, or never. The branches share no block above AtMost.
	Certain, Likely, AtMost uint64
	// Fresh says that the rival is known to be on another branch, and that no heal has dealt with a later head of that branch.
	// Only then does it overrule what the live log may have decided since.
	Fresh bool
}

// A Standing is what a server's own log says of a head.
type Standing uint8

const (
	// Unknown is for a head whose block the server lacks.
	Unknown Standing = iota
	// Ancestor means that the log has the head's block, and every block since.
	Ancestor
	// Disowned means that the head's branch has another block than the log at some height.
	Disowned
)

// PartingOf says where a rival left the live log.
func PartingOf(live, rival *trust.Trail, standing Standing) Parting {
	if standing == Ancestor {
		return Parting{rival.Height(), rival.Height(), rival.Height(), false}
	}
	ours, theirs := live.Lineage(), rival.Lineage()
	p := Parting{Certain: sharedOpening(live, rival).Header.Height}
	p.Likely, p.AtMost = p.Certain, max(p.Certain, lineage.SharedAtMost(ours, theirs))
	apart := lineage.Rivals(ours, theirs)
	if apart {
		p.Likely = max(p.Certain, lineage.Shared(ours, theirs))
	}
	healed := apart && len(lineage.Unsuperseded(ours, theirs)) == 0
	p.Fresh = !healed && (apart || standing == Disowned)
	return p
}

// A Log is what a signer derives from its blocks.
type Log struct {
	Head      *trust.State
	Directory *trust.Directory
	Records   []*trust.Logged
	// Fork is asked only about a parting at or above the latest recovery. It returns nil until the blocks have been read.
	Fork func(Parting) *Fork
}

// NextHeal returns what the log must seal next for a rival, without votes. It is nil while that is for approvers to do, or waits for the Fork.
// Signers whose heads are near each other get the same, since it reads no clock and nothing that is unsealed.
func NextHeal(log Log, rival *trust.State, standing Standing) *trust.Heal {
	live := &log.Head.Trail
	if !live.Authority().HasTickets() {
		return nil
	}
	parting, heal := PartingOf(live, &rival.Trail, standing), &trust.Heal{Rival: rival.Head()}
	final := &trust.Healing{Shared: parting.Likely, Stretches: lineage.Unsuperseded(live.Lineage(), rival.Lineage())}
	if standing == Ancestor {
		heal.Final = final
		return heal
	}
	ends, whole := Ends(log, rival, parting)
	tokens := sharedTokens(log, parting, rival.Header.Time)
	heal.Ends = ends[:min(len(ends), trust.MaxItems)]
	heal.Tokens = tokens[:min(len(tokens), trust.MaxItems-len(heal.Ends))]
	if whole && heal.Items() == len(ends)+len(tokens) && len(Unrepeated(live, &rival.Trail)) == 0 {
		final.NextAddress, final.NewEpoch = rival.Summary.Extension.NextAddress, live.Opened().Header.Height <= parting.AtMost
		heal.Final = final
	} else if heal.Items() == 0 {
		return nil
	}
	return heal
}

// expiredFor is how long before the rival's head a token must have expired to be left alone. That head's date may be wrong.
const expiredFor = 30 * 24 * time.Hour

// sharedTokens lists the tokens and permits that the rival may have known, and that the log has yet to end. No head says which
// of them its branch withdrew or used up. The tokens that such a permit has fetched since the fork go with it.
func sharedTokens(log Log, parting Parting, rivalMillis uint64) (keys []trust.PublicKey) {
	parted := parting.AtMost
	// Before version 3 of the rules only its issuer knew a permit. Its record came later, and looks like that of a new one.
	atFork := log.Head.Back(parted)
	unrecorded := parting.Fresh && !atFork.Authority().HasRecords()
	shared := func(permit *trust.Logged) bool { return permit != nil && (permit.Height <= parted || unrecorded) }
	registry, oldest := &log.Directory.Registry, time.UnixMilli(int64(rivalMillis)).Add(-expiredFor).Unix()
	stands := func(l *trust.Logged, key trust.PublicKey, expires uint64) bool {
		return registry.Find(key) == l && !log.Directory.Token(key).Withdrawn && int64(expires) >= oldest
	}
	for _, logged := range log.Records {
		switch record := logged.Record.(type) {
		case *trust.Permit:
			if shared(logged) && stands(logged, record.Key, record.Expires) {
				keys = append(keys, record.Key)
			}
		case *trust.TokenBatch:
			if logged.Height > parted && !record.Migrated && !shared(registry.Find(record.Permit)) {
				continue
			}
			for i := range record.Tokens {
				t := trust.RecordedToken{Logged: logged, TokenTerms: &record.Tokens[i]}
				if stands(logged, t.Key, t.Expires) && log.Directory.Token(t.Key).Uses < t.Uses && !registry.Closed(t) {
					keys = append(keys, t.Key)
				}
			}
		}
	}
	return keys
}
