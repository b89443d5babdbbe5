# shellcheck shell=bash
# Jobs over Soft-RoCE, the kernel's RDMA in software, by a user with a limit on locked memory.
# shellcheck source=/dev/null
source modules.sh
load crc32_generic dummy ib_uverbs rdma_rxe
ip link add fabric type dummy
ip address add 10.9.0.1/24 dev fabric
ip link set fabric mtu 9000 up
rdma link add rxe0 type rxe netdev fabric
until chmod 666 /dev/infiniband/uverbs0 2>/dev/null; do sleep 0.1; done
export RELAY_FABRIC=ucx UCX_UD_ETH_DGID_CHECK=n LD_LIBRARY_PATH=${OTHER_UCX:-}
if [[ $LD_LIBRARY_PATH ]]; then
  # Its libibverbs looks for drivers under the prefix that it has outside the guest.
  prefix=$(dirname "${OTHER_UCX#/host}")
  mkdir -p "$prefix" && mount --bind "/host$prefix" "$prefix"
fi

# job LOCKED_KIB NODES
job() (
  ulimit -l "$1"
  timeout -k 2 100 setpriv --reuid 1000 --regid 1000 --clear-groups \
    relay run -n "$2" --emulate-nodes "$2" relay-bench --items 100000 --check-order 2>&1
)

echo "With the kernel's default limit, the error says what to raise:"
output=$(job 8192 2) && exit 1
grep 'ulimit -l' <<<"$output"

echo "What it asks for is enough:"
job 16384 2
job 16384 4
