cd ../candidate; b=build/bin; o=../start/build/bin
r() { c=$1; s=$2; shift 2; python3 bench/versions/run.py --rounds 1 --cases $c --scale $s $o $b "$@" | sed 's/ ([0-9.]*)//g'; }
grep -m1 'cpu family' /proc/cpuinfo; grep Store_B /proc/self/status; ./sort
r 16x16 0.35 $b,X_GROUP=2 $b,X_GROUP=3 $b,X_AVX=1 $b,X_STAGE=512 $b,X_STAGE=2048 t1 nta
r 1x32 0.4 $b,X_AVX=1 $b,X_STAGE=512 $b,X_STAGE=2048 t1 nta $b,X_PAUSE=1 $b,X_TURN=8
r 8x4,8x4-hot 0.3 $b,X_GROUP=1 $b,X_GROUP=2 $b,X_AVX=1 $b,X_PAUSE=1 $b,X_TURN=1 $b,X_TURN=12 $b,RELAY_RING_BYTES=393216
r 1x32-hot 0.4 $b,X_PAUSE=1 t1 nta
r 8x4-empty 1
