"""A certificate for a test's own server on 127.0.0.1. The programs send no secret to one that has none."""

import ssl
import subprocess
from pathlib import Path

import pytest


def trusted_context(folder: Path, environment: pytest.MonkeyPatch) -> ssl.SSLContext:
    """For the server. Programs that are started in this `environment` trust it."""
    cert, key = folder / "loopback.pem", folder / "loopback.key"
    names = "-subj /CN=loopback -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes {names}"
    subprocess.run([*command.split(), "-keyout", key, "-out", cert], check=True, capture_output=True)
    environment.setenv("SSL_CERT_FILE", str(cert))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cert, key)
    return context
