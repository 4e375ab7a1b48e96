"""Takes each route in a directory of its own, and then sees who can read the secrets there."""
import os
import subprocess
import sys
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import boto3
import coppice

sys.excepthook = lambda *failure: (traceback.print_exception(*failure), os._exit(2))
W = sys.argv[1]
s3, tree = boto3.client("s3", endpoint_url=sys.argv[2], region_name="us-east-1"), coppice.Client()

# The owner may read all the secrets, and a member of her group those of g. The stranger is in root's group.
# The colleague is in the project's, which the directory passes on if $MODE makes it setgid.
OWNER, MEMBER, STRANGER, COLLEAGUE = "24001 --regid 24001", "24002 --regid 24100", "24003 --regid 0", "24004 --regid 24200"
SCENE = """mkdir $L $L/d; cd $L; echo own-secret >f; cp f d/f; echo lab-secret >g; truncate -s +$SIZE f g d/f; echo >open
chown -R 24001:24100 f g d; chmod 600 f; chmod 640 g; chmod 700 d; chgrp 24200 .; chmod $MODE .; coppice put -r . $T"""

SCENES = [(10, "755"), (10, "2755"), (9 << 20, "2755")]

# A step is a command, or a function of the directory's name. $T is that directory, $V its first version, and $L a local copy.
# A row has the step, and the files that then have secrets.
Step = str | Callable[[str], object]
SAME = "f g d/f"
MOVED = "f2 g2 d2/f"
COPIED = f"{SAME} {MOVED}"
POSIX = [
    ("for e in f g d; do mv $e ${e}2; done", MOVED),
    ("mv f open", "open g d/f"),
    ("for e in f g d; do cp -a $e ${e}2; done", COPIED),
    ("for e in f g d; do cp -rp $e ${e}2; done", COPIED),
    ("cp f f2; cp -r d d2", f"{SAME} f2 d2/f"),
    ("mkdir x; tar -c f g d | tar -x -C x", f"{SAME} x/f x/g x/d/f"),
    ("ln f f2; ln g g2", f"{SAME} f2 g2"),
    ("for e in f g d/f; do cat $e >$L.bytes; cat $L.bytes >$e; done", SAME),
    ("for e in f g d/f; do echo >>$e; done", SAME),
    ("gzip g; gzip -d g.gz; sed -i 1s/$/s/ f d/f", SAME),
    ("sed -i 1s/$/s/ f g d/f", SAME),
]
EACH = "for e in f g d; do %s; done"
EACH_FILE = "for e in f g d/f; do %s; done"
TASK = "coppice run --spool $L.spool $T -- sh -ec '%s'"
USERS_TASK = "setpriv --bounding-set -sys_admin " + TASK
FORCED = "! " + TASK + "; coppice rm -r --force $T; coppice mkdir $T; coppice run --publish $L.spool/task-* --force $T"
UNDELETE = EACH % "coppice trash restore $T/$e"


def each(do: Callable[[str, str], object], names: str = "f g d") -> Step:
    return lambda top: [do(top, name) for name in names.split()]


def s3_copy(top: str, name: str, to: str) -> None:
    s3.copy({"Bucket": top, "Key": name}, top, to)  # A large file goes part by part.


def s3_delete(top: str, name: str) -> None:
    s3.delete_object(Bucket=top, Key=name)


