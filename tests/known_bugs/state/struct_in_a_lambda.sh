#!/bin/bash
# docs/state.md: a commit of any earlier release opens. Format 2 knows a struct inside a lambda by
# Clang's number for the lambda, which is another now if a stored struct has an unnamed enum.
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
command -v clang++ >/dev/null || { echo "could not run: there is no clang++"; exit 2; }
read -ra flags <<<"$(pkg-config --cflags --libs relay)"
clang++ -std=c++20 "$here/struct_in_a_lambda.cpp" -o program "${flags[@]}" || exit 3
tar --no-same-owner -xzf "$here/struct_in_a_lambda.tar.gz" || exit 3
./program && exit 0
echo "BUG: the commit of format 2 was refused"
exit 1
