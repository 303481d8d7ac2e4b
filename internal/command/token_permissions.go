package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// All users share the names of tokens, so that a write takes effect at most once whichever user retries it.

var errTokenOwner = errors.New("NOPERM No permissions to access this token, which belongs to another user")

var errTokenName = errors.New("NOPERM No permissions to resolve this token, which matches none of the user's key_patterns; " +
	"retry the write with it instead, or use tokens that match")

// checkResolvedToken returns an error if the user may not send RESOLVE for token, which can abort the write of any user.
func (k *KeyPermissions) checkResolvedToken(token []byte) error {
	if !k.PermitsKey(token) {
		return errTokenName
	}
	return nil
}

// mayAccessToken reports whether the program's user may learn the outcome in a stored record.
func (p *program) mayAccessToken(token *rowformat.TokenRecord) bool {
	isAbortedForAll := !token.HasReply() && token.Owner == 0
	return !p.permissions.isRestricted() || isAbortedForAll || p.permissions.owner.Matches(token.Owner)
}

// overridesAbort reports whether token is from the RESOLVE of another user, who may access none of the program's keys.
func (p *program) overridesAbort(token *rowformat.TokenRecord) bool {
	if !token.IsPartialAbort() || p.permissions.owner.Matches(token.Owner) {
		return false
	}
	keys := p.listNamedKeys()
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key []byte) bool { return matchAnyPattern(token.AbortedPatterns, key) })
}

// mayHideForgottenRecord reports whether token is another user's partial abort, which may have followed an expired record.
func (x *executor) mayHideForgottenRecord(token *rowformat.TokenRecord, ageSeconds int64) bool {
	return token.IsPartialAbort() && !x.program.permissions.isRestricted() && x.mayBeForgotten(ageSeconds, order.Milliseconds(x.getTokenBound().CreatedAt))
}

// storeAbort aborts the token for the writes that the user of a RESOLVE may cancel. previous is absent, or a partial abort.
func (x *executor) storeAbort(previous *rowformat.TokenRecord) {
	var abort rowformat.TokenRecord
	if permissions := &x.program.permissions; permissions.isRestricted() {
		abort.AbortedPatterns = slices.Concat(previous.AbortedPatterns, permissions.patterns)
		slices.SortFunc(abort.AbortedPatterns, bytes.Compare)
		if abort.AbortedPatterns = slices.CompactFunc(abort.AbortedPatterns, bytes.Equal); len(abort.AbortedPatterns) == len(previous.AbortedPatterns) {
			return
		}
	}
	x.storeToken(abort, previous)
}
