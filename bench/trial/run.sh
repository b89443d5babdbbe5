cd ../candidate; b=build/bin; o=../start/build/bin
r() { c=$1; s=$2; shift 2; python3 bench/versions/run.py --rounds 1 --cases $c --scale $s "$@" | sed 's/ ([0-9.]*)//g'; }
grep -m1 'cpu family' /proc/cpuinfo
r 16x16-hot 0.8 $o $b $b,X_LATE=1 $b,X_LATE=1,X_FREE=2 $b,X_LATE=1,X_FREE=2,X_QUARTER=8 $b,X_QUARTER=2
r 16x16 0.25 $b $b,X_LATE=1,X_FREE=2
r 16x16-zipf 0.8 $o $b $b,X_LATE=1,X_FREE=2
r 256x16-empty 1 $b $b,X_END=0
r 16x16-replies,16x16-lone,16x16-short,8x4-empty 1 $o $b
for n in 1 32; do $o/relay run -n $n ../start/mailbox; $b/relay run -n $n ./mailbox; done
