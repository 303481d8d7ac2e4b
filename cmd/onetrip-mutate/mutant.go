package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// mutation replaces the only occurrence of original in file, after which test must fail.
type mutation struct {
	name                  string
	file                  string // relative to internal/
	original, replacement string
	test                  string // a package under internal/, a dot and a test function
}

func (m mutation) getPath(root string) string { return filepath.Join(root, "internal", m.file) }

// getID returns a hash of the source change.
func (m mutation) getID() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", m.file, m.original, m.replacement))
	return hex.EncodeToString(hash[:8])
}

// splitTest returns the test's package, relative to the repository's root, and its function.
func (m mutation) splitTest() (packagePath, testName string) {
	packagePath, testName, _ = strings.Cut(m.test, ".")
	return "./internal/" + packagePath, testName
}

// isSimulated reports whether the test needs the deterministic runtime to have the same result in every run.
func (m mutation) isSimulated() bool { return strings.HasPrefix(m.test, "testing/nodesim.") }

// readSource returns the content of the file without and with the mutation.
func (m mutation) readSource(root string) (source, mutated string, err error) {
	content, err := os.ReadFile(m.getPath(root))
	if err != nil {
		return "", "", err
	}
	source = string(content)
	if count := strings.Count(source, m.original); count != 1 {
		return "", "", fmt.Errorf("%s has %d occurrences of %q; expected 1", m.file, count, m.original)
	}
	return source, strings.Replace(source, m.original, m.replacement, 1), nil
}
