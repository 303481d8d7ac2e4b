// The documents of the admin API, as the Go types of the same names encode them.

interface Overview {
  cluster: string;
  node: string;
  site: string;
  rtt_ms: number[][];
  sites: Site[];
  partitions: Partition[];
  hot_keys: HotKey[];
  polled_node_count: number;
  unpolled_node_count: number;
}

type OperationClass = "read" | "write" | "contended_write";

interface Site {
  name: string;
  node_count: number;
  unreachable_nodes: string[];
  floor_ms: number;
  latencies: Record<OperationClass, Latency>;
  one_trip_rate: number;
  refusal_rate: number;
}

interface Latency {
  rate: number;
  p50_ms: number;
  p99_ms: number;
}

interface Partition {
  id: number;
  node: string;
  serving: boolean;
  epoch: number;
  scheme: string;
  live_sites: string[];
  restoring?: boolean;
  differing_sites?: string[];
}

interface HotKey {
  name: string;
  reads_per_second: number;
  writes_per_second: number;
}

interface SchemeTrace {
  epoch: number;
  scheme: string;
  policy: string;
  reason: string;
  has_early_votes: boolean;
  spreads: Spread[];
}

interface Spread {
  site: number;
  origin: number;
  alternative_count: number;
  floor_ms: number;
  commit_ms: number;
  answer_ms: number;
  contended_answer_ms: number;
  steps: SpreadStep[];
}

interface SpreadStep {
  site: number;
  is_acceptor: boolean;
  arrival_ms: number;
  vote_ms: number;
  witnessed: number[];
  confirmation_ms: number;
  close_ms: number;
}
