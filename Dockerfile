# One image for log nodes, workers and the command line. See docs/kubernetes.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin tagline

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/tagline tagline
COPY --from=build /source/target/release/tagline /usr/local/bin/
USER 10001:10001
EXPOSE 9092 9100
ENTRYPOINT ["tagline"]
