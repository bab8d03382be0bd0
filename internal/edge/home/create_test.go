package home_test

import (
	"encoding/json"
	"slices"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
)

func TestJoinedCardsLoseOnlyTheMarksBeforeThem(t *testing.T) {
	card := home.Card{Role: home.Signer, Name: "\ufeffalice", SigningKey: trust.PublicKey{1}, SealingKey: trust.PublicKey{2}}
	line := append(trusttest.Must(json.Marshal(card)), "\r\n"...)
	for _, saved := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		cards, err := home.ParseCards(slices.Repeat(trusttest.Must(saved.NewEncoder().Bytes(line)), 3))
		if err != nil || !slices.Equal(cards, []home.Card{card, card, card}) {
			t.Errorf("%v: %+v, %v", saved, cards, err)
		}
	}
}
