# From the repository's root: docker build --file packaging/container/Dockerfile --tag ordercast:VERSION .
# build-image produces the same image without a container engine.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package ordercast-cli \
    && packaging/container/stage-root target/release/ordercast /image \
    && chown 65532:0 /image/run/ordercast

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV PATH=/usr/bin
EXPOSE 4813/udp 9813/tcp
ENTRYPOINT ["/usr/bin/ordercast"]
CMD ["daemon"]
