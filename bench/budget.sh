#!/usr/bin/env bash
# Billing with 56 million held impressions on two workers of 300 MiB each, and a takeover by a third.
# Usage: bench/budget.sh TAGLINE [PORT]. It takes about eight minutes, and 15 GB under $TMPDIR.
set -euo pipefail
tagline=$1 port=${2:-9092} attribution=${ATTRIBUTION:-400} dir=$(mktemp -d)
export TAGLINE_CLUSTER=127.0.0.1:$port
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

worker() { "$tagline" worker --name "$1" --dir "$dir/$1" --threads 2 --memory 300MiB 2>"$dir/$1.log" & }
measure() {
    echo "$1: $(grep -h -e VmHWM -e VmRSS "/proc/$2/status" | xargs) $(grep wchar "/proc/$2/io")"
    find "/proc/$2/fd" -lname "$dir/$1/*" -exec stat -L -c '  a cache of %s bytes' {} +
}

"$tagline" up --dir "$dir/cluster" --port "$port" --workers 0 --shards 3 >"$dir/up.log" 2>&1 &
sleep 2 && "$tagline" wait
worker one && one=$!
worker two && two=$!
sleep 1
"$tagline" job start billing --tasks 15 --partitions 12 --input-retention 10s --param "attribution=${attribution}s" --param grace=10s
"$tagline" bench billing --cluster "$TAGLINE_CLUSTER" --rate 500000 --attribution "${attribution}s" --grace 10s \
    --seconds $((attribution + 50)) &
load=$!

sleep $((attribution + 25))
measure one "$one" && measure two "$two"
worker three && three=$!
until [ "$("$tagline" status | grep -c " worker ")" = 3 ]; do sleep 0.01; done
kill -9 "$two"
wait "$load"
measure one "$one" && measure three "$three"
"$tagline" job show billing
