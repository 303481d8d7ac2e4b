package admin

import (
	"strings"
	"testing"
)

func TestTieOfDigestsNamesAllSitesThatAnswered(t *testing.T) {
	// Each character is the digest of a site, and "-" is no answer.
	for digests, expected := range map[string]struct{ differingSites, groups string }{
		"111":   {"", "a, b, c"},
		"121":   {"b", "a, c against b"},
		"-12":   {"bc", "b against c"},
		"12213": {"abcde", "a, d against b, c against e"},
		"1223-": {"ad", "a against b, c against d"},
	} {
		var p PartitionDigests
		for index, digest := range digests {
			replica := ReplicaDigest{Site: string(rune('a' + index)), Digest: string(digest)}
			if digest == '-' {
				replica.Digest, replica.Error = "", "no answer"
			}
			p.Replicas = append(p.Replicas, replica)
		}
		if _, sites, _ := p.CompareReplicas(); strings.Join(sites, "") != expected.differingSites || p.FormatGroups() != expected.groups {
			t.Errorf("digests %s differ at %v with the groups %q, expected %+v", digests, sites, p.FormatGroups(), expected)
		}
	}
}
