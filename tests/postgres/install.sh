# Sourced from the repository's root. Installs Postgres and the Python clients, and sets $target and $python.
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
python=$target/postgres-tests/bin/python
export PYTHONPATH=$PWD/tests/harness

if ! compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || ! command -v openssl >/dev/null; then
  sudo=$([ "$(id -u)" = 0 ] || echo sudo)
  { $sudo apt-get update -qq && $sudo apt-get install -y -qq -o DPkg::Lock::Timeout=300 postgresql openssl; } >/dev/null
fi
[ -x "$python" ] || python3 -m venv "$target/postgres-tests"
"$python" -m pip install -q --disable-pip-version-check -r tests/postgres/requirements.txt
