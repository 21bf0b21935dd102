import os

import pytest

# Tests serve NumPy kernels from several threads while they start processes, and OpenBLAS's own pool
# of threads hangs under that. This has to come before NumPy is imported.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

pytest_plugins = ["lanes"]


def pytest_configure(config):
    config.addinivalue_line("markers", "no_canaries(reason): the gateways that this test or file starts send no canaries")


def with_canaries_as_marked(node):
    """Pools have the default settings, so a canary takes the place of one answer in fifty, which then has no route.

    A test that needs a route asks through `from_volunteers`. To see that a test allows for canaries, run it with
    HEARTHMESH_CANARY_SHARE=0.3. Only one whose point they would spoil is marked `no_canaries`.
    """
    with pytest.MonkeyPatch.context() as patch:
        if mark := node.get_closest_marker("no_canaries"):
            assert mark.args, "say why it cannot have canaries"
            patch.setenv("HEARTHMESH_CANARY_SHARE", "0")
        yield


@pytest.fixture(scope="module", autouse=True)
def canaries_of_a_file(request):
    yield from with_canaries_as_marked(request.node)


@pytest.fixture(autouse=True)
def canaries_of_a_test(request):
    yield from with_canaries_as_marked(request.node)
