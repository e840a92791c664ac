# Installs kcat, confluent-kafka and the Java client. Suites source it from the repository's root.
sources=$PWD/tests/kafka-clients
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export CLIENTS_BUILD=$target/kafka-clients TAGLINE=$target/debug/tagline
mkdir -p "$CLIENTS_BUILD"

command -v kcat >/dev/null || { apt-get update -qq && apt-get install -y -qq kcat; } >/dev/null
[ -x "$CLIENTS_BUILD/python/bin/pip" ] || python3 -m venv "$CLIENTS_BUILD/python"
"$CLIENTS_BUILD/python/bin/pip" install -q --disable-pip-version-check -r "$sources/requirements.txt"
mvn -q -B -f "$sources/java/pom.xml" dependency:copy-dependencies -DoutputDirectory="$CLIENTS_BUILD/java"
javac -XDignore.symbol.file -cp "$CLIENTS_BUILD/java/*" -d "$CLIENTS_BUILD/java" "$sources/java/Client.java"
