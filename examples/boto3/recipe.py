#!/usr/bin/python3
"""What a pipeline worker does with boto3, through coppice-s3.

    . /tmp/tree/env
    coppice-s3 --listen 127.0.0.1:9000 &
    S3_ENDPOINT=http://127.0.0.1:9000 ./recipe.py
"""

import io
import os
import subprocess
import urllib.request
import uuid

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

s3 = boto3.client(
    "s3",
    endpoint_url=os.environ["S3_ENDPOINT"],
    region_name="us-east-1",
    config=Config(signature_version="s3v4"),  # or presigned URLs use an older kind
)

# A bucket is a top-level directory.
bucket = f"run-{uuid.uuid4().hex[:8]}"
s3.create_bucket(Bucket=bucket)


def read(key, bucket=bucket, **options):
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def keys():
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)  # all from one version
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


# What is written can be read and listed at once, by anyone.
reads = os.urandom(20 << 20)
s3.upload_fileobj(io.BytesIO(reads), bucket, "inputs/reads.bam")
s3.put_object(Bucket=bucket, Key="inputs/samples.csv", Body=b"ash,elm\n", Metadata={"lab": "4"})
assert keys() == ["inputs/reads.bam", "inputs/samples.csv"]
assert read("inputs/reads.bam", Range="bytes=1000-1999") == reads[1000:2000]

# A copy is a clone: it moves no bytes, at any size.
s3.copy_object(Bucket=bucket, Key="task-1/reads.bam", CopySource=f"{bucket}/inputs/reads.bam")


# Of the workers that claim a task, exactly one wins.
def claim(task, worker):
    def only_if_new(request, **_):  # from boto3 1.35 on, just pass IfNoneMatch="*"
        request.headers["If-None-Match"] = "*"

    s3.meta.events.register("before-sign.s3.PutObject", only_if_new)
    try:
        s3.put_object(Bucket=bucket, Key=f"{task}/owner", Body=worker)
        return True
    except ClientError as error:
        if error.response["Error"]["Code"] != "PreconditionFailed":
            raise
        return False
    finally:
        s3.meta.events.unregister("before-sign.s3.PutObject", only_if_new)


assert claim("task-1", b"ash")
assert not claim("task-1", b"elm")

# A presigned URL lends one request to someone with no token.
url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "task-1/owner"}, ExpiresIn=60)
assert urllib.request.urlopen(url).read() == b"ash"

# A named version outlives the files. It is a version id, or part of the bucket's name.
version = f"paper-{bucket}"
subprocess.run(["coppice", "version", "create", version], check=True, stdout=subprocess.DEVNULL)
s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys()]})
assert keys() == []
assert read("inputs/samples.csv", VersionId=version) == b"ash,elm\n"
assert read("task-1/reads.bam", bucket=f"{bucket}--at--{version}") == reads

subprocess.run(["coppice", "version", "release", version], check=True, stdout=subprocess.DEVNULL)
s3.delete_bucket(Bucket=bucket)
print("ok")