ROUTES: list[tuple[list[Step], str]] = [
    *[([way % script], secrets) for way in ("cd $W/m$T; %s", TASK, USERS_TASK) for script, secrets in POSIX],
    ([USERS_TASK.replace("--spool", "--group 24100 --spool") % POSIX[-1][0]], SAME),
    *[([way % "rm -r f g d", "coppice trash restore --from $V $T"], SAME) for way in ("cd $W/m$T; %s", TASK, USERS_TASK)],
    ([FORCED % (POSIX[0][0] + "; false")], MOVED),
    ([FORCED % (EACH_FILE % "echo >>$e" + "; false")], SAME),
    # These are of the command.
    ([EACH % "coppice mv $T/$e $T/${e}2"], MOVED),
    (["coppice mv --replace $T/f $T/open"], "open g d/f"),
    ([EACH % "coppice cp $T/$e $T/${e}2"], COPIED),
    ([EACH % "coppice cp --at $V $T/$e $T/${e}2"], COPIED),
    ([EACH % "coppice put -r $L/$e $T/${e}2"], COPIED),
    (["coppice put $L/g $T/g2"], f"{SAME} g2"),
    ([EACH % "coppice mv $T/$e $T/${e}2; coppice restore --force --from $V --was $T/$e $T/${e}2"], MOVED),
    ([EACH_FILE % "coppice put --replace - $T/$e <$L/$e"], SAME),
    (["chmod -R a+rX $L; coppice put -r --replace $L $T"], SAME),
    ([EACH % "coppice rm -r $T/$e", UNDELETE], SAME),
    (["coppice rm $T/d/f; coppice rm $T/d; coppice trash restore $T/d/f"], SAME),
    ([EACH % "coppice rm -r $T/$e; coppice restore --from $V $T/$e"], SAME),
    (["coppice get -r $T $L.got; coppice put -r $L.got $T/x"], f"{SAME} x/f x/g x/d/f"),
    # These are of sync.
    (["coppice sync $L $T/x"], f"{SAME} x/f x/g x/d/f"),
    (["chmod -R a+rX $L; touch $L/f $L/g $L/d/f; coppice sync $L $T"], SAME),
    (["coppice sync --get $T $L.got; cd $L.got; echo | tee -a f g d/f; coppice sync . $T"], SAME),
    (["cd $L; " + POSIX[0][0] + "; coppice sync --delete . $T"], MOVED),
    (["rm -r $L/[fgd]; coppice sync --delete $L $T", UNDELETE], SAME),
    # These are of the SDK.
    ([EACH % "$W/program move $T/$e $T/${e}2"], MOVED),
    ([EACH % "$W/program copy $T/$e $T/${e}2"], COPIED),
    (["$W/program copy $T/f $T/open"], f"{SAME} open"),
    (["coppice chown 24003 $T/open; $W/program copy $T/f $T/open"], f"{SAME} open"),
    (["$W/program copy $T/g $T/open"], f"{SAME} open"),
    ([EACH_FILE % "$W/program put $L/$e $T/$e"], SAME),
    ([EACH % "$W/program undelete $T/$e $T/${e}2"], MOVED),
    ([EACH % "$W/program restore $V $T/$e"], SAME),
    # These are of S3.
    ([each(lambda t, e: s3_copy(t, e, e + "2"), "f g"), each(s3_delete, "f g")], "f2 g2 d/f"),
    ([each(lambda t, e: s3_copy(t, e, "x/" + e), SAME), each(s3_delete, SAME)], "x/f x/g x/d/f"),
    ([lambda t: s3_copy(t, "f", "open")], f"{SAME} open"),
    (["coppice chown 24003 $T/open", lambda t: s3_copy(t, "f", "open")], f"{SAME} open"),
    ([lambda t: s3_copy(t, "g", "open")], f"{SAME} open"),
    ([each(lambda t, e: s3.upload_file(f"{W}/{t}/{e}", t, e), SAME)], SAME),
    ([each(s3_delete, "d/f"), lambda t: s3.upload_file(f"{W}/{t}/f", t, "d/f")], SAME),
    ([each(s3_delete, SAME), EACH_FILE % "coppice trash restore $T/$e"], SAME),
    # These are of Python.
    ([each(lambda t, e: tree.move(f"/{t}/{e}", f"/{t}/{e}2"))], MOVED),
    ([each(lambda t, e: tree.copy(f"/{t}/{e}", f"/{t}/{e}2"))], COPIED),
    ([lambda t: tree.copy(f"/{t}/g", f"/{t}/open", replace=True)], f"{SAME} open"),
    ([each(lambda t, e: tree.upload(f"{W}/{t}/{e}", f"/{t}/{e}2"))], COPIED),
    ([each(lambda t, e: tree.write_bytes(f"/{t}/{e}", tree.read_bytes(f"/{t}/{e}")), SAME)], SAME),
    ([each(lambda t, e: tree.remove_tree(f"/{t}/{e}")), each(lambda t, e: tree.undelete(f"/{t}/{e}"))], SAME),
    ([lambda t: tree.download(f"/{t}", f"{W}/{t}.got")], SAME),
]


def readable(user: str, top: str, files: list[str]) -> dict[str, str]:
    """Returns the secret of each file that has one, and that the user can read."""
    script = 'for f; do echo "$f" $(head -c 10 "$0/$f" 2>/dev/null); done'
    argv = ["setpriv", "--clear-groups", "--reuid", *user.split(), "sh", "-c", script, top, *files]
    lines = [line.split() for line in subprocess.check_output(argv, text=True).splitlines()]
    return {line[0]: line[1] for line in lines if len(line) == 2}


def take(number: int, size: int, mode: str) -> list[str]:
    """Returns what is wrong after one route."""
    (steps, secrets), name = ROUTES[number], f"route-{number}-{size}-{mode}"
    env = os.environ | {"W": W, "T": f"/{name}", "L": f"{W}/{name}", "SIZE": str(size), "MODE": mode}
    for step in [SCENE, *steps]:
        if callable(step):
            step(name)
        elif (done := subprocess.run(["sh", "-ec", step], env=env, capture_output=True, text=True)).returncode:
            return [f"{name}: {step}: {done.stderr}"]
        env.setdefault("V", str(tree.stat(f"/{name}").version))
    top, wrong = f"{W}/m/{name}", []
    files = subprocess.check_output(["find", top, "-type", "f", "-printf", "%P\n"], text=True).split()
    found = readable("0 --regid 0", top, files)
    if sorted(found) != sorted(secrets.split()):
        wrong.append(f"the secrets are in {sorted(found)}")
    for place in top, f"{W}/{name}.got":
        if seen := readable(STRANGER, place, files):
            wrong.append(f"a stranger reads {seen} in {place}")
        if seen := readable(COLLEAGUE, place, files):
            wrong.append(f"a colleague reads {seen} in {place}")
        if "own-secret" in (seen := readable(MEMBER, place, files)).values():
            wrong.append(f"a member reads {seen} in {place}")
    # A copy, or an editor's new file, may be its maker's. But nobody loses all the ways to what was theirs.
    by_editor = any("sed -i" in step for step in steps if isinstance(step, str))
    if len(readable(OWNER, top, files)) < 3 and not by_editor or not readable(MEMBER, top, files):
        wrong.append("the owner or her group is locked out")
    return [f"{name}: {steps}: {text}" for text in wrong]


with ThreadPoolExecutor(6) as pool:
    runs = [pool.submit(take, number, *scene) for number in range(len(ROUTES)) for scene in SCENES]
    bugs = [text for run in runs for text in run.result()]
for text in bugs:
    print("BUG:", text)
sys.exit(1 if bugs else 0)
