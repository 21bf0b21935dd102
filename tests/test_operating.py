"""docs/operating.md, followed on one machine: TLS, service files, monitoring and revoking."""

import contextlib
import json
import os
import re
import signal
import subprocess
from types import SimpleNamespace

import pytest
import requests
import yaml
from browsing import browser, page  # noqa: F401
from common import BINARY, ROOT, Process, eventually, hearthmesh
from pool import own_loopback_address
from pool.gateway import Gateway, from_volunteers

DEPLOY = ROOT / "deploy"
ROLES = ["verifier", "auditor", "gateway"]
RULES = yaml.safe_load((DEPLOY / "alerts.yml").read_text())["groups"][0]["rules"]
GUIDE = re.findall("```sh\n(.*?)```", (ROOT / "docs" / "operating.md").read_text(), re.S)


def as_systemd_would(role, root, extra):
    """The command of the service file, with its paths moved under `root`."""
    text = (DEPLOY / "hearthmesh@.service").read_text().replace("%i", role)
    text = re.sub("=/(etc|var)/", rf"={root}/\1/", text).replace("/usr/local/bin/hearthmesh", str(BINARY))
    return ["env", *re.findall("^Environment=(.*)", text, re.M), *extra, *re.search("^ExecStart=(.*)", text, re.M)[1].split()]


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    root, host = tmp_path_factory.mktemp("operating"), own_loopback_address()
    etc = root / "etc" / "hearthmesh"
    hearthmesh("init", etc, "--https", *(part for role in ROLES for part in (f"--{role}s", host)))
    certificate = f"-subj /CN=pool -addext subjectAltName=IP:{host} -addext basicConstraints=critical,CA:FALSE"
    openssl = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem {certificate}"
    subprocess.run(openssl.split(), cwd=etc, check=True, capture_output=True)
    tls = [f"HEARTHMESH_TLS_CERT={etc}/tls.pem", f"HEARTHMESH_TLS_KEY={etc}/tls.key"]

    with pytest.MonkeyPatch.context() as environment, contextlib.ExitStack() as running:
        environment.setenv("SSL_CERT_FILE", str(etc / "tls.pem"))

        def run(name, *command):
            process = Process(root / name, *command)
            running.callback(process.stop)
            return process

        for role in ROLES:
            (etc / "keys" / f"{role}-0.key").rename(etc / f"{role}.key")
        nodes = {role: run(role, *as_systemd_would(role, root, tls * (role == "gateway"))) for role in ROLES}
        nodes["gateway"].says("a majority of verifiers is reachable")
        command = lambda *args: hearthmesh(*args, cwd=etc).stdout.strip()
        gateway = Gateway(f"https://{host}:8100", command("token", "ada"))
        gateway.session.verify = str(etc / "tls.pem")
        invitations = [command("invite", "--stage", stage) for stage in [*range(1, 9), 8]]
        for number, invitation in enumerate(invitations):
            options = ["--join", gateway.url, "--invitation", invitation, "--class", "fp32"]
            run(f"volunteer-{number}", BINARY, "volunteer", *options)
        eventually(lambda: sum(gateway.get("/v1/status")["reachable"]) == 9, "all have joined", 120)
        eventually(lambda: gateway.get("/v1/status")["auditing"], "auditing starts")
        yield SimpleNamespace(**locals())


def guide_commands(holding):
    return next(block for block in GUIDE if holding in block).replace("MODEL.gguf", "tiny")


@pytest.fixture
def shell(tmp_path, monkeypatch):
    """Runs lines in a folder that looks like the repository's root, with `hearthmesh` on the path."""
    (tmp_path / "deploy").symlink_to(DEPLOY)
    monkeypatch.setenv("PATH", f"{BINARY.parent}:{os.environ['PATH']}")
    return lambda lines: subprocess.check_output(["bash", "-ec", lines], cwd=tmp_path, text=True)


def test_the_guides_two_commands_run_a_pool_on_one_machine_and_again_after_a_stop(shell, tmp_path, page):
    init, run = guide_commands("hearthmesh run").splitlines()
    shell(init)
    pool_file, host = tmp_path / "pool" / "pool.toml", own_loopback_address()
    pool_file.write_text(pool_file.read_text().replace("127.0.0.1", host))
    shell("hearthmesh publish --offline --pool pool/pool.toml")
    url, routes = f"http://{host}:8100", set()
    for _ in range(2):
        pool = Process(tmp_path, "bash", "-c", f"exec {run}")
        try:
            pool.says(f"The pool is up: {url}/", 240)
            gateway = Gateway(url, pool.says(r"OPENAI_API_KEY=(\S+)"))
            question = {"prompt": "The capital of France is", "max_tokens": 2, "temperature": 0}
            answer = from_volunteers(lambda: gateway.call("POST", "/v1/completions", json=question).json(), lambda it: it["hearthmesh"])
            assert "Paris" in answer["choices"][0]["text"] and answer["hearthmesh"]["integrity"] != "unverified"
            page.goto(pool.says(r"To chat, open (\S+)"))
            page.get_by_label("Your question").fill("Say hello.")
            page.keyboard.press("Enter")
            page.locator(".reply .mark").wait_for(timeout=240_000)
            assert "token" not in page.url
            page.evaluate("sessionStorage.clear()")
            page.goto("about:blank")
            routes.add(answer["hearthmesh"]["route"])
        finally:
            assert pool.stop(signal.SIGTERM) == 0
        with pytest.raises(requests.ConnectionError):
            gateway.get("/v1/status")
    assert routes == {"s1-0,s2-0,s3-0,s4-0"}


