// Package accounts has the transfers across slots that the process tests and the node simulator send, and their checks.
package accounts

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/redis/go-redis/v9"
)

const transferScript = "return {redis.call('DECRBY', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[2], ARGV[1])}"

// Ledger has accounts in many slots, whose balances sum to zero. One connection writes them, so each reply is predictable.
type Ledger struct {
	accounts []string
	balances []int
	random   *rand.Rand
}

// CreateLedger sets accountCount keys with prefix to 0.
func CreateLedger(ctx context.Context, client *redis.Client, prefix string, accountCount int) (*Ledger, error) {
	l := &Ledger{balances: make([]int, accountCount), random: rand.New(rand.NewPCG(1, uint64(accountCount)))}
	var pairs []any
	for index := range accountCount {
		l.accounts = append(l.accounts, prefix+strconv.Itoa(index))
		pairs = append(pairs, l.accounts[index], 0)
	}
	return l, client.MSet(ctx, pairs...).Err()
}

// CheckTransferPipeline sends transfers, reads and one-slot writes in one pipeline, and checks that each ran in its order.
func (l *Ledger) CheckTransferPipeline(ctx context.Context, client *redis.Client, commandCount int) error {
	pipeline, expected := client.Pipeline(), make([]any, commandCount)
	for index := range expected {
		order, amount := l.random.Perm(len(l.accounts)), 1+l.random.IntN(9)
		from, to, kind := order[0], order[1], l.random.IntN(6)
		if kind < 3 {
			l.balances[from], l.balances[to] = l.balances[from]-amount, l.balances[to]+amount
		}
		switch expected[index] = []int{l.balances[from], l.balances[to]}; kind {
		case 0, 1:
			pipeline.Do(ctx, "FCALL", "onetrip_exec", 2, l.accounts[from], l.accounts[to], 3, "DECRBY", 1, amount, 3, "INCRBY", 2, amount)
		case 2:
			pipeline.Do(ctx, "EVAL", transferScript, 2, l.accounts[from], l.accounts[to], amount)
		case 3:
			pipeline.Do(ctx, "MGET", l.accounts[from], l.accounts[to])
		case 4:
			pipeline.Do(ctx, "GET", l.accounts[from])
			expected[index] = l.balances[from]
		default:
			pipeline.Do(ctx, "INCRBY", l.accounts[from], 0)
			expected[index] = l.balances[from]
		}
	}
	replies, _ := pipeline.Exec(ctx) // Each reply has its error.
	for index, reply := range replies {
		if fmt.Sprint(reply.(*redis.Cmd).Val()) != fmt.Sprint(expected[index]) {
			return fmt.Errorf("pipelined command %d: %v; expected %v", index, reply, expected[index])
		}
	}
	return nil
}

// CheckSum reads all accounts with MGET, with an MGET that a GET follows, and with a transaction.
func (l *Ledger) CheckSum(ctx context.Context, client *redis.Client, number int) error {
	pipeline := client.Pipeline()
	if number%3 == 0 {
		pipeline = client.TxPipeline()
	}
	balances := pipeline.MGet(ctx, l.accounts...)
	if number%3 == 1 {
		pipeline.Get(ctx, l.accounts[0])
	}
	_, err := pipeline.Exec(ctx)
	sum := 0
	for _, balance := range balances.Val() {
		value, _ := strconv.Atoi(fmt.Sprint(balance))
		sum += value
	}
	if err == nil && sum != 0 {
		return fmt.Errorf("%v shows half of a transfer", balances)
	}
	return err
}
