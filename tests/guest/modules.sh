# shellcheck shell=bash
# load MODULE... loads kernel modules in the guest, each after those that it needs.
load() {
  local folder module line file
  folder=$PACKAGES/lib/modules/$(uname -r)
  for module; do
    line=$(grep -m 1 "/$module.ko:" "$folder/modules.dep") || continue
    for file in $(tr -d : <<<"$line" | tr ' ' '\n' | tac); do
      busybox insmod "$folder/$file" 2>/dev/null || true
    done
  done
}
