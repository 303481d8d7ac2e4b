# A reboot with wrong clocks shortens `TOKEN ... EX` to the retention

Open. A model that reviewed the fix of row L5 found it, with `reboot_with_clocks_ahead_shortens_token_ex`. Release 05be01f4 has it too.

With a `token_retention` of 5 s, a transaction with `TOKEN ... EX 3600` paid 30. All sites then booted two hours ahead, and 15 s later its repeat paid again.
That showed in three of three runs, and not in a run without the step.

The [token clock](reboot-with-wrong-clocks-repeats-token.md) trusts the lower end one `token_retention` after the start, whatever a token's own retention is.
With the default of an hour, it takes an `EX` of over an hour, and clocks that are ahead by most of it.

A longer wait alone would not fix it, by reading: a raise for shorter tokens takes its deadline from the proposal's lower end, and so covers the long ones too. The raise would have to carry the token clock, which changes its execution.

`TestTokenLastsItsOwnRetentionAfterRebootWithClocksAhead` is expected to fail.
