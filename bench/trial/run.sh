cd ../candidate; b=build/bin; o=../start/build/bin
r() { c=$1; s=$2; shift 2; python3 bench/versions/run.py --rounds 1 --cases $c --scale $s $o $b "$@" | sed 's/ ([0-9.]*)//g'; }
grep -m1 'cpu family' /proc/cpuinfo
r 16x16-hot 1 $b,X_SPIN=300 $b,X_ADAPT=1000 $b,X_BATCH=1 $b,X_WAKE=3 $b,X_QUARTER=8 $b,X_NEAR=2 $b,X_ADAPT=1000,X_WAKE=3,X_NEAR=2,X_BATCH=1
r 64x16-hot 1 $b,X_ADAPT=1000 $b,X_ADAPT=1000,X_WAKE=3,X_NEAR=2,X_BATCH=1
r 32x16-empty 1 $b,X_OUT=1 $b,X_END=0 $b,X_END=10000 $b,X_BATCH=1
r 32x16-few 1 $b,X_OUT=1 $b,X_END=10000
r 1x32,1x32,1x32-zipf 0.4 $b,X_DIRECT=1
