package command

// BytesPerCostUnit is the payload that costs about as much as one key.
const BytesPerCostUnit = 1024

// GetCost returns the work of the operation in units of a small command.
func (o *Operation) GetCost() int { return max(len(o.Keys), 1) + len(o.Payload)/BytesPerCostUnit }
