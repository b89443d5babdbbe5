# shellcheck shell=bash
# Two hosts of namespaces, each with its own NFS mount and caches, meet names that were missing.
# shellcheck source=/dev/null
source modules.sh
export LD_LIBRARY_PATH=$PACKAGES/usr/lib/x86_64-linux-gnu PYTHONPATH=$BUILD/python
hosts=()

on() { nsenter -t "${hosts[$1]}" --net --uts --mount "${@:2}"; }

start_server() {
  load crc32_generic crc32c_generic veth bridge nfsd nfsv3
  mkdir -p /export /var/lib/nfs /run/rpcbind /run/netns
  touch /var/lib/nfs/{etab,rmtab} /etc/exports
  chown 100 /run/rpcbind
  mount -t tmpfs tmpfs /export
  mkdir /export/{ann,bob}
  mount -t nfsd nfsd /proc/fs/nfsd
  ip link add switch up type bridge
  ip address add 10.1.0.100/24 dev switch
  rpcbind
  exportfs -o rw,no_root_squash,fsid=0,no_subtree_check,insecure 10.1.0.0/24:/export
  rpc.mountd
  rpc.nfsd --no-nfs-version 4 4
}

# A folder that has been quiet for a while is trusted for 60 s. acdirmin gets there at once.
start_host() {
  ip netns add "host$1"
  echo "10.1.0.1$1 host$1" >>/etc/hosts
  ip link add "port$1" up master switch type veth peer name eth0 netns "host$1"
  ip -n "host$1" address add "10.1.0.1$1/24" dev eth0
  ip -n "host$1" link set eth0 up
  ip -n "host$1" link set lo up
  nsenter "--net=/run/netns/host$1" unshare --uts --mount sleep infinity &
  hosts[$1]=$!
  until [[ $(<"/proc/$!/comm") == sleep ]]; do sleep 0.1; done
  on "$1" hostname "host$1"
  on "$1" mount.nfs 10.1.0.100:/export /home -o vers=3,nolock,acdirmin=60
}

a_program_looks_for_its_directory() {
  launch() {
    on "$1" env RELAY_SECRET=0123456789abcdef relay run -n 1 --nodes 2 --node-rank "$1" --name look \
      --rendezvous host0:7000 python3 "$PWD/look_and_commit.py" /home/bob/state
  }
  launch 1 &
  launch 0 && wait $!
}

a_users_first_job() {
  rank() {
    on "$1" env HOME=/home/ann SLURM_STEP_NUM_TASKS=2 SLURM_PROCID="$1" SLURM_LOCALID=0 \
      SLURM_JOB_ID=1 SLURM_STEP_ID=0 RELAY_STARTUP_TIMEOUT_S=25 relay-bench --items 1000
  }
  on 1 test ! -e /home/ann/.relay || return
  rank 1 &
  rank 0 && wait $!
}

start_server
start_host 0
start_host 1
failed=0
a_program_looks_for_its_directory || failed=1
a_users_first_job || failed=1
exit "$failed"