@pytest.mark.parametrize("has_model", [True, False], ids=["language", "stand-in"])
def test_the_guides_commands_install_a_gateway_that_starts(shell, tmp_path, has_model):
    host = own_loopback_address()
    init = re.sub(r"\w+\.example\.org", host, guide_commands("--https"))
    shell(init if has_model else init.replace("--model tiny", ""))
    # What takes root is left out, and the system's folders are moved.
    shell("mkdir -p usr/local/bin etc/systemd/system")
    install = re.sub(r" /(etc|usr)/", r" \1/", guide_commands("useradd"))
    shell("useradd() { :; }; chown() { :; }; systemctl() { :; }\n" + install)
    node = Process(tmp_path / "gateway", *as_systemd_would("gateway", tmp_path, [f"HEARTHMESH_HTTP={host}:8080"]))
    try:
        node.says("serving HTTP")
        assert (Gateway(f"http://{host}:8080", None).get("/v1/status")["language_model"] is not None) == has_model
    finally:
        node.stop()


def test_users_are_served_over_tls_only(pool):
    assert pool.gateway.answer()["integrity"] == "audited"
    with pytest.raises(requests.ConnectionError):
        pool.gateway.session.get(f"http://{pool.host}:8100/healthz", timeout=10)


def test_logs_are_json(pool):
    for node in pool.nodes.values():
        lines = [json.loads(line) for line in node.log.read_text().splitlines()]
        assert lines and all({"timestamp", "level", "message"} <= line.keys() for line in lines)


def test_every_role_is_ready_and_serves_the_metrics_that_the_alerts_use(pool):
    headers, served = {"Authorization": "Bearer " + pool.command("token", "prometheus", "--operator")}, ""
    for url in [pool.gateway.url, f"http://{pool.host}:8200", f"http://{pool.host}:8300"]:
        get = lambda path, **options: pool.gateway.session.get(url + path, timeout=10, **options)
        assert [get(path).status_code for path in ("/healthz", "/readyz", "/metrics")] == [200, 200, 401]
        metrics = get("/metrics", headers=headers).text
        lint = subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, capture_output=True)
        # Status 3 is for matters of style alone.
        assert lint.returncode in (0, 3), lint.stderr
        served += metrics
    for name in re.findall(r"hearthmesh_\w+", " ".join(rule["expr"] for rule in RULES)):
        assert f"# TYPE {name} " in served


def test_a_revoked_invitation_puts_its_volunteer_out_without_blame(pool):
    pool.command("revoke", "invitation", pool.invitations[-1])
    standings = lambda: [one["standing"] for one in pool.gateway.get("/v1/volunteers")["volunteers"]]
    eventually(lambda: sorted(standings()) == ["revoked"] + ["serving"] * 8, "it is revoked")
    assert len({from_volunteers(pool.gateway.answer)["route"] for _ in range(20)}) == 1
    assert pool.gateway.get("/v1/verdicts")["verdicts"] == []


# For each alert, a series that is well for five minutes and then is not.
TROUBLES = {
    "NoMajority": ("hearthmesh_majority", "1x30 0x30"),
    "NoAuditor": ("hearthmesh_auditors", "1x30 0x30"),
    "AuditLag": ("hearthmesh_audit_lag_seconds", "1x30 20x30"),
    "TooFewAuditors": ("hearthmesh_floor_at_cap", "0x30 1x30"),
    "StageRunningShort": ('hearthmesh_reachable_volunteers{stage="3"}', "400x30 200x30"),
    "RequestsFailing": ('hearthmesh_requests_total{outcome="failed"}', "0+1x30 30+50x30"),
    "DiskFailing": ("hearthmesh_ledger_failed", "0x30 1x30"),
    "NodeDown": ('up{job="hearthmesh-auditor"}', "1x30 0x30"),
    "RelayDown": ("hearthmesh_relays_down", "0x30 1x30"),
    "StrayHits": ("hearthmesh_judge_stray_hits", "3x30 4x30"),
    "DilutedCase": ("hearthmesh_judge_hops_since_hit", "3000x30 9000000x30"),
    "AuditsWrittenOff": ("hearthmesh_written_off_total", "0+1x30 30+100x30"),
}
AT_EASE = [('hearthmesh_reachable_volunteers{stage="1"}', "500x61"), ('hearthmesh_requests_total{outcome="audited"}', "0+1000x61")]


@pytest.mark.parametrize("alert", [rule["alert"] for rule in RULES])
def test_an_alert_fires_on_its_own_trouble_only_and_has_a_place_in_the_runbook(alert, tmp_path):
    firing = 'count by (alertname) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "10s",
        "input_series": [{"series": series, "values": values} for series, values in [TROUBLES[alert], *AT_EASE]],
        "promql_expr_test": [
            {"expr": firing, "eval_time": "5m", "exp_samples": []},
            {"expr": firing, "eval_time": "10m", "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1}]},
        ],
    }
    (tmp_path / "test.yml").write_text(yaml.dump({"rule_files": [str(DEPLOY / "alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
    assert f"`{alert}`" in (ROOT / "docs" / "runbook.md").read_text()


def test_the_prometheus_configuration_is_valid():
    subprocess.run(["promtool", "check", "config", "--syntax-only", DEPLOY / "prometheus.yml"], check=True)
