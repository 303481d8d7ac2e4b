# Three mutants survived a new schedule

At 45c2384b every test passed, but the mutations of the rules L7, X15 and X26 survived. All had been caught at 81138e16.
Each named a simulation that reached its rule only on some schedules, and the changes of the protocol in between gave it another one.

Each now has a test that reaches the rule by construction. That of X26 checks only the table of relays, and not that a barrier without their reports is rejected.
That of L7 checks `ExecuteLog`, and not the driver's wait. The simulation of that wait misses its trigger on 7 of 60 seeds, when the store's periodic flush falls between the end of the leased epoch and the kill.

Other mutations still name a range of seeds, such as `TestTransactionSeeds`. So run all mutations after the last change of the protocol, and give a new rule a directed test.
