package promises

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// transfer is all attempts with one ID.
type transfer struct {
	*ledgerAccess
	attempts, resolves []*operation
	// versions has, for each account whose final journal has the ID, the journal's length after the transfer.
	versions map[account]int
	vertex   *vertex
}

// accountHistory is the sequence of an account's versions, from its final journal. transfers[n] creates balances[n+1].
type accountHistory struct {
	journal   string
	transfers []*transfer
	balances  []int64
}

type ledgerChecker struct {
	violations
	graph     precedenceGraph
	transfers map[string]*transfer
	accounts  map[account]*accountHistory
	vertices  map[*operation]*vertex
}

// getAccountState returns what a successful read saw in the account with the given index.
func (o *operation) getAccountState(index int) (journal string, balance int64) {
	journal = o.getValue(2 * index)
	elements, _ := o.reply.([]any)[2*index].([]any)
	for _, element := range elements {
		journal += fmt.Sprint(element)
	}
	balance, _ = strconv.ParseInt(o.getValue(2*index+1), 10, 64) // A missing key is zero.
	return journal, balance
}

// checkLedgers checks that the transfers and reads in operations are strictly serializable. finalReads cover every
// account after the last write. Each of backupReads is a ledger of a restored backup, with the times of that backup.
func checkLedgers(v violations, operations, finalReads, backupReads []*operation) {
	c := &ledgerChecker{violations: v, transfers: map[string]*transfer{}, accounts: map[account]*accountHistory{}, vertices: map[*operation]*vertex{}}
	h := &history{operations: operations}
	for _, o := range h.selectOperations(kindTransfer) {
		if c.transfers[o.id] == nil {
			c.transfers[o.id] = &transfer{ledgerAccess: o.ledger, versions: map[account]int{}}
		}
		c.transfers[o.id].attempts = append(c.transfers[o.id].attempts, o)
	}
	for _, o := range h.selectOperations(kindTransferResolve) {
		if t := c.transfers[o.id]; t != nil && o.isSuccess() {
			t.resolves = append(t.resolves, o)
		}
	}
	for _, o := range finalReads {
		c.loadFinalJournals(o)
	}
	for _, t := range c.transfers {
		c.checkTransfer(t)
	}
	for _, t := range c.transfers {
		c.checkRejections(t)
		for a, version := range t.versions {
			if version > 1 {
				c.accounts[a].transfers[version-2].vertex.addSuccessor(t.vertex)
			}
		}
	}
	for _, o := range h.selectOperations(kindLedgerRead) {
		if o.isSuccess() {
			c.addRead(o, c.findReadVersions(o))
		}
	}
	for _, o := range backupReads {
		c.checkBackupRead(o)
	}
	c.addPipelineOrder(operations)
	if cycle := c.graph.findCycle(); cycle != nil {
		v.addViolation("strict serializability", "each must precede the next, and the last the first: %v", cycle)
	}
}

func (c *ledgerChecker) loadFinalJournals(read *operation) {
	for index, a := range read.ledger.accounts {
		journal, _ := read.getAccountState(index)
		h := &accountHistory{balances: []int64{0}}
		c.accounts[a] = h
		for id := range slices.Chunk([]byte(journal), idLength) {
			switch t := c.transfers[string(id)]; {
			case t == nil || !slices.Contains(t.accounts, a):
				c.addViolation("only written values", "%s has %q", a.journalKey, id)
			case t.versions[a] != 0:
				c.addViolation("at most once", "%s repeats %v", a.journalKey, t.attempts)
			default:
				h.balances = append(h.balances, h.balances[len(h.transfers)]+t.amounts[slices.Index(t.accounts, a)])
				h.journal, h.transfers = h.journal+string(id), append(h.transfers, t)
				t.versions[a] = len(h.transfers)
			}
		}
	}
}

// checkTransfer compares the replies of t with the final journals, and gives it a vertex if it took effect.
func (c *ledgerChecker) checkTransfer(t *transfer) {
	start, end, isAborted := infiniteTime, infiniteTime, false
	var replies []any
	var candidates []*operation
	for _, o := range t.attempts {
		if isAborted = isAborted || o.getOutcome() == outcomeRejected; o.canTakeEffect() {
			start, candidates = min(start, o.sent), append(candidates, o)
		}
		if o.isSuccess() {
			end, replies = min(end, o.received), append(replies, o.reply)
		}
	}
	for _, o := range t.resolves {
		if o.getValue(0) == "committed" {
			end, replies = min(end, o.received), append(replies, o.reply.([]any)[1])
		} else {
			isAborted = true
		}
	}
	if len(t.versions) == 0 {
		if len(replies) > 0 {
			c.addViolation("durability", "no final journal has %v %v", t.attempts, t.resolves)
		}
		return
	}
	if t.vertex = c.graph.addVertex(t.attempts, start, end); len(candidates) == 1 {
		c.vertices[candidates[0]] = t.vertex
	}
	switch {
	case len(t.versions) < len(t.accounts):
		c.addViolation("atomicity", "only the final journals of %v have %v", t.versions, t.attempts)
	case len(candidates) == 0:
		c.addViolation("refusals have no effect", "%v", t.attempts)
	case isAborted:
		c.addViolation("a token is settled once", "the final journals have %v %v", t.attempts, t.resolves)
	case t.isConditional && c.accounts[t.accounts[0]].balances[t.versions[t.accounts[0]]] < minBalance:
		c.addViolation("CHECK", "the balance fell below %d: %v", minBalance, t.attempts)
	default:
		c.checkTransferReplies(t, replies)
	}
}

