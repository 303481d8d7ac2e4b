# Cases on an idle machine

Idle 32-core machine, three alternating runs of 482090b and f93b0aa4. scripts/bench-local.sh FLAGS --duration 20s --warmup 8s --keys 200000 --history-limit 200000. All verdicts passed. Format: writes/s, mean/p99 floors, CPU s per 1,000, stolen s.

- 245 nodes, onsale 0.05: old 1.354/3.89 (12), 1.238/1.68 (24), 1.232/1.62 (8); new 1.242/1.84 (48), 1.265/1.77 (2), 1.222/1.69 (1); CPU 3.1-3.3 both
- pools, 35 nodes, onsale 0.5 --unpipelined (all 75,000 answered): old 1.880/3.24 (22), 1.460/2.04 (6), 1.421/1.87 (0); new 1.585/2.34 (42), 1.409/1.75 (1), 1.409/1.77 (2)
- 35 nodes, booking scale 1: old 76444 20.25/31.2 0.398 (58); 107848 3.50/9.51 0.246 (5); 114942 3.45/9.03 0.229 (2). new 124791 3.47/8.36 0.211 (14); 136123 2.73/6.45 0.192 (2); 142355 3.12/7.77 0.182 (0); new only OVERLOADED
- new, same with --cart-share 0.1: 56404 7.79/20.3 0.490 (9); 59272 9.97/26.3 0.499 (1); 38174 31.0/57.4 0.694 (286); each with 800-9000 NOQUORUM and 5000-21000 UNKNOWN
- new, 35 nodes, booking 0.4: all answered 1.188/1.48 0.332 (5); 1.164/1.43 0.332 (1); 1.553/2.69 0.289 (188)
- new, same with --cart-share 0.1: 53019 5.23/13.8 0.485 (13) NOQUORUM 85087; 59910 1.431/2.29 0.413 (0) no errors, carts 1.574/2.43, others 1.424/2.28; 41476 6.88/22.1 0.509 (177) NOQUORUM 135899, UNKNOWN 1163
- new, 7 nodes, one share: 1.144/1.39 0.248 (0); 1.141/1.39 0.211 (1); 1.152/1.40 0.266 (10); reads 133-136 ms
- new, same with --max-clock-error 1ms: 1.157/1.42 0.248; 1.159/1.42 0.229; 1.153/1.41 0.209 (0 stolen); reads mean/p99 ms: order reads 6.6/40.4, 6.7/40.5, 6.4/39.6; show reads (mostly seats) 2.7/8.7, 2.8/8.8, 2.6/8.5; hottest show 5.5/37.7, 5.6/37.9, 5.3/36.8

A tenth of carts more than halves the peak throughput. An attempt to fix that passed the node simulation and the ledger check, but left one of 55 mutations uncaught and had no second tester, so it is not in the product.
Its code and its own journal entry are in commit 0f74655d, which 7fcd7a0a removes.
