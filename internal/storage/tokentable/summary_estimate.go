package tokentable

import (
	"math"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// CorrectEstimates reads the records of each segment whose manifest lacks the earliest creation time, unless
// an earlier call has. ListSummaries then reports that time.
func (v *View) CorrectEstimates() error {
	earliest := map[*segment]int64{}
	for _, r := range v.runs {
		if !r.segment.isEstimated || r.segment.scannedMinCreatedAt.Load() != nil {
			continue
		}
		minCreatedAt, isListed := earliest[r.segment]
		if !isListed {
			minCreatedAt = math.MaxInt64
		}
		err := mergeRuns([]*run{r}, nil, nil, func(_, value []byte) bool {
			if len(value) > 0 {
				minCreatedAt = min(minCreatedAt, rowformat.DecodeTokenLifetime(value).CreatedAt)
			}
			return true
		})
		if err != nil {
			return err
		}
		earliest[r.segment] = minCreatedAt
	}
	for s, minCreatedAt := range earliest {
		s.scannedMinCreatedAt.Store(&minCreatedAt)
	}
	return nil
}

func (s *segment) getCorrectedSummary() rowformat.TokenSummary {
	summary := s.summary
	if scanned := s.scannedMinCreatedAt.Load(); scanned != nil {
		summary.MinCreatedAt = min(summary.MinCreatedAt, *scanned)
	}
	return summary
}
