# From the root of the repository: docker build -f deploy/Dockerfile -t coppice .
# With a server.key in /etc/coppice that user 65532 owns, and coppice.env's flags and credentials:
#   docker run --network host -v /etc/coppice:/etc/coppice:ro -v coppice:/var/lib/coppice --ulimit nofile=262144 \
#     -v /run/coppice:/run/coppice -e RUNTIME_DIRECTORY=/run/coppice \
#     -e COPPICE_STORE_ACCESS_KEY -e COPPICE_STORE_SECRET_KEY coppice serve --keys /etc/coppice --data /var/lib/coppice $COPPICE_FLAGS
# /run/coppice must outlast the container, for a member to trust its disk after a crash. Make it at each boot:
#   install -d -m 700 -o 65532 /run/coppice
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY api api
COPY client client
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /out/bin/ ./cmd/... && mkdir /out/data /out/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/bin/ /usr/local/bin/
COPY --from=build --chown=65532:65532 /out/data /var/lib/coppice
# Reference counts that fit neither in memory nor in a full bucket go here.
COPY --from=build --chown=65532:65532 /out/tmp /tmp
USER 65532:65532
VOLUME /var/lib/coppice
EXPOSE 7300 7380
ENTRYPOINT ["/usr/local/bin/coppice"]
