import os

import pytest

# Tests serve NumPy kernels from several threads while they start processes, and OpenBLAS's own pool
# of threads hangs under that. This has to come before NumPy is imported.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

# The gateway computes one answer in fifty itself, while a canary takes its place. These files take such
# an answer for what it is; to see that they do, run them with HEARTHMESH_CANARY_SHARE=0.3. The others are
# about what volunteers do to one chosen answer, or about keys, disks and files, and their gateways send no canaries.
WITH_CANARIES = {"answers", "apis", "applications", "canaries", "dashboard", "inference", "nat", "openai", "right_answers", "schemas", "sdks"}


@pytest.fixture(scope="module", autouse=True)
def canaries(request):
    with pytest.MonkeyPatch.context() as patch:
        if request.path.stem.removeprefix("test_") not in WITH_CANARIES:
            patch.setenv("HEARTHMESH_CANARY_SHARE", "0")
        yield
