# From the root of the repository: docker build -f deploy/Dockerfile -t coppice .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/bin/ ./cmd/... && mkdir /out/data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/bin/ /usr/local/bin/
COPY --from=build --chown=65532:65532 /out/data /var/lib/coppice
USER 65532:65532
VOLUME /var/lib/coppice
EXPOSE 7300 7380
ENTRYPOINT ["/usr/local/bin/coppice"]
