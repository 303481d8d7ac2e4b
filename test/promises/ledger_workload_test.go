package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	kindTransfer        operationKind = "transfer"
	kindTransferResolve operationKind = "transfer resolve"
	kindLedgerRead      operationKind = "ledger read"
)

const (
	accountsPerLedger = 6
	// transfersPerLedger bounds the length of a journal. A new ledger then replaces the full one.
	transfersPerLedger = 120
	// activeLedgerCount is the number of ledgers in use. Each has half the load of the one before.
	activeLedgerCount = 8
	// minBalance is the lowest balance that a conditional transfer leaves.
	minBalance = -20
)

// account has two keys, in different slots. Each transfer appends its ID to the journal and changes the balance.
type account struct{ journalKey, balanceKey string }

type ledger struct {
	accounts []account
	// hasLists means that the journals are lists instead of strings.
	hasLists      bool
	transferCount int
}

// ledgerAccess is the part of an operation that the ledger's checker needs.
type ledgerAccess struct {
	accounts []account
	hasLists bool
	// amounts, of a transfer, has the change of each balance. The first is negative, and the sum is zero.
	amounts       []int64
	isConditional bool
}

type ledgerWorkload struct {
	*workload
	mutex   sync.Mutex
	active  [activeLedgerCount]*ledger
	ledgers []*ledger
}

// drawTag returns the hash tag of a random slot, or of one that is about to move.
func (w *ledgerWorkload) drawTag(random *rand.Rand) string {
	if tags := w.movingTags.Load(); tags != nil && random.IntN(3) == 0 {
		w.movingKeyCount.Add(1)
		return (*tags)[random.IntN(len(*tags))]
	}
	return fmt.Sprint("{", random.Uint32(), "}")
}

func (w *ledgerWorkload) drawLedger(random *rand.Rand, transferCount int) *ledger {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := 0
	for index < activeLedgerCount-1 && random.IntN(2) == 0 {
		index++
	}
	if w.active[index] == nil || w.active[index].transferCount >= transfersPerLedger {
		l := &ledger{hasLists: len(w.ledgers)%4 == 3}
		for number := range accountsPerLedger {
			name := fmt.Sprint(len(w.ledgers), ":", number)
			l.accounts = append(l.accounts, account{w.drawTag(random) + "journal:" + name, w.drawTag(random) + "balance:" + name})
		}
		w.active[index], w.ledgers = l, append(w.ledgers, l)
	}
	w.active[index].transferCount += transferCount
	return w.active[index]
}

// encodeExec returns the FCALL onetrip_exec of commands, each of which has one key as its first argument.
func encodeExec(commands ...[]string) []string {
	var keys, arguments []string
	for _, command := range commands {
		if !slices.Contains(keys, command[1]) {
			keys = append(keys, command[1])
		}
		arguments = append(append(arguments, fmt.Sprint(len(command)), command[0], fmt.Sprint(1+slices.Index(keys, command[1]))), command[2:]...)
	}
	return slices.Concat([]string{"FCALL", "onetrip_exec", fmt.Sprint(len(keys))}, keys, arguments)
}

// execScript runs the arguments of onetrip_exec.
const execScript = `local replies, index = {}, 1
while index <= #ARGV do
  local last = index + tonumber(ARGV[index])
  replies[#replies + 1] = redis.call(ARGV[index + 1], KEYS[tonumber(ARGV[index + 2])], unpack(ARGV, index + 3, last))
  index = last + 1
end
return replies`

// drawTransaction returns commands as a MULTI, an onetrip_exec or a script.
func drawTransaction(random *rand.Rand, commands ...[]string) [][]string {
	switch random.IntN(3) {
	case 0:
		return wrapTransaction(commands...)
	case 1:
		return [][]string{encodeExec(commands...)}
	}
	return [][]string{append([]string{"EVAL", execScript}, encodeExec(commands...)[2:]...)}
}

