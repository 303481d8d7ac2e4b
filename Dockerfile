FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /onetrip ./cmd/onetrip

FROM busybox:1.37
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /onetrip /usr/bin/onetrip
RUN mkdir -p /var/lib/onetrip && chown 7000:7000 /var/lib/onetrip
USER 7000:7000
WORKDIR /var/lib/onetrip
VOLUME /var/lib/onetrip
EXPOSE 7000 7100 7200
ENTRYPOINT ["onetrip"]
