// Package meshlock holds what the program knows of its own source.
package meshlock

import (
	_ "embed"
	"regexp"
)

//go:embed CHANGELOG.md
var changelog string

// Release returns the newest version that the changelog describes.
func Release() string {
	return regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)`).FindStringSubmatch(changelog)[1]
}
