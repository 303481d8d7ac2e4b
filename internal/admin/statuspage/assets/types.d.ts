// The documents of the admin API, as the Go types of the same names encode them.

interface Overview {
  cluster: string;
  node: string;
  site: string;
  rtt_ms: number[][];
  baseline_rtt_ms: number[][];
  health: Health;
  sites: Site[];
  partitions: Partition[];
  hot_keys: HotKey[];
  hot_tags: HotTag[];
  hides_keys: boolean;
  polled_node_count: number;
  unpolled_node_count: number;
}

type Severity = "ok" | "unknown" | "warning" | "critical";

interface Health {
  severity: Severity;
  summary: string;
  margin: number;
  conditions: { severity: Severity; summary: string; detail: string }[];
  links: { sites: [string, string]; cut: boolean; jitter_ms: number; baseline_ms: number }[];
}

type SiteState = "voting" | "degraded" | "partly_voting" | "not_voting" | "refusing" | "differing" | "halted" | "unreachable" | "down" | "unknown";

type OperationClass = "read" | "write" | "contended_write" | "any_write";

interface Site {
  name: string;
  state: SiteState;
  severity: Severity;
  voting_partition_count: number;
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
  epoch: number;
  severity: Severity;
  summary: string;
  writes: "commit" | "refused" | "unknown";
}

interface HotTag {
  tag: string;
  partition: number;
  reads_per_second: number;
  writes_per_second: number;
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
