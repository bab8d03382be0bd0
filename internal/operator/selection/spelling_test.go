package selection

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestAnArgumentMeansTheSpellingThatIsStoredAndNeverItsTwin(t *testing.T) {
	const decomposed, composed = "Rene\u0301", "Ren\u00e9"
	for want, stored := range map[string][]string{composed: {composed}, decomposed: {decomposed}, "": {composed, decomposed}} {
		chosen := Of(decomposed)
		resolutions := make([]control.Resolution, len(chosen.Texts()))
		for i, text := range chosen.Texts() {
			for n, name := range stored {
				if name == text {
					resolutions[i].Machine = &control.Machine{Name: name, Identity: trust.PublicKey{byte(n)}}
				}
			}
		}
		chosen.Learn(resolutions)
		if found, err := chosen.Machines(); (err != nil) != (want == "") || err == nil && found[0].Name != want {
			t.Errorf("among %+q it found %+v, with the error %v", stored, found, err)
		}
	}
}
