package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// checkUpperChain returns an error if every path from the leaf through the file's intermediates has an unusable one.
//
// Whether clients accept such a chain depends on their roots. The unusable certificate may be an expired
// cross-signature of a root that they trust, which is certain only if the chain verifies against roots, or nil for the system's.
// A gateway therefore starts with such a chain, but does not prefer it to one without that doubt.
func checkUpperChain(certificate tls.Certificate, roots *x509.CertPool) error {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	var intermediates []*x509.Certificate
	for _, der := range certificate.Certificate[1:] {
		// Clients use their own copy of a root, which may have been renewed.
		if parsed, err := x509.ParseCertificate(der); err == nil && !bytes.Equal(parsed.RawSubject, parsed.RawIssuer) {
			intermediates = append(intermediates, parsed)
			options.Intermediates.AddCert(parsed)
		}
	}
	pathErr := checkIssuers(certificate.Leaf, intermediates)
	if pathErr == nil {
		return nil
	}
	if _, err := certificate.Leaf.Verify(options); err == nil {
		return nil
	}
	return pathErr
}

// checkIssuers returns nil if child has no issuer among candidates, or a usable one for which the same holds.
func checkIssuers(child *x509.Certificate, candidates []*x509.Certificate) (err error) {
	for index, issuer := range candidates {
		if child.CheckSignatureFrom(issuer) != nil {
			continue
		}
		if err = checkServerCertificate(issuer); err == nil {
			err = checkIssuers(issuer, slices.Concat(candidates[:index], candidates[index+1:]))
		}
		if err == nil {
			return nil
		}
	}
	return err
}
