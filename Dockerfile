# One image for log nodes, workers and the command line. See docs/kubernetes.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile profiling --locked --bin tagline \
    && objcopy --only-keep-debug target/profiling/tagline tagline.debug \
    && objcopy --strip-debug --add-gnu-debuglink=tagline.debug target/profiling/tagline tagline

# The program's line tables, for perf and gdb: docker build --target debug-info --output . .
FROM scratch AS debug-info
COPY --from=build /source/tagline.debug /

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/tagline tagline
COPY --from=build /source/tagline /usr/local/bin/
USER 10001:10001
EXPOSE 9092 9100
ENTRYPOINT ["tagline"]
