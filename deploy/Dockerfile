# From the root of the repository:
#   docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --tags --always) -t switchyard .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=unknown
RUN make build VERSION=$VERSION && mkdir -p /out/switchyard

FROM scratch
# For archives in S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/switchyard /usr/local/bin/
# A new volume takes its owner from this directory.
COPY --from=build --chown=65532:65532 /out/ /var/lib/
ENV PATH=/usr/local/bin
USER 65532:65532
EXPOSE 7400-7406
ENTRYPOINT ["switchyard"]
