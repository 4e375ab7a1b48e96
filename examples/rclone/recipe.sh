#!/bin/bash
# Mirrors a directory into the tree with rclone, and gets an earlier state of it back.
#
#   . /tmp/tree/env
#   coppice-s3 --listen 127.0.0.1:9000 &
#   S3_ENDPOINT=http://127.0.0.1:9000 ./recipe.sh
set -euo pipefail

# The remote "tree:". In rclone.conf, these are the settings of a section [tree].
export RCLONE_CONFIG=/dev/null
export RCLONE_CONFIG_TREE_TYPE=s3
export RCLONE_CONFIG_TREE_PROVIDER=Other
export RCLONE_CONFIG_TREE_ENV_AUTH=true
export RCLONE_CONFIG_TREE_ENDPOINT=$S3_ENDPOINT

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p results/calls
echo "ash,elm" >results/samples.csv
head -c 10M /dev/urandom >results/calls/ash.vcf.gz

bucket=results-$RANDOM
rclone sync results "tree:$bucket"
rclone check results "tree:$bucket"

# Name this state, then change it. What sync deletes or replaces goes to the trash.
coppice version create "before-$bucket" >/dev/null
mv results before
mkdir results
echo "ash,elm,oak" >results/samples.csv
rclone sync results "tree:$bucket"
rclone check results "tree:$bucket"

# The named version is a bucket of its own, which can only be read.
rclone copy "tree:$bucket--at--before-$bucket" restored
diff -r before restored

coppice version release "before-$bucket" >/dev/null
rclone purge "tree:$bucket"
echo ok