// newTransfer returns a transaction whose last replies are the journal's length and the balance of each account.
func (w *ledgerWorkload) newTransfer(random *rand.Rand) *operation {
	l := w.drawLedger(random, 1)
	access := &ledgerAccess{accounts: shuffleElements(random, l.accounts)[:2+random.IntN(2)], hasLists: l.hasLists,
		amounts: []int64{0}, isConditional: random.IntN(3) == 0}
	for range access.accounts[1:] {
		amount := 1 + random.Int64N(9)
		access.amounts = append(access.amounts, amount)
		access.amounts[0] -= amount
	}
	o := &operation{kind: kindTransfer, id: w.createID(), ledger: access, hasToken: random.IntN(2) == 0}
	var commands [][]string
	if o.hasToken {
		o.keys = []string{[]string{access.accounts[0].journalKey, w.drawTag(random)}[random.IntN(2)]}
		commands = append(commands, []string{"TOKEN", o.keys[0], o.id})
	}
	if access.isConditional {
		commands = append(commands, []string{"CHECK", access.accounts[0].balanceKey, "GE", fmt.Sprint(minBalance - access.amounts[0])})
	}
	appendName := "APPEND"
	if l.hasLists {
		appendName = "RPUSH"
	}
	for index, a := range access.accounts {
		commands = append(commands, []string{appendName, a.journalKey, o.id}, []string{"INCRBY", a.balanceKey, fmt.Sprint(access.amounts[index])})
	}
	o.commands = drawTransaction(random, commands...)
	return o
}

// newRead returns an MGET or a transaction whose replies are the journal and the balance of each of accounts.
func (l *ledger) newRead(random *rand.Rand, accounts []account) *operation {
	o := &operation{kind: kindLedgerRead, ledger: &ledgerAccess{accounts: accounts, hasLists: l.hasLists}}
	mget := []string{"MGET"}
	for _, a := range accounts {
		readJournal := []string{"GET", a.journalKey}
		if l.hasLists {
			readJournal = []string{"LRANGE", a.journalKey, "0", "-1"}
		}
		o.commands, mget = append(o.commands, readJournal, []string{"GET", a.balanceKey}), append(mget, a.journalKey, a.balanceKey)
	}
	if o.commands = drawTransaction(random, o.commands...); !l.hasLists && random.IntN(3) > 0 {
		o.commands = [][]string{mget}
	}
	return o
}

func newTransferResolve(transfer *operation, now time.Duration) *operation {
	o := newResolve(transfer, now)
	o.kind = kindTransferResolve
	return o
}

func (w *ledgerWorkload) drawOperation(random *rand.Rand, now time.Duration) *operation {
	switch choice := random.IntN(10); {
	case choice < 4:
		l := w.drawLedger(random, 0)
		return l.newRead(random, shuffleElements(random, l.accounts)[:[]int{1, 2, accountsPerLedger, accountsPerLedger}[choice]])
	case choice < 6:
		select {
		case transfer := <-w.tokenWrites:
			if choice == 4 {
				return newTransferResolve(&transfer, now)
			}
			return &transfer
		default:
		}
	}
	return w.newTransfer(random)
}

// shareToken lets any client resend or resolve o, if that has a token.
func (w *ledgerWorkload) shareToken(o *operation) {
	if o.hasToken {
		select {
		case w.tokenWrites <- *o:
		default:
		}
	}
}

// runSession sends pipelines of up to depth operations until ctx ends.
func (w *ledgerWorkload) runSession(ctx context.Context, c *client, random *rand.Rand, depth int, meanDelay time.Duration) {
	defer c.closeConnection()
	for ctx.Err() == nil {
		batch := make([]*operation, 1+random.IntN(depth))
		for index := range batch {
			if batch[index] = w.drawOperation(random, c.recorder.getTime()); random.IntN(8) == 0 {
				w.shareToken(batch[index])
			}
		}
		w.idleMutex.RLock()
		c.sendBatch(batch...)
		w.idleMutex.RUnlock()
		delay := time.Duration(random.Int64N(int64(2 * meanDelay)))
		for _, o := range batch {
			if o.batch == 0 || !o.isAnswered() {
				w.shareToken(o)
				delay = 100 * time.Millisecond
			}
		}
		time.Sleep(delay)
	}
}
