#!/bin/bash
# B8, G18: a pause and a short cut only delay. A paused process's kernel drops bytes that it had offered room for, and closes
# its window. Once the sender's retries are 30 s apart, a cut of 3.5 s meets one of them, at a timeout of 7 s.
# The sender is then paused too, so that it can't raise the limit.
source "$(dirname "$0")/common.bash"

export AWAITS=$work/go ITEMS=1000000000
start 2 --timeout 7 env RELAY_PORT_RANGE=9100-9101
# The links' retries start 15 s apart, which saves waiting for them to back off.
ip -n h1 route add 10.77.0.0/24 dev eth0 table 7 rto_min 15s &&
  ip -n h1 rule add sport 9100-9101 table 7 && ip -n h1 rule add dport 9100-9101 table 7 ||
  { echo "could not run: needs routes by port"; exit 2; }
touch go; sleep 1
receiver=$(pgrep -P ${launcher[0]}) sender=$(pgrep -P ${launcher[1]})
# The sender gathers credit, and spends it once the receiver is paused and short of memory.
kill -STOP $sender; sleep 0.3; kill -STOP $receiver
python3 - $receiver <<'END' || { echo "could not run: needs pidfd_getfd"; exit 2; }
import ctypes, os, socket, sys
PIDFD_GETFD = 438
pid = int(sys.argv[1])
for number in os.listdir(f"/proc/{pid}/fd"):
    if os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket"):
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(pid), int(number), 0)
        with socket.socket(fileno=copy) as theirs:
            if theirs.family != socket.AF_UNIX:
                theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
END
kill -CONT $sender; begun=$(date +%s) end=$((SECONDS + 50))

links() { ip netns exec h1 ss -tinoOH state established '( sport = :9100 or sport = :9101 or dport = :9100 or dport = :9101 )'; }
until links | grep -qE 'timer:\(on,[0-9]+ms,0\).* rto:30000 '; do
  ((SECONDS > end)) && { echo "ok: no link came to retry at the limit"; exit 0; }
  sleep 0.2
done
# The kernel's timers of this length can be two seconds late.
kill -STOP $sender; cut_off 1; sleep 3.5; heal; sleep 33; kill -CONT $sender
after=$(told 1 4)
grep -q '^failed .* broken_link' out1 || { echo "ok: the link lives"; grep ^failed out1; exit 0; }
echo "BUG: one lost retry gave broken_link, $after s into a pause"; exit 1
