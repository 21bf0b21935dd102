"""A mistaken setting is refused, with how to mend it."""

import pytest
from common import hearthmesh

HOSTS = ["--gateways", "127.0.0.1", "--auditors", "127.0.0.1", "--verifiers", "127.0.0.1"]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("settings")
    hearthmesh("init", ".", *HOSTS, cwd=folder)
    hearthmesh("init", "other", *HOSTS, "--https", cwd=folder)
    (folder / "narrow.toml").write_text((folder / "pool.toml").read_text().replace("width = 256", "width = 64"))
    (folder / "moved.toml").write_text((folder / "pool.toml").read_text().replace(":7100", ":7101"))
    return folder


@pytest.mark.parametrize(
    "command, advice",
    [
        ("init . " + " ".join(HOSTS), "choose another folder"),
        ("init new --gateways a --verifiers c", "--auditors"),
        ("init new --gateways http://a:1 --auditors b --verifiers c", "no scheme and no port"),
        ("init new --coarse --exact", "cannot be used with"),
        ("init new --https --plain-http", "cannot be used with"),
        ("token ada --pool nowhere.toml", "give --pool"),
        ("token ada --issuer other/issuer.key", "not this pool's issuer"),
        ("token ada --issuer pool.toml", "64 hexadecimal digits"),
        ("rotate gateway-1", "one of the pool's nodes"),
        ("rotate gateway-0 --root other/root.key", "another pool's root key"),
        ("rotate gateway-0 --root issuer.key", "another pool's root key"),
        ("auditor --data-dir d --key keys/auditor-0.key --pool moved.toml", "run `hearthmesh publish --offline`"),
        ("init new --two-auditors", "at least two auditors"),
        ("token ada/lovelace", "a user's name is"),
        ("gateway --data-dir d --key keys/auditor-0.key", "run `hearthmesh auditor` with it"),
        ("auditor --data-dir d --key other/keys/auditor-0.key", "use one of its keys/auditor-*.key"),
        ("auditor --data-dir d --key keys/auditor-0.key --model other/model.safetensors", "other weights"),
        ("auditor --data-dir d --key keys/auditor-0.key --pool narrow.toml", "`width` must be 256"),
        ("verifier --data-dir pool.toml/d --key keys/verifier-0.key", "a writable folder"),
        ("gateway --data-dir d --pool other/pool.toml --key other/keys/gateway-0.key", "give --tls-cert"),
        ("gateway --data-dir d --key keys/gateway-0.key --tls-cert a --tls-key b", "must start with `https:`"),
        ("gateway --data-dir d --key keys/gateway-0.key --retention-s 0", "not in 1.."),
        ("revoke token nonsense", "or its serial"),
        ("invite --stage 17", "stages count from 1 to 16"),
        ("invite --stage 9", "this pool has 8 stages"),
    ],
)
def test_a_mistake_is_refused_with_advice(folder, command, advice):
    assert advice in hearthmesh(*command.split(), cwd=folder, expect=2).stderr


def test_only_the_owner_can_read_secrets(folder):
    secrets = [folder / "root.key", folder / "issuer.key", *(folder / "keys").iterdir()]
    assert [path.stat().st_mode & 0o777 for path in secrets] == [0o600] * 5
