# Sourced from the repository's root. Installs Postgres and the Python clients, and sets $target and $python.
.ci/install postgres
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
python=$target/postgres-tests/bin/python
export PYTHONPATH=$PWD/tests/harness
