package command

// BytesPerCostUnit is the payload that costs about as much as one key.
const BytesPerCostUnit = 1024

// partitionReadCost is that of a page of SCAN, which examines up to maxScanCount rows.
const partitionReadCost = maxScanCount / 8

// GetCost returns the work of the operation in units of a small command.
func (o *Operation) GetCost() int {
	if o.Kind == KindPartitionRead {
		return partitionReadCost * (1 + len(o.Payload)/BytesPerCostUnit)
	}
	return max(len(o.Keys), 1) + len(o.Payload)/BytesPerCostUnit
}
