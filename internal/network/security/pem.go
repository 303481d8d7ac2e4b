package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
)

const certificateType = "CERTIFICATE"

var (
	pemBlockPattern = regexp.MustCompile(`(?s)^-----BEGIN [^\n]*?-----.*?-----END [^\n]*?-----`)
	// pemBoundaryPattern finds a block even if one of its boundaries is damaged, or it starts in the middle of a
	// line, as it does after a byte-order mark or after a file without a final line feed.
	pemBoundaryPattern = regexp.MustCompile(`-----(BEGIN|END)|(CERTIFICATE|KEY)-----`)
	lineBreakPattern   = regexp.MustCompile(`[ \t]*(\r\n?|\n)[ \t]*`)
)

// pemFile is the content of a PEM file.
type pemFile struct {
	certificates []*x509.Certificate
	// encoded holds all blocks in canonical form.
	encoded  []byte
	keyCount int
}

// readPEM uses every block of a file, or returns an error. In contrast, pem.Decode and its callers in the
// standard library skip a block that they cannot read. Text between blocks is a comment, as in RFC 7468.
func readPEM(path string) (*pemFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := decodeText(path, content)
	if err != nil {
		return nil, err
	}
	if !bytes.HasSuffix(content, text) && pemBoundaryPattern.Match(content) {
		return nil, fmt.Errorf("%s mixes UTF-16 and UTF-8; save it as UTF-8 text", path)
	}
	var file pemFile
	for offset := 0; ; {
		boundary := pemBoundaryPattern.FindIndex(text[offset:])
		if boundary == nil {
			return &file, nil
		}
		offset += boundary[0]
		encoded := pemBlockPattern.Find(text[offset:])
		if err := file.addBlock(encoded); err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, bytes.Count(text[:offset], []byte("\n"))+1, err)
		}
		offset += len(encoded)
	}
}

func (f *pemFile) addBlock(encoded []byte) error {
	block, _ := pem.Decode(lineBreakPattern.ReplaceAll(encoded, []byte("\n")))
	switch {
	case block == nil || bytes.Count(encoded, []byte("-----BEGIN")) > 1:
		return errors.New("the PEM block is truncated or damaged")
	case block.Type == certificateType:
		certificate, err := parseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		f.certificates = append(f.certificates, certificate)
	case strings.Contains(block.Type+block.Headers["Proc-Type"], "ENCRYPTED"):
		return errors.New("the private key is encrypted; decrypt it with 'openssl pkey'")
	case strings.HasSuffix(block.Type, "PRIVATE KEY"):
		f.keyCount++
	case !strings.HasSuffix(block.Type, " PARAMETERS"): // OpenSSL writes those before a key, which repeats them.
		return fmt.Errorf("the PEM block has the type %q; expected CERTIFICATE or PRIVATE KEY", block.Type)
	}
	f.encoded = append(f.encoded, pem.EncodeToMemory(block)...)
	return nil
}

// parseCertificate verifies a self-signed certificate, because no handshake checks a root's signature: a damaged
// one would only fail to match its nodes.
func parseCertificate(encoded []byte) (*x509.Certificate, error) {
	c, err := x509.ParseCertificate(encoded)
	if err == nil && bytes.Equal(c.RawIssuer, c.RawSubject) && (c.AuthorityKeyId == nil || bytes.Equal(c.AuthorityKeyId, c.SubjectKeyId)) {
		err = c.CheckSignature(c.SignatureAlgorithm, c.RawTBSCertificate, c.Signature)
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate is damaged or unsupported: %w", err)
	}
	return c, nil
}

func loadAuthorities(path string) (*x509.CertPool, error) {
	file, err := readPEM(path)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	if len(file.certificates) == 0 {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	pool := x509.NewCertPool()
	for _, certificate := range file.certificates {
		pool.AddCert(certificate)
	}
	return pool, nil
}

// LoadKeyPair is tls.LoadX509KeyPair, but it uses every block of both files or returns an error.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificates, certificateErr := readPEM(certificatePath)
	keys, keyErr := readPEM(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	if keys.keyCount != 1 {
		return tls.Certificate{}, fmt.Errorf("%s has %d private keys; expected 1", keyPath, keys.keyCount)
	}
	return tls.X509KeyPair(certificates.encoded, keys.encoded)
}
