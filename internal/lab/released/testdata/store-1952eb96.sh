#!/usr/bin/env bash
# This made the archives of 1952eb96. It is kept as a pattern for the next release: never write those archives again.
set -euo pipefail
export XZ_OPT=-9
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for release in bccdaaf2 1bac1a95 1952eb96; do
  mkdir "$work/$release"
  git -C ../../../.. archive $release | tar -x -C "$work/$release"
  cp -R write "$work/$release/cmd"
  go build -C "$work/$release" -tags $release -trimpath -o bin/ ./cmd/kestrel ./cmd/write
done
write() { mkdir -p "$work/$2" && XDG_CACHE_HOME=$work/$2 "$work/$1/bin/write" "$work/$1/bin/kestrel" "$work/$2" "${@:3}"; }

write 1952eb96 founded
# The records of two retired sites go in too, beside their directories as they were before.
cp -a "$work/founded" "$work/kept"
"$work/1952eb96/bin/kestrel" restore retire --cluster "$work/founded/cluster.toml" --name d,e --out "$work/kept/records" --for-good
tar -cJf 1952eb96.tar.xz -C "$work/kept" .

write 1bac1a95 upgraded
write 1952eb96 upgraded
tar -cJf 1952eb96-upgraded.tar.xz -C "$work/upgraded" .

write bccdaaf2 finalised
write 1952eb96 finalised finalise volume
tar -cJf 1952eb96-finalised.tar.xz -C "$work/finalised" .
