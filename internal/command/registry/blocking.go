package registry

import (
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Blocking describes a command that the server repeats while its reply is null. Its Spec.Run never waits.
type Blocking struct {
	// Type is that of the awaited keys.
	Type rowformat.ValueType
	// HasLeadingTimeout means that the timeout is the first argument instead of the last.
	HasLeadingTimeout bool
	// HasDestination means that the last key is not awaited.
	HasDestination bool
}

// KeysBeforeTimeout are the keys of BLPOP and BZPOPMIN.
var KeysBeforeTimeout = KeyRange{FirstKey: 1, LastKey: -2, KeyStep: 1}

// AttachTo sets spec.Blocking, and returns spec.
func (b Blocking) AttachTo(spec *Spec) *Spec {
	spec.Blocking = &b
	return spec.MarkValueReply()
}

// NewBlockingMultiPop returns BLMPOP or BZMPOP for the function of its non-blocking form.
func NewBlockingMultiPop(name string, valueType rowformat.ValueType, ends EndNames, run func(tx Transaction, arguments, keys, options [][]byte) error) *Spec {
	spec := NewMultiPopKeys(2).NewSpec(name, -5, "write blocking", func(tx Transaction, arguments, keys, options [][]byte) error {
		if _, _, err := ends.ParseMultiPop(options); err != nil {
			return err
		}
		if err := CheckTimeout(tx, arguments[1]); err != nil {
			return err
		}
		return run(tx, arguments, keys, options)
	})
	return Blocking{Type: valueType, HasLeadingTimeout: true}.AttachTo(spec)
}

// StartBlockingPop is OpenFirstNonEmpty for "key [key ...] timeout". It starts a reply of replyLength elements with the
// key that has members. opened is the zero value if there is none, and after an error.
func StartBlockingPop[C collection.Collection](tx Transaction, open func(Transaction, []byte) (C, error), arguments [][]byte, replyLength int) (opened C, key []byte, err error) {
	if err := CheckTimeout(tx, arguments[len(arguments)-1]); err != nil {
		return opened, nil, err
	}
	found, index, err := OpenFirstNonEmpty(tx, open, arguments[1:len(arguments)-1])
	if err != nil || index < 0 {
		return opened, nil, err
	}
	tx.GetReply().WriteArrayHeader(replyLength)
	tx.GetReply().WriteBulk(arguments[1+index])
	return found, arguments[1+index], nil
}
