export PEERS_BUILD_DIR=/tmp/pb
FL='--rate 1000000 --seconds 3 --warmup 1 --linger 100ms'; PA='--rate 100000 --seconds 6 --warmup 3'
B='--gc parallel --heap 12g --no-changelog'; MB='--set table.exec.mini-batch.enabled=true --set table.exec.mini-batch.allow-latency=2s --set table.exec.mini-batch.size=50000'
C='--heap 8g --set state.changelog.periodic-materialize.enabled=false'
r() { echo "# $1 $SECONDS"; bench/nexmark run $2 $3 --load="$4" --tune="$5" 2>>/tmp/err | cut -d, -f2-; }
export -f r
cut() { stdbuf -oL cut "$@"; }
case $1 in
0) r Tpaced tagline "q0 q4 q5 q8 q17 q19" "$PA"; r Tflood tagline "q0 q2 q4 q5 q7 q9 q15 q16 q18 q19" "$FL"; r Tmarker tagline "q0 q4 q5 q16 q19" "$FL" "--set marker-interval=1s"; r Tone tagline "q0 q5 q17" "$PA" "--workers 1 --shards 1";;
1) export TMPDIR=/dev/shm; Q="q0 q4 q5 q9 q16 q19"; r ck1 flink "$Q" "$FL" "$B --checkpoint-ms 1000"; r ck3 flink "$Q" "$FL" "$B --checkpoint-ms 3000"; r long flink "q0 q4 q5" "$FL" "$B --checkpoint-ms 10000";;
2) export TMPDIR=/dev/shm; r ck3mb flink "q4 q9 q15 q16 q18 q19" "$FL" "$B --checkpoint-ms 3000 $MB"; r rocksmb flink "q4 q9" "$FL" "$B --checkpoint-ms 3000 --store rocksdb $MB"; r 4x flink "q0 q5 q4" "--rate 1000000 --seconds 8 --warmup 4 --linger 100ms" "$B --checkpoint-ms 3000";;
3) export TMPDIR=/dev/shm; Q="q0 q5 q16 q19"; r cl100 flink "$Q" "$PA" "$C"; r cl30 flink "$Q" "$PA" "$C --checkpoint-ms 30";  r cl30z flink "$Q" "$PA" "$C --checkpoint-ms 30 --gc z"; r cl10 flink "$Q" "$PA" "$C --checkpoint-ms 10 --jvm -XX:MaxTenuringThreshold=0"; r rocks100 flink "q5 q16 q19" "$PA" "--no-changelog --store rocksdb";;
esac
