package expiry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestOverAQuarterThatIsDueAlwaysHoldsADepot(t *testing.T) {
	const limit = 30 * 24 * time.Hour
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		absences, due := make([]absentee, 1+random.IntN(40)), 0
		for i := range absences {
			absences[i] = absentee{time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(2*limit))), 40}
			if absences[i].absence >= limit {
				due++
			}
		}
		if 4*due > len(absences) && !fellSilentTogether(absences, limit) {
			t.Fatalf("%d of these are due, and would expire: %v", due, absences)
		}
	}
}

// With one machine in twenty scrapped each day, most of the roster is dead at any time.
func TestSteadyScrappingHoldsNoDepot(t *testing.T) {
	const day = 24 * time.Hour
	absences := make([]absentee, 200)
	for i := range 30 * 10 {
		absences = append(absences, absentee{time.Duration(1+i/10) * day, 500 - i})
	}
	if fellSilentTogether(absences, 30*day) {
		t.Error("the depot is held")
	}
}

// Three honest signers approve lists of different lengths, and three liars approve random ones.
func TestRequestsNarrowToAListThatEnoughApprove(t *testing.T) {
	const needed = 3
	random, all := rand.New(rand.NewPCG(2, 2)), make([]trust.Target, 12)
	for i := range all {
		all[i].Slot = uint32(i)
	}
	agreed := 0
	for range 200 {
		var offered offers
		for asked := all; len(asked) > 0; {
			r := request{machines: asked, offers: offered, approvals: map[trust.SignerID]approval{}}
			for id := range trust.SignerID(needed) {
				r.approvals[id] = approval{machines: slices.DeleteFunc(slices.Clone(asked), func(t trust.Target) bool { return t.Slot > 3*uint32(id+1) })}
				r.approvals[needed+id] = approval{machines: append(slices.DeleteFunc(slices.Clone(asked), func(trust.Target) bool { return random.IntN(2) == 0 }), trust.Target{Slot: 99})}
			}
			if machines, _ := r.longestApproved(asked, needed); len(machines) > 0 {
				agreed++
				break
			}
			asked, offered = r.narrow(asked, needed)
		}
	}
	if agreed < 200 {
		t.Errorf("%d of 200 attempts ended in agreement", agreed)
	}
}

func TestTheRegisterOutlastsARestart(t *testing.T) {
	var before register
	for slot := range uint32(2*pageSlots + 5) {
		r := before.of(&trust.Credential{Slot: slot, Admitted: 7}, 0)
		r.seen, r.silence, r.absence = uint64(slot), time.Duration(slot)*time.Hour, time.Duration(slot)*time.Second
		r.proof = proof{slot%2 == 0, time.Duration(slot) * time.Minute, slot + 1, uint64(slot) + 2}
	}
	db := kvtest.NewMemory()
	if err := db.Write(before.rows(time.Unix(1e9, 0))); err != nil {
		t.Fatal(err)
	}
	if after, date, err := loadRegister(db); err != nil || date.Unix() != 1e9 || !slices.Equal(before, after) {
		t.Errorf("read %d of %d records, or other ones: %v", len(after), len(before), err)
	}
}

func FuzzRegisterPage(f *testing.F) {
	f.Add(codec.Encode(&register{{admitted: 3, generation: 1, seen: 1e9, silence: time.Hour, absence: time.Minute}}))
	f.Fuzz(func(t *testing.T, row []byte) {
		var page register
		if codec.Decode(row, &page) == nil && !slices.Equal(codec.Encode(&page), row) {
			t.Errorf("%x has a second encoding", row)
		}
	})
}
