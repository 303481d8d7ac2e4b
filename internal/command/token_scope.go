package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// From cluster version 2 on, the record of a write by a user with key patterns has a scope: its owner's commands, and those that name
// a key which matches the patterns. Any other write with that token runs, and its row keeps the earlier records.
// A retry names the keys of its first attempt, so it is within the scope of that record whichever user sends it.

var errTokenScope = errors.New("ERR a user with key_patterns has committed a write with this token, and may not access this key; " +
	"resolve it with a key of that write, or retry your write")

// setTokenScopeKey adds the key of RESOLVE or TOKEN to the program, whose instructions must be complete.
func (p *program) setTokenScopeKey(key []byte) {
	if key == nil {
		return
	}
	if _, isNamed := p.table.findKey(key, order.HashKey(key)); !isNamed || len(p.added.channels.hashes) > 0 { // The table may have a channel.
		p.tokenScopeKey = key
	}
}

// serializeRetention serializes the retention. The value -1, which no other payload has, announces tokenScopeKey and the real one.
func (p *program) serializeRetention(c *codec.Coder) {
	const scopeKeyMarker = -1
	base, first := order.ConvertDuration(DefaultTokenRetention), p.retention
	if p.tokenScopeKey != nil {
		first = scopeKeyMarker
	}
	if codec.Signed(c, &first, base); first == scopeKeyMarker {
		codec.Bytes(c, &p.tokenScopeKey)
		codec.Signed(c, &p.retention, base)
	} else {
		p.retention = first
	}
}

// isWithinScope reports whether record applies to the program. A write without keys is within the scope of its own first attempt, and of any abort.
func (p *program) isWithinScope(record *rowformat.TokenRecord) bool {
	if len(record.OwnerPatterns) == 0 || p.permissions.owner.Matches(record.Owner) {
		return true
	}
	keys := p.listNamedKeys()
	if p.tokenScopeKey != nil {
		keys = append(keys, p.tokenScopeKey)
	}
	if len(keys) == 0 {
		return !record.HasReply() || p.isSingle(registry.OpcodeResolve) || p.matchesToken(record)
	}
	return slices.ContainsFunc(keys, func(key []byte) bool { return matchAnyPattern(record.OwnerPatterns, key) })
}

// selectRecord returns the record among those of a stored token that answers the program's write, or false if that may run.
func (p *program) selectRecord(token *rowformat.TokenRecord) (_ rowformat.TokenRecord, isDecisive bool) {
	if !token.IsScoped() {
		return *token, !p.overridesAbort(token)
	}
	records := slices.DeleteFunc(token.ListRecords(), func(record rowformat.TokenRecord) bool { return !p.isWithinScope(&record) })
	if len(records) == 0 {
		return rowformat.TokenRecord{}, false
	}
	isRetry := func(record rowformat.TokenRecord) bool { return record.HasReply() && p.matchesToken(&record) }
	hasReply := func(record rowformat.TokenRecord) bool { return record.HasReply() }
	index := slices.IndexFunc(records, isRetry)
	if index < 0 { // -ABORTED would deny a write that has run.
		index = max(slices.IndexFunc(records, hasReply), 0)
	}
	return records[index], true
}

// addScope completes the new record of the program's token. previous is the result of findToken.
func (x *executor) addScope(token, previous *rowformat.TokenRecord) {
	if previous.IsScoped() {
		// The row lasts as long as each record. It is a compact one, which the bound must not cover yet.
		lastDeadline := max(token.Deadline, previous.Deadline)
		token.Deadline = max(lastDeadline+x.computeBoundLead(token.CreatedAt), order.Milliseconds(x.getTokenBound().Deadline))
		token.EarlierRecords = previous.EncodeRecords()
	} else if previous.IsPartialAbort() || x.GetClusterVersion() < 2 || x.program.isSingle(registry.OpcodeResolve) {
		return
	}
	token.OwnerPatterns = x.program.permissions.patterns
}

// resolveScopedToken is resolveToken for a token with IsScoped. It never replies "aborted" once any write with the token has committed.
func (x *executor) resolveScopedToken(token *rowformat.TokenRecord, ageSeconds int64) {
	p, records := x.program, token.ListRecords()
	committed := slices.DeleteFunc(slices.Clone(records), func(record rowformat.TokenRecord) bool { return !record.IsCommitted })
	// The key selects among committed records. Another user's record precedes one without a scope, whose write named none of its keys.
	index := slices.IndexFunc(committed, func(record rowformat.TokenRecord) bool { return p.mayAccessToken(&record) && p.isWithinScope(&record) })
	isForeignFailure := func(record rowformat.TokenRecord) bool { return record.IsFailed && !p.mayAccessToken(&record) }
	switch {
	case index >= 0:
		x.reply.WriteConstant(replyCommittedPrefix)
		x.reply.WriteEncoded(committed[index].Reply)
	case len(committed) > 0 && !p.permissions.isRestricted():
		x.reply.WriteError(errTokenScope)
	case len(committed) > 0:
		x.reply.WriteError(errTokenOwner)
	case slices.ContainsFunc(records, p.isSettledBy):
		x.reply.WriteConstant(replyAborted)
	case slices.ContainsFunc(records, isForeignFailure):
		x.reply.WriteError(errTokenOwner)
	case !slices.ContainsFunc(records, p.isFailureWithinScope) && x.mayBeForgotten(ageSeconds, order.Milliseconds(x.getTokenBound().CreatedAt)):
		x.reply.WriteConstant(replyForgotten) // The records may have followed an expired one.
	default:
		x.storeToken(rowformat.TokenRecord{}, token)
		x.reply.WriteConstant(replyAborted)
	}
}

// isSettledBy reports whether record, which has not committed, already refuses every write, and the user of a RESOLVE may access it.
func (p *program) isSettledBy(record rowformat.TokenRecord) bool {
	return p.mayAccessToken(&record) && (len(record.OwnerPatterns) == 0 || slices.EqualFunc(record.OwnerPatterns, p.permissions.patterns, bytes.Equal))
}

func (p *program) isFailureWithinScope(record rowformat.TokenRecord) bool {
	return record.IsFailed && p.isWithinScope(&record)
}
