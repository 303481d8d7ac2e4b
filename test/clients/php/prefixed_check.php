<?php
// Usage: php prefixed_check.php MULTI|FCALL|RECIPE HOST PORT [RECIPE_SOURCE]
// With OPT_PREFIX, holds a sold seat. Prints a message unless that fails and leaves the seat unchanged.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
[, $method, $host, $port] = $argv;

$client = new Redis();
$client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
$client->setOption(Redis::OPT_PREFIX, 'shop:');
$seat = "{show:1}seat:$method";
$client->set($seat, 'sold');

try {
    match ($method) {
        'MULTI' => $client->multi()->rawCommand('CHECK', $seat, 'ABSENT')->set($seat, 'held')->exec(),
        'FCALL' => $client->rawCommand('FCALL', 'onetrip_exec', 1, $seat, 3, 'CHECK', 1, 'ABSENT', 3, 'SET', 1, 'held'),
        'RECIPE' => eval($argv[4]),
    };
    echo "the hold of a sold seat succeeded\n";
} catch (RedisException $error) {
    if (!preg_match('/CHECKFAILED|EXECABORT/', $error->getMessage())) {
        throw $error;
    }
}
if ($client->get($seat) !== 'sold') {
    echo "the seat was overwritten\n";
}
