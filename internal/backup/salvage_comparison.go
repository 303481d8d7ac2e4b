package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// printComparison orders each survivor and the backup in EarlierDirectory by their positions. Their times do not
// order them across an accepted step of the wall clocks.
func (s *salvage) printComparison(ctx context.Context, output io.Writer) error {
	earlier, err := openBackup(ctx, s.EarlierDirectory, nil, output)
	if err != nil {
		return err
	}
	defer earlier.closeFiles()
	if earlier.Cut == nil || earlier.Bootstrap != s.bootstrap {
		return errors.New("it is a salvage, or from another cluster or an earlier release")
	}
	positions := earlier.Cut.Positions
	if earlier.recovery != nil {
		positions = earlier.recovery.positions
	}
	for _, survivor := range s.Survivors {
		position, isInBackup := positions[survivor.Partition]
		switch {
		case !isInBackup || len(survivor.Slots) == 0:
		case survivor.Extent.Complete.IsBefore(position):
			fmt.Fprintf(output, "partition %d: the backup of --fill-from is later than %s\n", survivor.Partition, survivor.Node)
		default:
			fmt.Fprintf(output, "partition %d: %s has every write of the backup of --fill-from\n", survivor.Partition, survivor.Node)
		}
	}
	return nil
}
