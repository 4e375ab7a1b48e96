# The same pipeline, with each job under `coppice run`.

shell.executable(workflow.basedir + "/task-shell")


include: "Snakefile"
