package admin

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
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
}

// Check returns an error if two replicas of a partition differ, or fewer than a majority answered.
func (v *Verification) Check() error {
	var err error
	for _, p := range v.Partitions {
		digests, answerCount := map[string]bool{}, 0
		for _, replica := range p.Replicas {
			if replica.Error == "" {
				digests[replica.Digest] = true
				answerCount++
			}
		}
		if len(digests) > 1 {
			err = errors.Join(err, fmt.Errorf("partition %d: replicas differ at position %v", p.ID, p.Position))
		} else if answerCount < knowledge.GetMajority(len(p.Replicas)) {
			err = errors.Join(err, fmt.Errorf("partition %d: only %d of %d replicas answered", p.ID, answerCount, len(p.Replicas)))
		}
	}
	return err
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
