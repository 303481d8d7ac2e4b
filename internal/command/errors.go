package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var (
	errTokenTooLarge = registry.NewLimitError("token", rowformat.MaxKeyBytes, "bytes (4 KiB)")
	errRequestSize   = registry.NewLimitError("request", MaxRequestBytes, "bytes (4 MiB)")
	errEmptyCount    = registry.NewLimitError("reply", registry.MaxEmptyCount, "empty values")
	errReplySize     = registry.NewLimitError("reply", registry.MaxReplyBytes, "bytes (4 MiB)")
	errRewrittenSize = registry.NewLimitError("transaction", MaxRewrittenBytes, "bytes (16 MiB) of stored values that it extends or whose expiry it sets")
	errCopiedSize    = registry.NewLimitError("transaction", maxCopiedBytes, "bytes (16 MiB) of values of which it reads or replaces a part and of pages of collections, counting 16 KiB for each INCRBYFLOAT")
	errWriteKeyCount = registry.NewLimitError("write or transaction", MaxWriteKeys, "keys")
	errNamedKeyCount = registry.NewLimitError("transaction", MaxTransactionKeys, "keys")
	errReadKeyCount  = registry.NewLimitError("read", MaxReadKeys, "keys")
	errCounterCount  = registry.NewLimitError("transaction", maxWriteCounters, "counters")
	errRefundCount   = registry.NewLimitError("ONEXPIRE", rowformat.MaxRefunds, "counters per key")
)
