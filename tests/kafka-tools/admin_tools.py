"""Kafka's command-line tools, each with something that it must print."""

from programs import cluster

STEPS = [
    ("kafka-topics --create --topic t --partitions 1 --config segment.ms=60000", "Created topic t"),
    ("kafka-console-producer --topic t < <(seq 10)", ""),
    ("kafka-configs --topic t --alter --add-config retention.ms=900000", "Completed"),
    ("kafka-topics --describe --topic t", "segment.ms=60000"),
    ("kafka-configs --broker 1 --describe --all", "log.retention.ms=604800000"),
    ("kafka-log-dirs --describe --topic-list t", '"partition":"t-0"'),
    ("kafka-get-offsets --topic t --time max-timestamp", "t:0:"),
    ("kafka-delete-records --offset-json-file offsets.json", "low_watermark: 6"),
    ("kafka-console-consumer --topic t --group g --from-beginning --max-messages 4", "7\n8\n9\n10\n"),
    ("kafka-consumer-groups --group g --describe", " 10 "),
    ("kafka-consumer-groups --group g --delete-offsets --topic t", "Successful"),
    ("kafka-console-consumer --topic t --group g --from-beginning --max-messages 1", "7\n"),
    ("kafka-acls --list", "this cluster is not secured"),
    ("kafka-console-consumer --topic t --command-property group.protocol=consumer", "group.protocol=classic"),
    ("kafka-console-share-consumer --topic t --timeout-ms 15000", "does not support the share group protocol"),
    ("kafka-producer-perf-test --topic t --num-records 1 --record-size 1 --throughput 1 --transactional-id x", "1 records sent"),
    ("kafka-transactions list", "CompleteCommit"),
    ("kafka-transactions forceTerminateTransaction --transactionalId x", ""),
    ("kafka-transactions describe --transactional-id x", "Empty"),
    ("kafka-transactions describe-producers --topic t --partition 0", "ProducerEpoch"),
]

with cluster() as site:
    (site.home / "offsets.json").write_text('{"version": 1, "partitions": [{"topic": "t", "partition": 0, "offset": 6}]}')
    for step, expected in STEPS:
        tool, options = step.split(" ", 1)
        done = site.attempt(f"exec {tool}.sh --bootstrap-server $TAGLINE_CLUSTER {options}")
        assert expected in done.stdout + done.stderr, f"{step}\n{done.stdout[-3000:]}{done.stderr[-3000:]}"
