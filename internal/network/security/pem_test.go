package security

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.pem")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func createAuthorityText(t *testing.T) (certificate, key string) {
	directory := newTestCluster(t).CertificateDirectory
	return string(readFile(t, GetAuthorityPath(directory))), string(readFile(t, filepath.Join(directory, "ca.key")))
}

func encodeUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text) // It replaces invalid input.
	return encoded
}

func TestConcatenatedPEMFilesAreUsedWhole(t *testing.T) {
	first, firstKey := createAuthorityText(t)
	second, _ := createAuthorityText(t)
	expected := x509.NewCertPool()
	expected.AppendCertsFromPEM([]byte(first + second))
	for name, saveText := range map[string]func(string) string{
		"byte-order mark":    func(text string) string { return "\ufeff" + text },
		"UTF-16":             encodeUTF16,
		"CRLF":               strings.NewReplacer("\n", "\r\n").Replace,
		"CR":                 strings.NewReplacer("\n", "\r").Replace,
		"no final line feed": strings.TrimSpace,
		"white space":        func(text string) string { return "\t" + strings.ReplaceAll(text, "\n", " \n\n  ") },
		"comments":           func(text string) string { return "-----------\nsubject=CN=Example\n" + text + "# end" },
	} {
		t.Run(name, func(t *testing.T) {
			if actual, err := loadAuthorities(writeTemporaryFile(t, saveText(first)+saveText(second))); err != nil || !actual.Equal(expected) {
				t.Errorf("loadAuthorities returned the error %v, or a pool without both CAs", err)
			}
			path := writeTemporaryFile(t, saveText(first)+saveText(second)+saveText(firstKey))
			if pair, err := LoadKeyPair(path, path); err != nil || len(pair.Certificate) != 2 {
				t.Errorf("LoadKeyPair returned %d certificates and the error %v; expected 2", len(pair.Certificate), err)
			}
		})
	}
}

func TestDamagedPEMBlockIsRefused(t *testing.T) {
	intact, key := createAuthorityText(t)
	other, otherKey := createAuthorityText(t)
	lines := strings.SplitAfter(other, "\n")
	block, _ := pem.Decode([]byte(other))
	block.Bytes[len(block.Bytes)-1] ^= 1
	for name, test := range map[string]struct{ text, expected string }{
		"no first line":     {strings.Join(lines[1:], ""), "truncated or damaged"},
		"no last lines":     {strings.Join(lines[:3], ""), "truncated or damaged"},
		"no first hyphen":   {other[1:], "truncated or damaged"},
		"no last hyphen":    {other[:len(other)-2] + "\n", "truncated or damaged"},
		"invalid base64":    {lines[0] + "!" + strings.Join(lines[1:], ""), "truncated or damaged"},
		"a missing line":    {lines[0] + strings.Join(lines[2:], ""), "certificate is damaged"},
		"a changed bit":     {string(pem.EncodeToMemory(block)), "certificate is damaged"},
		"another type":      {strings.ReplaceAll(other, "CERTIFICATE", "TRUSTED CERTIFICATE"), `the type "TRUSTED CERTIFICATE"`},
		"an encrypted key":  {strings.ReplaceAll(otherKey, "PRIVATE", "ENCRYPTED PRIVATE"), "key is encrypted"},
		"DER":               {string(block.Bytes), "is binary"},
		"UTF-16 with UTF-8": {encodeUTF16(other), "UTF-16"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, content := range []string{intact + test.text, test.text + intact} {
				_, err := loadAuthorities(writeTemporaryFile(t, content))
				testutil.RequireError(t, err, test.expected)
				_, err = LoadKeyPair(writeTemporaryFile(t, content), writeTemporaryFile(t, key))
				testutil.RequireError(t, err, test.expected)
			}
		})
	}
	_, err := LoadKeyPair(writeTemporaryFile(t, intact), writeTemporaryFile(t, key+otherKey))
	testutil.RequireError(t, err, "has 2 private keys")
	_, err = loadAuthorities(writeTemporaryFile(t, "\n\n"+other[1:]))
	testutil.RequireError(t, err, "input.pem: line 3: ")
}
