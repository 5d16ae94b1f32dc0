#!/usr/bin/env bash
# This made the two archives of 1bac1a95. It is kept as a pattern for the next release: never write those archives again.
set -euo pipefail
export XZ_OPT=-9
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for release in bccdaaf2 1bac1a95; do
  mkdir "$work/$release"
  git -C ../../../.. archive $release | tar -x -C "$work/$release"
  cp -R write "$work/$release/cmd"
  go build -C "$work/$release" -tags $release -trimpath -o bin/ ./cmd/kestrel ./cmd/write
done
write() { mkdir -p "$work/$2" && XDG_CACHE_HOME=$work/$2 "$work/$1/bin/write" "$work/$1/bin/kestrel" "$work/$2"; }

write 1bac1a95 founded
# The records of two retired sites go in too, beside their directories as they were before.
cp -a "$work/founded" "$work/kept"
"$work/1bac1a95/bin/kestrel" restore retire --cluster "$work/founded/cluster.toml" --name d,e --out "$work/kept/records" --for-good
tar -cJf 1bac1a95.tar.xz -C "$work/kept" .

write bccdaaf2 upgraded
write 1bac1a95 upgraded
tar -cJf 1bac1a95-upgraded.tar.xz -C "$work/upgraded" .
