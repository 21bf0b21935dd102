# The image for compose.yml. Its context is an unpacked release, which has the program at its top.
FROM debian:12-slim
# The drivers of AMD's and Intel's cards, if asked for. NVIDIA's come from the host.
ARG DRIVERS=
RUN [ -z "$DRIVERS" ] || (apt-get update && apt-get install -y --no-install-recommends $DRIVERS && rm -r /var/lib/apt/lists)
RUN install -d -m 700 -o 10001 /var/lib/hearthmesh
COPY hearthmesh /usr/local/bin/
USER 10001
ENTRYPOINT ["hearthmesh", "--log-json"]
