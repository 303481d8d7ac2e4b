<?php
// Usage: php refusal.php Redis|RedisCluster HOST PORT
// Prints the methods that return instead of throwing, at a site without a majority.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
[, $class, $host, $port] = $argv;

if ($class === 'Redis') {
    $client = new Redis();
    $client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
} else {
    $client = new RedisCluster(null, ["$host:$port"], TIMEOUT_SECONDS, TIMEOUT_SECONDS);
}
$calls = ['get' => [], 'hGet' => ['ann'], 'sIsMember' => ['bob'], 'exists' => [], 'set' => ['bob', ['nx']], 'setNx' => ['bob'], 'decrBy' => [2]];
foreach ($calls as $method => $arguments) {
    try {
        $result = $client->$method('seat', ...$arguments);
        echo "$method returned ", json_encode($result), "\n";
    } catch (RedisException | RedisClusterException $error) {
        if (!str_contains($error->getMessage(), 'NOQUORUM')) {
            throw $error;
        }
    }
}
