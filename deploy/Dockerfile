# From the root of the module: docker build -f deploy/Dockerfile -t roomd .
FROM golang:1.26 AS build
# The main package: an application passes its own.
ARG PACKAGE=./cmd/roomd
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /output/roomd "$PACKAGE" && mkdir /output/data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/roomd /usr/local/bin/roomd
# A volume that is mounted here inherits the owner.
COPY --from=build --chown=65532:65532 /output/data /var/lib/roomd
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/roomd"]
