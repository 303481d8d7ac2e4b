# Verdicts of separable transactions

The rules are in [the safety of transactions](../../docs/transaction-safety.md#verdicts).
