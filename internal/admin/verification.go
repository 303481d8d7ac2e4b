package admin

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Verification holds the digests of every replica of a cluster.
type Verification struct {
	Partitions []PartitionDigests `json:"partitions"`
}

// PartitionDigests holds the digests of a partition's replicas at one position.
type PartitionDigests struct {
	ID       int             `json:"id"`
	Position order.Position  `json:"position"`
	Replicas []ReplicaDigest `json:"replicas"`
}

// ReplicaDigest is one replica's digest, or the reason that there is none.
type ReplicaDigest struct {
	Site     string `json:"site"`
	Digest   string `json:"digest,omitempty"`
	KeyCount int64  `json:"key_count"`
	Error    string `json:"error,omitempty"`
	// IsHalted means that there is no digest because a difference was found earlier.
	IsHalted bool `json:"is_halted,omitempty"`
}

// ComparisonStatus is the state of the background comparison of a partition's replicas.
type ComparisonStatus struct {
	// LastComparisonTime is the end of the last range of rows, and LastPassTime that of the last pass over all.
	LastComparisonTime time.Time `json:"last_comparison_time,omitzero"`
	LastPassTime       time.Time `json:"last_pass_time,omitzero"`
	// DifferingSites are those of CompareReplicas. A whole pass without a difference clears it,
	// except for a site whose replica is still halted.
	DifferingSites []string `json:"differing_sites,omitempty"`
}

// CompareReplicas returns the index of a replica with the most common digest, the sites that have
// another digest, and whether a majority of the replicas answered. If several digests are the most common,
// all sites that answered differ.
func (p *PartitionDigests) CompareReplicas() (commonIndex int, differingSites []string, hasMajority bool) {
	counts, commonCount := p.countDigests(), 0
	for index, replica := range p.Replicas {
		if replica.Error == "" && counts[replica.Digest] > commonCount {
			commonIndex, commonCount = index, counts[replica.Digest]
		}
	}
	isTie := false
	for digest, count := range counts {
		isTie = isTie || count == commonCount && digest != p.Replicas[commonIndex].Digest
	}
	for _, replica := range p.Replicas {
		if replica.Error == "" && (isTie || replica.Digest != p.Replicas[commonIndex].Digest) {
			differingSites = append(differingSites, replica.Site)
		}
	}
	return commonIndex, differingSites, p.countAnswers() >= knowledge.GetMajority(len(p.Replicas))
}

// FindSuspects returns the indexes of the replicas whose digest is rarer than another one, or, once a
// majority has answered, as rare.
func (p *PartitionDigests) FindSuspects() (indexes []int) {
	counts := p.countDigests()
	hasMajority := p.countAnswers() >= knowledge.GetMajority(len(p.Replicas))
	for index, replica := range p.Replicas {
		for digest, count := range counts {
			if own := counts[replica.Digest]; replica.Error == "" && digest != replica.Digest && (count > own || count == own && hasMajority) {
				indexes = append(indexes, index)
				break
			}
		}
	}
	return indexes
}

// FormatGroups lists the sites that answered, grouped by digest, as in "a, c against b".
func (p *PartitionDigests) FormatGroups() string {
	var groups []string
	indexes := map[string]int{}
	for _, replica := range p.Replicas {
		if replica.Error != "" {
			continue
		}
		if index, isListed := indexes[replica.Digest]; isListed {
			groups[index] += ", " + replica.Site
		} else {
			indexes[replica.Digest], groups = len(groups), append(groups, replica.Site)
		}
	}
	return strings.Join(groups, " against ")
}

func (p *PartitionDigests) countDigests() map[string]int {
	counts := map[string]int{}
	for _, replica := range p.Replicas {
		if replica.Error == "" {
			counts[replica.Digest]++
		}
	}
	return counts
}

// Check returns an error if two replicas of a partition differ, one has halted, or fewer than a majority answered.
func (v *Verification) Check() error {
	var err error
	for _, p := range v.Partitions {
		for _, replica := range p.Replicas {
			if replica.IsHalted {
				err = errors.Join(err, fmt.Errorf("partition %d: replicas differ: %s has halted", p.ID, replica.Site))
			}
		}
		if _, differingSites, hasMajority := p.CompareReplicas(); len(differingSites) > 0 {
			err = errors.Join(err, fmt.Errorf("partition %d: replicas differ at position %v: %s", p.ID, p.Position, p.FormatGroups()))
		} else if !hasMajority {
			err = errors.Join(err, fmt.Errorf("partition %d: only %d of %d replicas answered; no digest from %s%s",
				p.ID, p.countAnswers(), len(p.Replicas), strings.Join(p.listMissingSites(), ", "), p.formatFirstFailure()))
		}
	}
	return err
}

func (p *PartitionDigests) countAnswers() int { return len(p.Replicas) - len(p.listMissingSites()) }

func (p *PartitionDigests) listMissingSites() (sites []string) {
	for _, replica := range p.Replicas {
		if replica.Error != "" {
			sites = append(sites, replica.Site)
		}
	}
	return sites
}

func (p *PartitionDigests) formatFirstFailure() string {
	for _, replica := range p.Replicas {
		if replica.Error != "" {
			return fmt.Sprintf(" (%s: %s)", replica.Site, replica.Error)
		}
	}
	return ""
}

// WriteTable writes one row for each group of equal replicas, and one for each that did not answer.
func (v *Verification) WriteTable(output io.Writer) error {
	var text strings.Builder
	text.WriteString("Partition\tKeys\tDigest\tSites\n")
	for _, p := range v.Partitions {
		sites := map[string][]string{}
		for _, replica := range p.Replicas {
			sites[replica.Digest] = append(sites[replica.Digest], replica.Site)
		}
		for _, replica := range p.Replicas {
			if replica.Error != "" {
				fmt.Fprintf(&text, "%d\t-\tnot compared\t%s (%s)\n", p.ID, replica.Site, replica.Error)
			} else if group := sites[replica.Digest]; group[0] == replica.Site {
				fmt.Fprintf(&text, "%d\t%d\t%s\t%s\n", p.ID, replica.KeyCount, replica.Digest, strings.Join(group, ", "))
			}
		}
	}
	return writeAligned(output, text.String())
}
