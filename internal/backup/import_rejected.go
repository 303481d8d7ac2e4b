package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// rejectDependentKeys rejects each key whose refund may go to a rejected entry. If it were stored and expired,
// the import of the corrected entry would overwrite its refund. It also rejects a key with a refund that a rejected
// entry may cancel. The rows must be flushed.
func (s *importSink) rejectDependentKeys() error {
	if !s.hasRejectedObject {
		return nil
	}
	slices.Sort(s.rejectedNames)
	slices.Sort(s.laterNames)
	s.rows.omittedNames = map[string]bool{}
	for segment := range segmentCount {
		if err := s.rejectDependentKeysOf(segment); err != nil {
			return err
		}
	}
	return nil
}

// mayBeReplaced reports whether the correction of a rejected line may replace the valid line of name.
func (s *importSink) mayBeReplaced(name []byte) bool {
	return s.rejectedNames.hasName(name) || s.hasUnidentifiedLine && !s.laterNames.hasName(name)
}

func (s *importSink) rejectDependentKeysOf(segment int) error {
	var missingCounters, duplicateNames []string
	dependents, isStored := map[string][]string{}, map[string]bool{}
	err := s.rows.scanKeys(segment, func(key rowformat.Key, _ rowformat.Row) error {
		if len(key.Refunds) > 0 && s.mayBeReplaced(key.Name) {
			duplicateNames = append(duplicateNames, string(key.Name))
		}
		for _, refund := range key.Refunds {
			dependents[string(refund.Counter)] = append(dependents[string(refund.Counter)], string(key.Name))
		}
		return nil
	})
	if err != nil || len(dependents) == 0 {
		return err
	}
	err = s.rows.scanKeys(segment, func(key rowformat.Key, _ rowformat.Row) error {
		if dependents[string(key.Name)] != nil && !s.mayBeReplaced(key.Name) {
			isStored[string(key.Name)] = true
		}
		return nil
	})
	for _, name := range duplicateNames {
		err = errors.Join(err, s.omitKey(name, errors.New("it has a refund, and a listed line may have the same key; import them together, in their order")))
	}
	for counter := range dependents {
		if !isStored[counter] {
			missingCounters = append(missingCounters, counter)
		}
	}
	slices.Sort(missingCounters)
	for ; len(missingCounters) > 0; missingCounters = missingCounters[1:] {
		counter := missingCounters[0]
		for _, name := range dependents[counter] {
			if err == nil && !s.rows.omittedNames[name] {
				missingCounters = append(missingCounters, name)
				err = s.omitKey(name, fmt.Errorf("its counter %.256q may be among the listed entries; import them together", counter))
			}
		}
	}
	return err
}

func (s *importSink) omitKey(name string, reason error) error {
	s.rows.omittedNames[name] = true
	s.ImportedCount--
	return s.rejectEntry(formatKeyLocation(name), reason)
}