func (c *ledgerChecker) checkTransferReplies(t *transfer, replies []any) {
	var expected []any
	for _, a := range t.accounts {
		length := t.versions[a]
		if !t.hasLists {
			length *= idLength
		}
		expected = append(expected, int64(length), c.accounts[a].balances[t.versions[a]])
	}
	for _, reply := range replies {
		if actual, _ := reply.([]any); !reflect.DeepEqual(actual[max(0, len(actual)-len(expected)):], expected) {
			c.addViolation("the reply of the first execution", "expected %v: %v %v", expected, t.attempts, t.resolves)
		}
	}
}

// checkRejections requires each -CHECKFAILED to have an insufficient balance between the first attempt and the reply.
func (c *ledgerChecker) checkRejections(t *transfer) {
	h := c.accounts[t.accounts[0]]
	start := slices.MinFunc(t.attempts, func(a, b *operation) int { return cmp.Compare(a.sent, b.sent) }).sent
	for _, o := range t.attempts {
		if o.getErrorCode() != "CHECKFAILED" {
			continue
		}
		first, last := h.findVersionRange(start, o.received)
		if !t.isConditional || first > last || slices.Min(h.balances[first:last+1])+t.amounts[0] >= minBalance {
			c.addViolation("CHECK", "versions %d to %d have a sufficient balance: %v", first, last, o)
		}
	}
}

// findVersionRange returns the first and the last version that can have been current between start and end.
func (h *accountHistory) findVersionRange(start, end time.Duration) (first, last int) {
	last = len(h.transfers)
	for index, t := range h.transfers {
		if t.vertex.end < start {
			first = index + 1
		}
		if t.vertex.start > end {
			last = min(last, index)
		}
	}
	return first, last
}

// findReadVersions returns the version of each account that read saw, and checks that they have only whole transfers.
func (c *ledgerChecker) findReadVersions(read *operation) map[account]int {
	versions := map[account]int{}
	for index, a := range read.ledger.accounts {
		journal, balance := read.getAccountState(index)
		switch h, version := c.accounts[a], len(journal)/idLength; {
		case version > len(h.transfers) || journal != h.journal[:version*idLength]:
			c.addViolation("one order for all observers", "%s ends as %q: %v", a.journalKey, h.journal, read)
		case balance != h.balances[version]:
			c.addViolation("atomicity", "%s is %d, expected %d after %d transfers: %v", a.balanceKey, balance, h.balances[version], version, read)
		default:
			versions[a] = version
		}
	}
	for a, version := range versions {
		for _, t := range c.accounts[a].transfers[:version] {
			for _, other := range t.accounts {
				if otherVersion, isRead := versions[other]; isRead && otherVersion < t.versions[other] {
					c.addViolation("atomicity", "%s has %s, but %s does not: %v", a.journalKey, t.attempts[0].id, other.journalKey, read)
					return nil
				}
			}
		}
	}
	return versions
}

// addRead orders read after the transfers that it saw, and before the next one of each account.
func (c *ledgerChecker) addRead(read *operation, versions map[account]int) {
	added := c.graph.addVertex(read, read.sent, read.received)
	c.vertices[read] = added
	for a, version := range versions {
		transfers := c.accounts[a].transfers
		if version > 0 {
			transfers[version-1].vertex.addSuccessor(added)
		}
		if version < len(transfers) {
			added.addSuccessor(transfers[version].vertex)
		}
	}
}

func (c *ledgerChecker) checkBackupRead(read *operation) {
	for a, version := range c.findReadVersions(read) {
		if first, last := c.accounts[a].findVersionRange(read.sent, read.received); version < first || version > last {
			c.addViolation("a backup has the acknowledged writes", "%s has %d transfers, expected %d to %d: %v", a.journalKey, version, first, last, read)
		}
	}
}

// addPipelineOrder orders the operations of each pipeline that share an account. A pipeline is contiguous in operations.
func (c *ledgerChecker) addPipelineOrder(operations []*operation) {
	for index, later := range operations {
		for _, earlier := range operations[index-later.batchIndex : index] {
			from, to := c.vertices[earlier], c.vertices[later]
			if from != nil && to != nil && slices.ContainsFunc(earlier.ledger.accounts, func(a account) bool { return slices.Contains(later.ledger.accounts, a) }) {
				from.addSuccessor(to)
			}
		}
	}
}
