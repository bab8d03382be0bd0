package permit

import (
	"reflect"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func FuzzFile(f *testing.F) {
	key := trust.NewKey([32]byte{1})
	port := trust.Coordinator{Address: "signer.example:7414", Key: key.Public()}
	f.Add(Permit{Signer: port, Key: key}.Reveal() + PortLine(port))
	f.Add(APILines("https://signer.example", "Authorization: Bearer "+Bearer(key)+"\n"))
	f.Fuzz(func(t *testing.T, text string) {
		if remote, err := ParseRemote([]byte(text)); err == nil {
			for _, url := range remote.URLs {
				if !strings.HasPrefix(url, "https://") {
					t.Errorf("the secret would go to %q", url)
				}
			}
		}
		read, err := Parse([]byte(text))
		if err != nil {
			return
		}
		written := read.Reveal()
		for _, other := range read.Others {
			written += PortLine(other)
		}
		if again, err := Parse([]byte(written)); err != nil || !reflect.DeepEqual(again, read) {
			t.Errorf("%q is written again as %q, which does not read back: %v", text, written, err)
		}
	})
}
