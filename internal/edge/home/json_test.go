package home

import (
	"os"
	"testing"
)

func TestSettingsAreReadWholeOrRefused(t *testing.T) {
	dir := Dir(t.TempDir())
	for text, good := range map[string]bool{
		"\ufeff{\"Role\": \"agent\", \"exclude\": null}\r\n":                        true,
		`{"role": "agent"} {"userspace": true}`:                                     false,
		`{"role": "agent"}, "userspace": true}`:                                     false,
		`{"role": "agent", "tun": "a", "tun": "b"}`:                                 false,
		`{"role": "agent", "tun": "a", "TUN": "b"}`:                                 false,
		`{"role": "agent", "user_space": true}`:                                     false,
		"{\"role\": \"agent\", \"tun\": \"\xe9\"}":                                  false,
		`{"role": "agent", "coordinators": [{"address": "a:1", "address": "b:1"}]}`: false,
	} {
		if err := os.WriteFile(dir.ConfigPath(), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := dir.Config(); (err == nil) != good {
			t.Errorf("%q: %v", text, err)
		}
	}
}
