import os

# Tests serve NumPy kernels from several threads while they start processes, and OpenBLAS's own pool
# of threads hangs under that. This has to come before NumPy is imported.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
