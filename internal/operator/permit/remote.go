package permit

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"strings"

	"meshlock/internal/operator/control"
)

// ParseRemote reads the part of a permit's file that is for the API. Errors never quote the text.
// For a URL that a certificate follows, it trusts the file's certificates alone. For any other it trusts the system's too.
func ParseRemote(text []byte) (control.Remote, error) {
	remote := control.Remote{URLs: values(text, urlField), TLS: map[string]*tls.Config{}}
	secrets := values(text, "Authorization: Bearer")
	if len(secrets) != 1 || len(remote.URLs) == 0 {
		return remote, errors.New("not the file of one permit for the API, which has a URL line and an Authorization line")
	}
	if _, err := ParseBearer(secrets[0]); err != nil {
		return remote, err
	}
	for _, url := range remote.URLs {
		if !strings.HasPrefix(url, "https://") {
			return remote, errors.New("each URL must start with https://")
		}
	}
	pinned := pinnedURLs(text)
	for _, url := range remote.URLs {
		roots, err := x509.SystemCertPool()
		if err != nil || pinned[url] {
			roots = x509.NewCertPool()
		}
		roots.AppendCertsFromPEM(text)
		remote.TLS[url] = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}
	}
	remote.Bearer = secrets[0]
	return remote, nil
}

// pinnedURLs finds those that a certificate follows before the next URL.
func pinnedURLs(text []byte) map[string]bool {
	pinned, last := map[string]bool{}, ""
	for line := range bytes.Lines(text) {
		if urls := values(line, urlField); len(urls) > 0 {
			last = urls[0]
		} else if bytes.Contains(line, []byte("BEGIN CERTIFICATE")) {
			pinned[last] = true
		}
	}
	return pinned
}
